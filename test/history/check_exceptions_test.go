package history

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// fragmentRowCount is that of each fragment of an example.
const fragmentRowCount = 5

var (
	lostHolder      = DataLossFault{Kind: AssumeLost}
	returningHolder = DataLossFault{Kind: AssumeLost, HolderReturns: true}
	lostJournals    = DataLossFault{Kind: FromParts}
	harmlessFault   = DataLossFault{Kind: NoLoss}
	lostParts       = buildVoid(VoidMissing, fragmentRowCount, fragmentRowCount)
	returningParts  = DataLossFault{Kind: VoidMissing, HolderReturns: true, Restores: lostParts.Restores}
)

// buildVoid returns a disaster whose command gives up rows of partition 1.
func buildVoid(kind DataLossKind, plannedRowCount, actualRowCount uint64) DataLossFault {
	return DataLossFault{Kind: kind, Restores: []TableRestore{{Table: "t",
		Planned: RestoreResult{VoidedRowCount: plannedRowCount, VoidedPartitions: []uint32{1}},
		Actual:  RestoreResult{VoidedRowCount: actualRowCount, VoidedPartitions: []uint32{1}, KeepsUnproven: true}}}}
}

// addDataLossFault damages shard 1 after atRisk has run, and ends after beforeEnd has run. It loses parts of partition 1.
func (e *example) addDataLossFault(fault DataLossFault, atRisk, beforeEnd func()) {
	fault.Shard, fault.Partition, fault.Survivor, fault.Start = 1, 1, "survivor", e.now+6
	atRisk()
	fault.DamageTime, fault.CommandTime = e.now+7, e.now+8
	beforeEnd()
	fault.End = e.now + 9
	e.DataLossFaults = append(e.DataLossFaults, fault)
}

func (e *example) addIdleFault(fault DataLossFault) { e.addDataLossFault(fault, func() {}, func() {}) }

// addInsertAtRisk adds an insert that is at risk, and then a read of partitions before the disaster ends.
func (e *example) addInsertAtRisk(fault DataLossFault, outcome Outcome, partitions ...int) *Read {
	e.addDataLossFault(fault, func() { e.addInsert(outcome) }, func() { e.addRead(partitions...) })
	return &e.Reads[len(e.Reads)-1]
}

func (e *example) addLoss(fault DataLossFault, partitions ...int) *Read {
	return e.addInsertAtRisk(fault, Succeeded, partitions...)
}

func (e *example) addIncompleteRepeat() {
	repeat := e.addInsert(Refused)
	repeat.Code, repeat.Message = errcode.BadArguments, "the table has only some partitions of an equal insert"
}

func (e *example) addMissingBackup(damagedNode string) {
	load := Statement{Operation: e.createOperation(Unknown, errcode.NoSuchDataPart), Kind: LoadBackup, Table: "t"}
	load.Node = "s1r1"
	e.Statements, e.Faults = append(e.Statements, load), append(e.Faults, Fault{Target: damagedNode, DamagesDisk: true})
}

