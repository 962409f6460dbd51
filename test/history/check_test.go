package history

import (
	"math"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// example builds a history of one batch with fragments in partitions 0 and 1. Each operation starts after
// the previous one has ended.
type example struct {
	History
	now time.Duration
}

func (e *example) createOperation(outcome Outcome, code errcode.Code) Operation {
	e.now += 10
	return Operation{Start: e.now, End: e.now + 5, Outcome: outcome, Code: code}
}

func (e *example) addInsert(outcome Outcome) *Insert {
	codes := map[Outcome]errcode.Code{Refused: errcode.TableIsReadOnly, Unknown: errcode.UnknownStatusOfInsert}
	e.Inserts = append(e.Inserts, Insert{Operation: e.createOperation(outcome, codes[outcome])})
	return &e.Inserts[len(e.Inserts)-1]
}

func (e *example) addAmbiguousRepeat(earlierFaults ...DataLossFault) {
	for _, fault := range earlierFaults {
		e.addIdleFault(fault)
	}
	repeat := e.addInsert(Refused)
	repeat.Code, repeat.Message = errcode.IncorrectData, "equal rows are saved already"
}

// addRead adds a read that returns the fragments in partitions.
func (e *example) addRead(partitions ...int) *Read {
	read := Read{Operation: e.createOperation(Succeeded, 0), Table: "t", LastBatch: math.MaxUint32}
	for _, partition := range partitions {
		read.Fragments = append(read.Fragments, e.Batches[0].Fragments[partition])
	}
	e.Reads = append(e.Reads, read)
	return &e.Reads[len(e.Reads)-1]
}

// addDrop adds a drop of partition 1.
func (e *example) addDrop(outcome Outcome) *Statement {
	e.Statements = append(e.Statements, Statement{Operation: e.createOperation(outcome, 0), Kind: DropPartition, Table: "t", Partition: 1})
	return &e.Statements[len(e.Statements)-1]
}

func (e *example) addPendingDrop() *Statement {
	drop := e.addDrop(Unknown)
	drop.Code, drop.Message = errcode.Unfinished, "pending in shard 1"
	return drop
}

func (e *example) addPendingTableDrop(hasRetryableStatus bool) {
	drop := e.addPendingDrop()
	drop.Kind, drop.Text, drop.HasRetryableStatus = Definition, "DROP TABLE IF EXISTS u", hasRetryableStatus
}

// addSettledDrop adds a pending drop, and then a successful one of another partition.
func (e *example) addSettledDrop() {
	e.addPendingDrop()
	e.addDrop(Succeeded).Partition = 7
}

// addStaleRead adds a stale read during an outage of the registry.
func (e *example) addStaleRead(partitions ...int) {
	read := e.addRead(partitions...)
	read.IsStale = true
	e.RegistryOutages = append(e.RegistryOutages, Interval{read.Start, read.End})
}

func (e *example) addColumnDrop() {
	e.Statements = append(e.Statements, Statement{Operation: e.createOperation(Succeeded, 0), Kind: DropColumn, Table: "t", Column: "c"})
}

func (e *example) addReadOfMissingColumn() {
	e.Reads = append(e.Reads, Read{Operation: e.createOperation(Refused, errcode.NoSuchColumnInTable), Table: "t", Column: "c"})
}

func (e *example) addFinalRead(partitions ...int) {
	read := e.addRead(partitions...)
	read.Shard, read.IsFinal = 1, true
}

// addExpiringInsert gives partition 1 a TTL that passes at remaining after the start.
func (e *example) addExpiringInsert(remaining time.Duration) {
	e.Batches[0].Fragments[1].Partition = firstExpiringPartition
	e.StartTime = time.Unix(firstExpiringPartition, 0).Add(-remaining)
	e.addInsert(Succeeded)
}

// removeFirstFragment leaves only partition 1, whose absence is then no violation of InsertIsAtomic.
func (e *example) removeFirstFragment() { e.Batches[0].Fragments = e.Batches[0].Fragments[1:] }

func checkExample(build func(*example)) (promises []Promise) {
	e := &example{History: History{Batches: []Batch{{Table: "t", Fragments: buildFragments(0, []uint32{0, 1}, 10)}}}}
	build(e)
	for _, violation := range Check(&e.History) {
		promises = append(promises, violation.Promise)
	}
	return promises
}

type violationCase struct {
	name     string
	expected Promise
	build    func(*example)
}

func requireViolations(t *testing.T, cases []violationCase) {
	t.Helper()
	for _, test := range cases {
		if actual := checkExample(test.build); !slices.Equal(actual, []Promise{test.expected}) {
			t.Errorf("%s: violated %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func requireNoViolations(t *testing.T, cases map[string]func(*example)) {
	t.Helper()
	for name, build := range cases {
		if actual := checkExample(build); len(actual) > 0 {
			t.Errorf("%s: violated %q, expected no violation", name, actual)
		}
	}
}

func TestCheckFindsViolation(t *testing.T) {
	requireViolations(t, []violationCase{
		{"lost", SavedIsPresent, func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1); e.addRead() }},
		{"stale but unmarked", SavedIsPresent, func(e *example) { e.addInsert(Succeeded); e.addRead(); e.addRead(0, 1) }},
		{"lost on one replica", SavedIsPresent, func(e *example) { e.addInsert(Succeeded); e.addRead().Shard = 2; e.addRead(0, 1).Shard = 2 }},
		{"not reloaded after a drop", SavedIsPresent, func(e *example) { e.addInsert(Succeeded); e.addDrop(Succeeded); e.addInsert(Succeeded); e.addRead(0) }},
		{"doubled", CountedOnce, func(e *example) {
			e.addInsert(Unknown)
			e.addInsert(Succeeded)
			e.addRead(0, 1).Fragments[0].RowCount *= 2
		}},
		{"in two shards", CountedOnce, func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1).Shard = 1; e.addRead(0, 1).Shard = 2 }},
		{"group repeated", CountedOnce, func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1, 1) }},
		{"row missing", InsertIsAtomic, func(e *example) { e.addInsert(Unknown); e.addRead(0, 1).Fragments[1].RowCount-- }},
		{"value changed", InsertIsAtomic, func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1).Fragments[1].Checksum++ }},
		{"columns disagree", InsertIsAtomic, func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1).Fragments[1].WrongRowCount++ }},
		{"partition missing in a stale answer", InsertIsAtomic, func(e *example) { e.addInsert(Unknown); e.addStaleRead(0) }},
		{"never sent", InsertIsAtomic, func(e *example) { e.addRead(0).Fragments[0].Batch = 7 }},
		{"refused but present", RefusedIsAbsent, func(e *example) { e.addInsert(Refused); e.addRead(0, 1) }},
		{"refused but present before the retry", RefusedIsAbsent, func(e *example) { e.addInsert(Refused); e.addRead(0, 1); e.addInsert(Succeeded) }},
		{"backwards", ReadsAreMonotonic, func(e *example) { e.addInsert(Unknown); e.addRead(0, 1); e.addRead() }},
		{"drop undone", DroppedIsAbsent, func(e *example) { e.addInsert(Succeeded); e.addDrop(Succeeded); e.addRead(0, 1) }},
		{"ambiguous without a disaster", ErrorsAreRetryable, func(e *example) { e.addInsert(Succeeded); e.addAmbiguousRepeat() }},
		{"ambiguous although the journals are intact", ErrorsAreRetryable, func(e *example) { e.addInsert(Succeeded); e.addAmbiguousRepeat(harmlessFault) }},
		{"ambiguous after a restore of another shard", ErrorsAreRetryable, func(e *example) {
			e.Batches[0].Shard = 1
			e.addInsert(Succeeded)
			e.ForcedRestores = []ForcedRestore{{Interval{0, endOfTime}, 2}}
			e.addAmbiguousRepeat()
		}},
		{"ambiguous for lost rows", SavedIsPresent, func(e *example) { e.addLoss(lostHolder); e.addAmbiguousRepeat(); e.addRead() }},
		{"ambiguous with a token", ErrorsAreRetryable, func(e *example) { e.Batches[0].Token = "a"; e.addInsert(Succeeded); e.addAmbiguousRepeat(lostHolder) }},
		{"ambiguous without rows", DuplicateIsTrue, func(e *example) { e.addInsert(Refused); e.addAmbiguousRepeat(lostHolder) }},
		{"bad data saved", BadDataIsRejected, func(e *example) { e.Batches[0].Defect = TokenConflict; e.addInsert(Succeeded) }},
		{"aborted body saved", BadDataIsRejected, func(e *example) { e.Batches[0].Defect = AbortedBody; e.addInsert(Unknown); e.addRead(0, 1) }},
		{"column missing without a drop", ErrorsAreRetryable, func(e *example) { e.addReadOfMissingColumn(); e.addColumnDrop() }},
		{"supplied value skipped", InsertIsAtomic, func(e *example) {
			e.Batches[0].Column = "c"
			e.addInsert(Succeeded)
			e.addRead(0, 1).Column = "c"
		}},
		{"false duplicate", DuplicateIsTrue, func(e *example) { e.addInsert(Refused); e.addInsert(Succeeded).IsDuplicate = true }},
		{"stale sequential read", SequentialIsFresh, func(e *example) { read := e.addRead(); read.IsStale, read.IsSequential = true, true }},
		{"unknown table", TableIsKnown, func(e *example) { e.addInsert(Refused).Code = errcode.UnknownTable }},
		{"permanent error for good data", ErrorsAreRetryable, func(e *example) { e.addInsert(Refused).Code = errcode.IncorrectData }},
		{"dropped before its TTL", SavedIsPresent, func(e *example) {
			e.addExpiringInsert(100 * time.Millisecond)
			e.removeFirstFragment()
			e.addRead()
		}},
		{"expiry undone", ExpiredIsAbsent, func(e *example) { e.addExpiringInsert(0); e.addRead(0); e.addRead(0, 1) }},
		{"expired and reloaded", ExpiredIsAbsent, func(e *example) { e.addExpiringInsert(0); e.addRead(0); e.addInsert(Succeeded); e.addRead(0, 1) }},
		{"expiry undone by a slow attempt", ExpiredIsAbsent, func(e *example) { e.addInsert(Unknown); e.addExpiringInsert(0); e.addRead(0); e.addRead(0, 1) }},
		{"replicas differ", ReplicasConverge, func(e *example) { e.addInsert(Unknown); e.addFinalRead(); e.addFinalRead(0, 1) }},
		{"pending DDL is retryable", UnknownIsNotRetried, func(e *example) { e.addPendingDrop().HasRetryableStatus = true }},
		{"repeated drop is retryable", UnknownIsNotRetried, func(e *example) { e.addPendingDrop(); e.addPendingDrop().HasRetryableStatus = true }},
		{"first IF EXISTS is retryable", UnknownIsNotRetried, func(e *example) { e.addPendingTableDrop(true) }},
		{"undecided DDL is retryable", UnknownIsNotRetried, func(e *example) {
			drop := e.addDrop(Refused)
			drop.Code, drop.Message, drop.HasRetryableStatus = errcode.TableIsReadOnly, "it may or may not take effect", true
		}},
		{"refused drop applied", SavedIsPresent, func(e *example) { e.removeFirstFragment(); e.addInsert(Succeeded); e.addDrop(Refused); e.addRead() }},
		{"pending drop lost", DroppedIsAbsent, func(e *example) { e.addInsert(Succeeded); e.addSettledDrop(); e.addRead(0, 1) }},
		{"pending drop applied out of order", SavedIsPresent, func(e *example) {
			e.removeFirstFragment()
			e.addSettledDrop()
			e.addInsert(Succeeded)
			e.addRead()
		}},
	})
}

