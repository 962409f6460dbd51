package simulation

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/catalog/ddl"
)

// Each share has one row of one of personCount persons, and a DELETE removes the rows of one person.
const personCount = 3

func (s *share) getPerson() int { return int(s.key.number) % personCount }

// deleteStatement has the person in place of a condition. The ID of its condition is that number too.
const deleteStatement = "DELETE FROM t WHERE person = "

// deleteState is what the files of the conditions would hold.
type deleteState struct {
	// retainedVersion is the argument of deletion.IsConditionNeeded: 0 stands for a backup from before all deletes.
	retainedVersion uint64
	definitions     map[string]schema.Deletes // A cache, by the logged definition.
}

func (w *world) startDeletes() {
	w.deletes.retainedVersion = pick[uint64](w.random, 0, math.MaxUint64, math.MaxUint64)
	w.repeatDuringFaults(pick(w.random, 500*time.Millisecond, 3*time.Second), func() {
		w.pickNode().executeStatement(fmt.Sprint(deleteStatement, w.random.IntN(personCount)))
	})
	w.repeatDuringFaults(pick(w.random, 50*time.Millisecond, 500*time.Millisecond), func() {
		n := w.pickNode()
		n.deliver(n.process, n.applyDeletes)
	})
	w.repeatDuringFaults(500*time.Millisecond, func() { w.finishDeletes(w.getCommittedDeletes().GetLastVersion(), slices.Repeat(w.listNodes(), 2)) })
}

func (w *world) getCommittedDeletes() schema.Deletes {
	return w.catalog.committed.state.FindTableByUUID(tableUUID).Definition.Deletes
}

func planStatementChange(state *ddl.State, statement sql.Statement) *ddl.Change {
	return mustSucceed(ddl.Plan(state, ddl.Request{Statement: statement})).Change
}

func planDelete(state *ddl.State, person string) *ddl.Change {
	table := state.FindTableByUUID(tableUUID).Definition
	return planStatementChange(state, &ddl.DeleteRows{Table: ddl.GetName(table), Definition: table, Delete: schema.Delete{ConditionID: person}})
}

// getLoggedDeletes returns the deletes of the definition that n has applied.
func (n *node) getLoggedDeletes() schema.Deletes {
	definition := n.machine.Manifest().Definition
	if !n.profile.hasDeletes || definition == nil {
		return schema.Deletes{}
	}
	logged, isCached := n.deletes.definitions[string(definition)]
	if !isCached {
		table := &schema.Table{}
		mustSucceed(0, json.Unmarshal(definition, table))
		logged, n.deletes.definitions[string(definition)] = table.Deletes, table.Deletes
	}
	return logged
}

// getAppliedVersion is that of part.File, for the file with name.
func getAppliedVersion(name string, records []insertRecord) uint64 {
	file, _ := inventory.ParseFileName(name)
	oldest := slices.MinFunc(records, func(a, b insertRecord) int { return cmp.Compare(a.tableVersion, b.tableVersion) })
	return max(file.DeleteVersion, records[0].footerVersion, oldest.tableVersion)
}

// readRows returns the records of the file with name as a merge at n writes them. It also applies the known conditions if it
// returns an error for which deletion.IsUnusable holds.
func (n *node) readRows(name string, records []insertRecord) ([]insertRecord, error) {
	if !n.profile.hasDeletes {
		return records, nil
	}
	unapplied, err := deletion.ListUnapplied(n.getLoggedDeletes(), n.machine.GetTable(), getAppliedVersion(name, records))
	abandonedError := n.checkKept(records)
	records = slices.Clone(records)
	for _, d := range unapplied {
		if !deletion.IsConditionNeeded(d, n.getCommittedDeletes(), n.deletes.retainedVersion) {
			if !deletion.CanOmitReissued(d, n.getLoggedDeletes(), n.machine.GetTable(), getAppliedVersion(name, records), deletion.ErrConditionErased) {
				err = deletion.ErrConditionErased
			}
			continue
		}
		for index, record := range records {
			if record.tableVersion < deletion.GetEndVersion(d) && deletion.AffectsPartition(d, record.partition) && fmt.Sprint(record.getPerson()) == d.ConditionID {
				if records[index].isErased = true; !record.isErased {
					records[index].localDeleteVersion = deletion.GetRecordedVersion(n.getLoggedDeletes(), n.machine.GetTable())
				}
			}
		}
	}
	for index := range records {
		records[index].footerVersion = n.machine.Manifest().Version
	}
	return records, cmp.Or(err, abandonedError)
}

