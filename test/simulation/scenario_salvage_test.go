//go:build pending_port

package simulation

import (
	"maps"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var salvageScenarios = []scenario{
	{name: "assumed-lost-replica-returns", profile: profile{mayFork: true}, run: runAssumedLostReplicaReturns},
	{name: "last-copy-is-staged", adjustLimits: useFrequentCheckpoints, run: runLastCopyIsStaged},
	{name: "replay-after-drop", run: runReplayAfterDrop},
	{name: "replay-after-ttl-drop", run: runReplayAfterTTLDrop},
	{name: "drop-during-replay", run: runDropDuringReplay},
	{name: "holder-returns-after-void", run: runHolderReturnsAfterVoid},
	{name: "read-after-void-of-merge", run: runReadAfterVoidOfMerge},
	{name: "void-during-replay", run: func(s *script, r1, r2, r3 *node) { runVoidAndReplay(s, r1, r2, r3, true) }},
	{name: "void-before-replay-commits", run: func(s *script, r1, r2, r3 *node) { runVoidAndReplay(s, r1, r2, r3, false) }},
	{name: "last-copy-is-abandoned-merge", profile: profile{mayFork: true}, run: runLastCopyIsAbandonedMerge},
	{name: "from-parts-after-reload", profile: profile{mayFork: true, loseJournals: true}, run: runFromPartsAfterReload},
	{name: "from-parts-with-only-staged-files", profile: profile{mayFork: true, loseJournals: true}, run: runFromPartsWithOnlyStagedFiles},
}

// holdCommitIndex keeps follower from learning that any further entry is committed, by losing the appends without entries.
func holdCommitIndex(s *script, leader, follower *node) *hold {
	return s.holdMessages(leader, follower, func(message replication.Message) bool {
		return message.Append != nil && len(message.Append.Entries) == 0
	})
}

// r2 has the only copies of two saved inserts: one that it has applied, and one that it has only journaled.
func runAssumedLostReplicaReturns(s *script, r1, r2, r3 *node) {
	r3.crash()
	s.saveNew("3")
	s.waitForSync(r1, r2)
	appends := holdCommitIndex(s, r1, r2)
	s.saveNew("3")
	r2.crash()
	s.restartWithDisk(r1, newDisk())
	appends.stop()
	s.wipeRegistry("")
	r3.start(false)
	s.assumeLost(r3, r1, r2)
}

// abandonInsert makes r2 lead a history without an insert that r1, which is isolated, has journaled.
func abandonInsert(s *script, r2, r3 *node, partitionIDs ...string) *insert {
	abandoned := s.createInsertInto(partitionIDs...)
	s.journalAtLeaderOnly(abandoned)
	s.wipeRegistry("")
	s.elect(r2, r3)
	return abandoned
}

// The replay of an insert leaves out a dropped partition, which a retry by the client must still write.
func runReplayAfterDrop(s *script, r1, r2, r3 *node) {
	abandoned := abandonInsert(s, r2, r3, "1", "3")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.connectAll()
	s.waitForSync(r2, r1, r3)
	s.checkCopies(abandoned, "1", 0)
	s.checkCopies(abandoned, "3", 1)
	s.save(abandoned)
}

// The TTL drops a later part of the partition, which says nothing about the rows of the abandoned insert.
func runReplayAfterTTLDrop(s *script, r1, r2, r3 *node) {
	abandoned := abandonInsert(s, r2, r3, "1")
	s.saveNew("1")
	s.call(buildTTLDrop(r2, "1"))
	s.connectAll()
	s.waitForSync(r2, r1, r3)
	s.checkCopies(abandoned, "1", 1)
}

// A partition is dropped after r1 has selected its rows for a replay.
func runDropDuringReplay(s *script, r1, r2, r3 *node) {
	abandoned := abandonInsert(s, r2, r3, "1")
	reservations := s.holdMatching(func(next step) bool { return next.kind == requestStep && next.request.Reserve != nil })
	s.connectAll()
	s.waitForStep(reservations)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	reservations.release()
	s.waitForSync(r2, r1, r3)
	s.checkCopies(abandoned, "1", 0)
}

// One source of a pending merge is lost everywhere, so the void also removes the intact one until it is salvaged.
func runReadAfterVoidOfMerge(s *script, r1, r2, r3 *node) {
	intact := s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	intactFiles := maps.Clone(r1.disk.files)
	lost := s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.holdMatching(func(next step) bool { return next.kind == mergeStep })
	s.mergeParts()
	confirmedIndex := s.call(&replication.Request{Read: &replication.Read{}}).Position.Index
	for _, n := range s.nodes {
		maps.DeleteFunc(n.disk.files, func(name string, _ []share) bool { return intactFiles[name] == nil })
		n.disk.syncDirectory()
	}
	replays := s.holdMatching(func(next step) bool { return next.kind == requestStep && next.request.Reserve != nil })
	s.voidMissing()
	s.checkCopies(intact, "3", 0)
	if reply := s.call(&replication.Request{Read: &replication.Read{}}); reply.Outcome == replication.Done || !r1.machine.HasVoidAfter(confirmedIndex) {
		s.fail("a read is confirmed without the intact rows")
	}
	replays.release()
	s.waitFor("a read is confirmed", func() bool {
		return s.call(&replication.Request{Read: &replication.Read{}}).Outcome == replication.Done
	})
	s.checkCopies(intact, "3", 1)
	s.save(lost)
}

func runHolderReturnsAfterVoid(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	r3.crash()
	s.loseFiles(r2)
	s.loseFiles(r1)
	s.elect(r1, r2)
	s.voidMissing()
}

// The replay of r1 is a duplicate of rows that no replica holds. They are voided after its reservation, and after
// its commit too if isCommitted is set.
func runVoidAndReplay(s *script, r1, r2, r3 *node, isCommitted bool) {
	abandoned := abandonInsert(s, r2, r3, "3")
	staging := s.holdSteps(stagingStep, r1)
	s.save(abandoned)
	s.waitForSync(r2, r3)
	staging.stop()
	s.loseFiles(r2)
	s.loseFiles(r3)
	s.elect(r2, r3)
	commits := s.holdCommits()
	s.connectAll()
	s.waitForStep(commits)
	if isCommitted {
		commits.release()
	}
	s.voidMissing()
}

// r3 has the only copy of two expected parts, in a merge that the adopted history lacks. They are voided before r3
// extracts them.
func runLastCopyIsAbandonedMerge(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	backup := r1.disk.copyDurable()
	s.mergeParts()
	s.waitFor("r3 has only the merged file", func() bool { return len(r3.disk.files) == 1 })
	s.losePower(r3)
	s.stopWithDisk(r1, backup)
	s.loseFiles(r1)
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	s.assumeLost(r1, r2, r3)
	s.holdSteps(fetchStep, r3)
	r3.start(false)
	s.waitFor("r3 is caught up", func() bool { return r3.machine.GetStatus().IsCaughtUp })
	s.voidMissing()
}

// All journals are lost while the only saved insert is in the staged files of the followers.
func runFromPartsWithOnlyStagedFiles(s *script, r1, r2, r3 *node) {
	s.holdSteps(stagingStep, r1)
	holdCommitIndex(s, r1, r2)
	holdCommitIndex(s, r1, r3)
	s.saveNew("3")
	s.restoreFromParts(r1)
}

// r3 has missed a drop and a reload, and still has one merged part with the reloaded insert and another.
func runFromPartsAfterReload(s *script, r1, r2, r3 *node) {
	reloaded, dropped := s.saveNew("1"), s.saveNew("1")
	s.mergeParts()
	s.waitForSync(r1, r2, r3)
	s.runFor(time.Second)
	s.isolate(r3)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	// The rebuilt group would log a pending operation again.
	pruned, err := s.clients.catalog.Apply(s.clients.catalog.PlanPruning(map[string][]uint64{tableUUID: {r1.machine.Manifest().Version}}, "pruning"))
	if err != nil {
		s.fail("prune the catalog: %v", err)
	}
	s.clients.catalog = pruned
	s.save(reloaded)
	s.waitForSync(r1, r2)
	r1.disk.syncDirectory() // A file that is still staged would be salvaged, and not adopted.
	s.restoreFromParts(r1)
	s.waitForSync(r1, r2, r3)
	s.checkCopies(reloaded, "1", 1)
	s.checkCopies(dropped, "1", 1)
}

// restoreFromParts erases every journal and the registry, and waits until candidate leads.
func (s *script) restoreFromParts(candidate *node) {
	s.oracle.journalsLostAt = s.now
	for _, n := range s.nodes {
		withoutJournal := n.disk.copyDurable()
		withoutJournal.eraseJournal()
		s.stopWithDisk(n, withoutJournal)
	}
	s.holds = nil
	s.wipeRegistry("")
	for _, n := range s.nodes {
		n.start(false)
	}
	s.connectAll()
	candidate.commandRestore()
	s.waitForLeader(candidate)
}

// r3 has staged the inserts of a merged part without journaling them, and the other copies are lost.
func runLastCopyIsStaged(s *script, r1, r2, r3 *node) {
	s.isolate(r3)
	for range 10 {
		s.saveNew("3")
	}
	s.mergeParts()
	for range 20 {
		s.saveNew("2")
	}
	s.waitForSync(r1, r2)
	s.loseFiles(r1)
	s.loseFiles(r2)
	s.elect(r1, r2)
	s.connectAll()
	s.waitFor("r3 installs the manifest", func() bool { return r3.machine.GetStatus().IsCaughtUp })
}