func TestCheckLimitsEachException(t *testing.T) {
	requireViolations(t, []violationCase{
		{"not salvaged", SavedIsPresent, func(e *example) { e.addLoss(returningHolder); e.addRead() }},
		{"lost although not at risk", SavedIsPresent, func(e *example) { e.addInsert(Succeeded); e.addLoss(lostHolder) }},
		{"lost in another shard", SavedIsPresent, func(e *example) { e.Batches[0].Shard = 2; e.addLoss(lostHolder) }},
		{"lost without a flag", SavedIsPresent, func(e *example) { e.addLoss(harmlessFault) }},
		{"not reloaded after a loss", SavedIsPresent, func(e *example) { e.addLoss(lostHolder); e.addInsert(Succeeded); e.addRead() }},
		{"hidden although the survivor had it", SavedIsPresent, func(e *example) {
			e.addDataLossFault(returningHolder, func() {
				e.addInsert(Succeeded)
				read := e.addRead(0, 1)
				read.Node, read.Shard = "survivor", 1
			}, func() { e.addRead() })
		}},
		{"hidden in part without a void", InsertIsAtomic, func(e *example) { e.addLoss(lostHolder, 0) }},
		{"voided in part without a decision", InsertIsAtomic, func(e *example) {
			undecided := buildVoid(VoidMissing, fragmentRowCount, fragmentRowCount)
			undecided.Restores[0].Actual.KeepsUnproven = false
			e.addLoss(undecided, 0)
		}},
		{"saved after a drop and not salvaged", SavedIsPresent, func(e *example) {
			e.removeFirstFragment()
			e.addDataLossFault(returningHolder, func() { e.addDrop(Succeeded); e.addInsert(Succeeded) }, func() {})
			e.addRead()
		}},
		{"lost before the command", SavedIsPresent, func(e *example) {
			e.removeFirstFragment()
			e.addDataLossFault(lostParts, func() { e.addInsert(Succeeded); e.addRead() }, func() {})
		}},
		{"other partition voided", SavedIsPresent, func(e *example) { e.addLoss(lostParts) }},
		{"voided and not reported", SavedIsPresent, func(e *example) { e.removeFirstFragment(); e.addLoss(DataLossFault{Kind: VoidMissing}) }},
		{"voided rows not salvaged", SavedIsPresent, func(e *example) { e.removeFirstFragment(); e.addLoss(returningParts); e.addRead() }},
		{"too few rows reported", ReportIsTrue, func(e *example) { e.addLoss(buildVoid(VoidMissing, 4, 4), 0).Shard = 1 }},
		{"intact rows reported", ReportIsTrue, func(e *example) { e.addLoss(lostParts, 0, 1).Shard = 1 }},
		{"dry run counts too few rows", DryRunAgrees, func(e *example) { e.addIdleFault(buildVoid(VoidMissing, 4, 5)) }},
		{"dry run counts too many rows", DryRunAgrees, func(e *example) { e.addIdleFault(buildVoid(VoidMissing, 6, 5)) }},
		{"dry run adopts another history", DryRunAgrees, func(e *example) {
			restore := TableRestore{Planned: RestoreResult{AdoptedPosition: "1:42"}, Actual: RestoreResult{AdoptedPosition: "1:30"}}
			e.addIdleFault(DataLossFault{Kind: AssumeLost, Restores: []TableRestore{restore}})
		}},
		{"not adopted from parts", SavedIsPresent, func(e *example) { e.addLoss(lostJournals) }},
		{"refused insert adopted with an untouched registry", RefusedIsAbsent, func(e *example) { e.addInsertAtRisk(harmlessFault, Refused, 0, 1) }},
		{"refused insert adopted after its ticket closed", RefusedIsAbsent, func(e *example) {
			e.addInsert(Refused)
			e.Faults = append(e.Faults, Fault{})
			e.now += 2 * ticketLifetime
			e.addIdleFault(lostJournals)
			e.addRead(0, 1)
		}},
		{"refused insert adopted without a fault", RefusedIsAbsent, func(e *example) { e.addInsert(Refused); e.addIdleFault(lostJournals); e.addRead(0, 1) }},
		{"unknown insert adopted in part", InsertIsAtomic, func(e *example) { e.addInsertAtRisk(lostJournals, Unknown, 0) }},
		{"saved insert adopted in part", InsertIsAtomic, func(e *example) {
			e.addDataLossFault(lostJournals, func() { e.addInsert(Refused); e.addInsert(Succeeded) }, func() { e.addStaleRead(0) })
		}},
		{"expiry undone without a fork", ExpiredIsAbsent, func(e *example) {
			e.addExpiringInsert(0)
			e.addRead(0)
			e.addIdleFault(harmlessFault)
			e.addRead(0, 1)
		}},
		{"expiry undone after the end of a fork", ExpiredIsAbsent, func(e *example) {
			e.addExpiringInsert(0)
			e.addRead(0)
			e.addIdleFault(lostHolder)
			e.addRead(0)
			e.addRead(0, 1)
		}},
		{"stale before an outage", StaleNeedsOutage, func(e *example) { e.addRead().IsStale = true; e.addStaleRead() }},
		{"stale after an outage", StaleNeedsOutage, func(e *example) { e.addStaleRead(); e.now += staleReadDelay; e.addRead().IsStale = true }},
		{"stale replica beside a stopped shard", StaleNeedsOutage, func(e *example) { e.addOutage("shard 2"); e.addSlowStaleRead(1, true, time.Minute) }},
		{"stale replica beside stopped nodes", StaleNeedsOutage, func(e *example) { e.addOutage("s1r2 s2r1 s2r2"); e.addSlowStaleRead(1, true, time.Minute) }},
		{"stale cluster with a queue", StaleNeedsOutage, func(e *example) { e.addOutage("s2r1"); e.addSlowStaleRead(0, true, time.Minute) }},
		{"stale in another shard without a queue", StaleNeedsOutage, func(e *example) {
			e.addDataLossFault(lostHolder, func() {}, func() { e.addSlowStaleRead(2, false, 1) })
		}},
		{"stale in another shard after a disaster", StaleNeedsOutage, func(e *example) { e.addIdleFault(lostHolder); e.addSlowStaleRead(2, true, 1) }},
		{"stale before a flag", StaleNeedsOutage, func(e *example) { e.addRead().IsStale = true; e.addIdleFault(lostHolder) }},
		{"stale before the command of a disaster", StaleNeedsOutage, func(e *example) {
			e.addDataLossFault(lostHolder, func() { e.addRead().IsStale = true }, func() {})
		}},
		{"stale after a flag in another shard", StaleNeedsOutage, func(e *example) {
			e.addIdleFault(lostHolder)
			e.ForcedRestores = []ForcedRestore{{Interval{0, 1}, 1}}
			read := e.addRead()
			read.IsStale, read.Shard = true, 2
		}},
		{"incomplete although no partition was given up", ErrorsAreRetryable, func(e *example) {
			e.addInsert(Succeeded)
			e.addIdleFault(lostHolder)
			e.addIncompleteRepeat()
		}},
		{"marked after a flag, and lacks a later insert", SavedIsPresent, func(e *example) {
			e.addIdleFault(lostHolder)
			e.addInsert(Succeeded)
			e.addRead().IsStale = true
		}},
		{"backup lost on an intact disk", ErrorsAreRetryable, func(e *example) { e.addMissingBackup("s1r2") }},
	})
}