// checkKept is part.Deletes.CheckFile.
func (n *node) checkKept(records []insertRecord) error {
	version := slices.MaxFunc(records, func(a, b insertRecord) int { return cmp.Compare(a.localDeleteVersion, b.localDeleteVersion) }).localDeleteVersion
	if generationID := n.machine.Manifest().GenerationID; generationID != 0 && version != 0 {
		return deletion.CheckKept(generationID, n.machine.GetTable(), version)
	}
	return nil
}

// readServedRows is readRows for a served file. It returns nil if the file cannot be used, and salvages one that never can.
func (n *node) readServedRows(file inventory.File, records []insertRecord) []insertRecord {
	records, err := n.readRows(file.FileName(), records)
	if p := n.process; errors.Is(err, deletion.ErrConditionErased) && n.getLoggedDeletes().FinishedVersion > getAppliedVersion(file.FileName(), n.disk.files[file.FileName()]) {
		n.recordCoverage("file before an erased condition")
		n.enqueueEvent(p, 0, func() { p.machine.SalvageFile(file) })
	}
	if p := n.process; errors.Is(err, deletion.ErrAbandoned) {
		n.recordCoverage("file with an abandoned delete")
		n.enqueueEvent(p, 0, func() { p.machine.SalvageFile(file) })
	}
	if err != nil {
		return nil
	}
	return records
}

// canSendFile reports whether a fetch gets file. One that precedes an erased condition would go from replica to replica.
func (n *node) canSendFile(file inventory.File, records []insertRecord) bool {
	return getAppliedVersion(file.FileName(), records) >= n.getLoggedDeletes().FinishedVersion && n.checkKept(records) == nil || n.readServedRows(file, records) != nil
}

// listOutdatedFiles returns the served files that lack a delete up to version, or have an abandoned one.
func (n *node) listOutdatedFiles(version uint64) (files []inventory.File) {
	for _, id := range n.machine.Inventory().ListPartitions() {
		served, _ := n.machine.Inventory().GetServed(id)
		for _, file := range served {
			if records := n.readFile(file); records != nil && (getAppliedVersion(file.FileName(), records) < version || n.checkKept(records) != nil) {
				files = append(files, file)
			}
		}
	}
	return files
}

// applyDeletes rewrites the outdated files that have a deleted row, and gives the others a new name.
func (n *node) applyDeletes() {
	p, version := n.process, n.getLoggedDeletes().GetLastVersion()
	for _, file := range n.listOutdatedFiles(version) {
		stored := n.readFile(file)
		records, startedAt := n.readServedRows(file, stored), n.now
		if records == nil {
			continue
		}
		if slices.EqualFunc(records, stored, func(a, b insertRecord) bool { return a.isErased == b.isErased }) {
			records = stored
		}
		file.DeleteVersion = version
		n.enqueueEvent(p, n.getLatency(), func() {
			if n.diskFaultAt < startedAt {
				n.recordCoverage("applied delete")
				n.addFile(p, file, records)
			}
		})
	}
}

// finishDeletes asks nodes one after another, so that faults and fetches come between their answers.
func (w *world) finishDeletes(version uint64, nodes []*node) {
	if len(nodes) == 0 {
		w.pickNode().commitCatalogChange(func(v *catalogVersion) *catalogVersion {
			if change := planStatementChange(v.state, &ddl.FinishDeletes{TableUUID: tableUUID, Version: version}); change != nil {
				w.recordCoverage("finished delete")
				return v.applyChange(change)
			}
			return nil
		})
		return
	}
	n := nodes[0]
	if version > w.getCommittedDeletes().FinishedVersion && n.isRunning() && n.machine.GetStatus().IsInSync && len(n.machine.Inventory().ListGaps()) == 0 && !n.isMerging &&
		n.getLoggedDeletes().GetLastVersion() >= version && n.listOutdatedFiles(version) == nil {
		w.schedule(w.getLatency(), func() { w.finishDeletes(version, nodes[1:]) })
	}
}