func TestCheckAcceptsAllowedHistory(t *testing.T) {
	requireNoViolations(t, map[string]func(*example){
		"retried":                    func(e *example) { e.addInsert(Unknown); e.addInsert(Succeeded).IsDuplicate = true; e.addRead(0, 1) },
		"unknown appears late":       func(e *example) { e.addInsert(Unknown); e.addRead(); e.addRead(0, 1) },
		"marked stale":               func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1); e.addStaleRead() },
		"read overlaps the insert":   func(e *example) { e.addInsert(Succeeded).End = 100; e.addRead() },
		"other shard":                func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1).Shard = 1; e.addRead().Shard = 2 },
		"dropped":                    func(e *example) { e.addInsert(Succeeded); e.addRead(0, 1); e.addDrop(Succeeded); e.addRead(0) },
		"stale answer before a drop": func(e *example) { e.addInsert(Succeeded); e.addDrop(Succeeded); e.addStaleRead(0, 1) },
		"reloaded after a drop": func(e *example) {
			e.addInsert(Succeeded)
			e.addDrop(Succeeded)
			e.addInsert(Succeeded)
			e.addRead(0, 1)
		},
		"expired":               func(e *example) { e.addExpiringInsert(0); e.addRead(0, 1); e.addRead(0) },
		"expired by clock step": func(e *example) { e.addExpiringInsert(time.Minute); e.addRead(0); e.Reads[0].ClockStep = time.Minute },
		"expired and reloaded after a loss of journals": func(e *example) {
			e.addExpiringInsert(0)
			e.addIdleFault(DataLossFault{Kind: NoLoss, LosesJournals: true})
			e.addRead(0)
			e.addInsert(Succeeded)
			e.addRead(0, 1)
		},
		"column dropped during a read": func(e *example) { e.addColumnDrop(); e.addReadOfMissingColumn() },
		"unknown drop applies late":    func(e *example) { e.addDrop(Unknown); e.addInsert(Succeeded); e.addRead(0, 1); e.addRead(0) },
		"repeated IF EXISTS waits":     func(e *example) { e.addPendingTableDrop(false); e.addPendingTableDrop(true) },
		"pending drop applies late":    func(e *example) { e.addPendingDrop(); e.addInsert(Succeeded); e.addRead(0, 1); e.addRead(0) },
	})
}
