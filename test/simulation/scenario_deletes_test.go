package simulation

import (
	"fmt"
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

var deleteScenarios = []scenario{
	{name: "late-commit-follows-delete", hasDeletes: true, run: runLateCommitFollowsDelete},
	{name: "abandoned-delete-returns", hasVoters: true, hasDeletes: true, run: runAbandonedDeleteReturns},
	{name: "reissuing-generation-is-abandoned", hasVoters: true, hasDeletes: true, run: runReissuingGenerationIsAbandoned},
	{name: "old-disk-precedes-erased-condition", hasDeletes: true, run: runOldDiskPrecedesErasedCondition},
}

var deleteScenarioMutations = []mutation{
	{"late-commit-after-delete-is-replay", "late-commit-follows-delete", "is a duplicate of deleted rows", []edit{{
		"protocol/replay/replay.go", " || block.HasContentID() && b.precedesDelete(index, table)", "",
	}}},
	{"forced-generation-reissues-deletes", "abandoned-delete-returns", "keeps the deleted row", []edit{{
		catalogChange, "table.reissueDeletes(change.ReopenedDeletes[definition.UUID])", "",
	}}},
	{"file-records-original-delete", "reissuing-generation-is-abandoned", "cannot be read", []edit{{
		"protocol/deletion/deletion.go", "logged.Pending[count-1].Version", "logged.GetLastVersion()",
	}}},
}

// deleteRow deletes the row that n has in its first file, and returns its key.
func (s *script) deleteRow(n *node) rowKey {
	deleted := n.listPartFiles()[0].records[0]
	s.executeWithVoters(n, fmt.Sprint(deleteStatement, deleted.getPerson()))
	return deleted.key
}

// forceWithout forces a generation and an epoch that only r2 and r3 know.
func forceWithout(s *script, r1, r2, r3 *node) {
	r1.crash()
	s.stopWithDisk(r2, newDisk())
	s.wipeEtcd()
	r2.start()
	r3.start()
	s.forceGeneration(r3, 1)
	s.assumeLost(r3, r2, r1)
}

// keepCatalog plays `restore --abandon-ddl --keep-catalog` for holder, which is down.
func (s *script) keepCatalog(holder *node) {
	for _, n := range s.nodes {
		n.crash()
		n.disk.catalog, n.disk.vote = holder.disk.catalog, consensus.Record{Promised: n.disk.vote.Promised}
	}
	s.startNodes()
	s.forceGeneration(holder, 2)
	s.waitForSync(s.nodes[:]...)
	s.runFor(time.Second)
}

// checkDeletedRow fails unless each replica can read its files, and then lacks the row with key.
func (s *script) checkDeletedRow(key rowKey) {
	for _, n := range s.nodes {
		for _, file := range n.listPartFiles() {
			records, err := n.readRows(file.name, file.records)
			if err != nil {
				s.fail("%s on %s cannot be read: %v", file.name, names[n.replica], err)
			}
			if slices.ContainsFunc(records, func(r insertRecord) bool { return r.key == key && !r.isErased }) {
				s.fail("%s keeps the deleted row in %s", names[n.replica], file.name)
			}
		}
	}
}

// One forced generation gives up a delete, and a merge writes a file at its version. The next brings the delete back.
func runAbandonedDeleteReturns(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	r3.crash()
	key := s.deleteRow(r1)
	forceWithout(s, r1, r2, r3)
	s.waitForSync(r3, r2)
	s.saveNew("3")
	s.waitForSync(r3, r2)
	s.mergeParts()
	s.waitForMerges(r3, r2)
	s.keepCatalog(r1)
	s.checkDeletedRow(key)
}

// Both generations have the delete, and the replicas apply it under the one that is then given up.
func runReissuingGenerationIsAbandoned(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	key := s.deleteRow(r1)
	s.waitForSync(r1, r2, r3)
	r3.crash()
	s.executeWithVoters(r1, "ALTER TABLE t ADD COLUMN c UInt8")
	forceWithout(s, r1, r2, r3)
	s.waitForSync(r3, r2)
	for _, n := range []*node{r2, r3} {
		n.deliver(n.process, n.applyDeletes)
	}
	s.waitForMerges(r3, r2)
	s.keepCatalog(r1)
	s.checkDeletedRow(key)
}

// A disk returns with a file from before a delete whose condition has been erased. Few random schedules reach that.
func runOldDiskPrecedesErasedCondition(s *script, r1, r2, r3 *node) {
	s.deletes.retainedVersion = math.MaxUint64 // No backup keeps the condition.
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	oldCopy, deleted := r3.disk.copyAsOld(), r3.listPartFiles()[0].records[0]
	s.execute(fmt.Sprint(deleteStatement, deleted.getPerson()))
	s.waitFor("the delete has finished", func() bool {
		for _, n := range s.nodes {
			n.deliver(n.process, n.applyDeletes)
		}
		s.finishDeletes(s.getCommittedDeletes().GetLastVersion(), s.listNodes())
		s.runFor(deliveryTime)
		return r1.getLoggedDeletes().FinishedVersion > 0
	})
	s.restartWithDisk(r3, oldCopy)
	s.waitFor("r3 gives up its old file", func() bool {
		r3.deliver(r3.process, r3.applyDeletes)
		s.runFor(deliveryTime)
		return s.coverage["file before an erased condition"] > 0
	})
	s.waitForSync(r1, r2, r3)
	s.checkDeletedRow(deleted.key)
}

// Salvage writes an unacknowledged insert without a token after a delete of its row. An equal insert then follows.
func runLateCommitFollowsDelete(s *script, r1, r2, r3 *node) {
	late := s.createInsertInto("3")
	late.window = manifest.Window{Count: 100}
	backup := s.backUpEtcd()
	s.journalAtLeaderOnly(late)
	r1.crash()
	r3.crash()
	s.restoreEtcdAtSameTerm(backup, true) // The next epoch starts uncertain, so nothing proves that the insert was not saved.
	r3.start()
	s.elect(r2, r3)
	s.execute(fmt.Sprint(deleteStatement, int(late.number)%personCount))
	s.connectAll()
	r1.start()
	s.waitForSync(r2, r1, r3)
	s.runFor(time.Second)
	s.checkCopies(late, "3", 1)
	s.startAttempt(late)()
}