// isDeleted reports whether a statement up to version has deleted the row of s.
func (v *catalogVersion) isDeleted(s *share, version uint64) bool {
	return slices.ContainsFunc(v.statements, func(later statement) bool {
		return later.effect == deletesRows && later.person == s.getPerson() && s.version < later.version && later.version <= version
	})
}

// checkDeletedRows checks that a read of files at n lacks the rows that its history has deleted, and no row that no statement has.
func (o *oracle) checkDeletedRows(n *node, files []inventory.File, contents [][]insertRecord) {
	committed := o.catalog.committed
	for index := 0; index < len(files) && o.profile.hasDeletes; index++ {
		for _, record := range n.readServedRows(files[index], contents[index]) {
			switch {
			case record.version <= o.catalog.loss.lastVersion:
			case record.isErased && !committed.isDeleted(record.share, committed.version):
				o.fail("%s lacks the row of %s, which no statement has deleted", names[n.replica], record.share)
			case record.isErased:
				o.recordCoverage("deleted row")
			case committed.isDeleted(record.share, n.applied.model.version) && !record.mayHaveDeletedRow:
				o.fail("%s serves the deleted row of %s at version %d", names[n.replica], record.share, n.applied.model.version)
			}
		}
	}
}

// hasDeletedRow reports whether a DELETE that precedes the reservation of a has removed a row of shares.
func (o *oracle) hasDeletedRow(shares []*loggedShare, a *attempt) bool {
	return slices.ContainsFunc(shares, func(s *loggedShare) bool {
		return s.version > o.catalog.loss.lastVersion && o.catalog.committed.isDeleted(s.share, a.reservation.Version)
	})
}

// checkEqualDeletes checks that the converged replicas lack the same rows.
func (g *group) checkEqualDeletes() {
	isErased := map[rowKey]bool{}
	for _, n := range g.nodes {
		for _, file := range listFiles(n.disk.files) {
			for _, record := range file.records {
				if other, isKnown := isErased[record.key]; isKnown && other != record.isErased {
					g.fail("only some replicas have the deleted row of %s", record.share)
				}
				isErased[record.key] = record.isErased
			}
		}
	}
}

// findUnappliedDelete describes a file of a converged replica that still has a deleted row.
func (n *node) findUnappliedDelete() string {
	if files := n.listOutdatedFiles(n.getLoggedDeletes().GetLastVersion()); files != nil {
		n.deliver(n.process, n.applyDeletes)
		return fmt.Sprintf("%s has not applied the deletes to %s", names[n.replica], files[0].FileName())
	}
	return ""
}

var requiredDeleteOccurrences = []string{
	"deleted row", "applied delete", "finished delete", "replay after a delete", "equal insert after a delete",
	"fork", "void", "drop", "extraction", "indexed file", "forced generation",
}

func newDeleteSchedule(seed uint64) *world {
	faults := profiles[seed%uint64(len(profiles))]
	faults.hasDeletes, faults.hasStreams = true, seed/uint64(len(profiles))%4 == 3
	return newWorld(seed, faults)
}

// In the first schedule, a second forced catalog brought back a delete that merged files then skipped. In the second, an extracted file
// that spanned a missing insert survived a void, so salvage skipped that insert. In the third, a late commit followed a delete.
func TestRegressionDeleteSchedule(t *testing.T) {
	for _, seed := range []uint64{3400151550, 3400550670, 5200005665} {
		if failure := newDeleteSchedule(seed).run(); failure != "" {
			t.Errorf("violation with seed %d: %s", seed, failure)
		}
	}
}

// TestDeleteSchedules runs a quarter of -schedules.
func TestDeleteSchedules(t *testing.T) {
	runSchedules(t, newDeleteSchedule, max(*scheduleCount/4, 1), requiredDeleteOccurrences)
}