func TestCheckLetsNoFlagUndoDrop(t *testing.T) {
	for _, fault := range []DataLossFault{lostHolder, returningHolder, lostJournals, lostParts, returningParts} {
		requireViolations(t, []violationCase{{string(fault.Kind), DroppedIsAbsent, func(e *example) {
			e.addDataLossFault(fault, func() { e.addInsert(Succeeded); e.addDrop(Succeeded) }, func() { e.addRead(0, 1) })
		}}})
	}
}

func TestCheckAcceptsDocumentedLoss(t *testing.T) {
	requireNoViolations(t, map[string]func(*example){
		"salvaged":                          func(e *example) { e.addLoss(returningHolder); e.addRead(0, 1) },
		"lost with its holder":              func(e *example) { e.addLoss(lostHolder); e.addRead() },
		"voided after an assumed loss":      func(e *example) { e.addLoss(buildVoid(AssumeLost, 5, 5), 0) },
		"voided":                            func(e *example) { e.addLoss(lostParts, 0).Shard = 1; e.addRead(0) },
		"voided and salvaged":               func(e *example) { e.addLoss(returningParts, 0); e.addRead(0, 1) },
		"unknown insert voided":             func(e *example) { e.addInsertAtRisk(lostParts, Unknown, 0).Shard = 1 },
		"refused insert adopted from parts": func(e *example) { e.addInsertAtRisk(lostJournals, Refused, 0, 1) },
		"expiry undone by a fork":           func(e *example) { e.addExpiringInsert(0); e.addRead(0); e.addIdleFault(lostHolder); e.addRead(0, 1) },
		"check of the registry reused":      func(e *example) { e.addStaleRead(); e.now += time.Second; e.addRead().IsStale = true },
		"marked after a flag":               func(e *example) { e.addLoss(lostHolder); e.addRead().IsStale = true },
		"queue in the shard of a flag":      func(e *example) { e.addDataLossFault(lostHolder, func() {}, func() { e.addSlowStaleRead(2, true, 1) }) },
		"incomplete after a void":           func(e *example) { e.addLoss(buildVoid(AssumeLost, 5, 5), 0); e.addIncompleteRepeat(); e.addRead(0) },
		"backup lost with its disk":         func(e *example) { e.addMissingBackup("s1r1") },
	})
}

func TestCompareScriptRows(t *testing.T) {
	rows := []scriptRow{{id: 1, extraValue: 7}, {id: 2, isDetached: true}, {id: 4, isAtRisk: true}}
	for _, test := range []struct {
		name, output                  string
		canLackRowsAtRisk, isAccepted bool
	}{
		{"exact", "1\t0\t7\n4\t0\t0", false, true},
		{"hidden by a fork", "1\t0\t7", true, true},
		{"not salvaged", "1\t0\t7", false, false},
		{"lost although not at risk", "4\t0\t0", true, false},
		{"detached row visible", "1\t0\t7\n2\t0\t0", true, false},
		{"dropped row back", "1\t0\t7\n3\t0\t0\n4\t0\t0", true, false},
		{"doubled", "1\t0\t7\n4\t0\t0\n4\t0\t0", true, false},
		{"dropped value back", "1\t0\t1\n4\t0\t0", true, false},
	} {
		if err := compareScriptRows(rows, test.output, test.canLackRowsAtRisk); (err == nil) != test.isAccepted {
			t.Errorf("%s: error %v, expected acceptance: %t", test.name, err, test.isAccepted)
		}
	}
}

func (e *example) addSlowStaleRead(shard int, hasQueue bool, duration time.Duration) {
	read := e.addRead()
	read.IsStale, read.Shard, read.End, e.Batches[0].RequestsQueue = true, shard, read.Start+duration, hasQueue
}

func (e *example) addOutage(target string) {
	e.Faults = append(e.Faults, Fault{Target: target, Start: e.now, End: e.now + 5})
}
