package simulation

import (
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var salvageScenarios = []scenario{
	{name: "assumed-lost-replica-returns", run: runAssumedLostReplicaReturns},
	{name: "last-copy-is-staged", adjustLimits: useFrequentCheckpoints, run: runLastCopyIsStaged},
	{name: "staged-sibling-of-lost-part", destroysRows: true, run: runStagedSiblingOfLostPart},
	{name: "replay-after-drop", run: runReplayAfterDrop},
	{name: "replay-after-ttl-drop", run: runReplayAfterTTLDrop},
	{name: "drop-during-replay", run: runDropDuringReplay},
	{name: "replay-of-detached-rows", run: runReplayOfDetachedRows},
	{name: "replay-of-two-conflicts", run: runReplayOfTwoConflicts},
	{name: "abandoned-merge-has-fewer-rows", run: runAbandonedMergeHasFewerRows},
	{name: "abandoned-retry-beside-lost-source", destroysRows: true, run: runAbandonedRetryBesideLostSource},
	{name: "replay-beside-incomplete-moved-retry", run: runReplayBesideIncompleteMovedRetry},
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
	r3.start()
	s.assumeLost(r3, r1, r2)
}

// r2 has the only copy of a saved insert, as two staged files, and loses one of them.
func runStagedSiblingOfLostPart(s *script, r1, r2, r3 *node) {
	r3.crash()
	appends := holdCommitIndex(s, r1, r2)
	saved := s.saveNew("1", "3")
	lostName := r2.machine.Inventory().ListStagedFiles()[0].FileName()
	r2.crash()
	s.restartWithDisk(r1, newDisk())
	r2.destroyFile(namedFile{lostName, r2.disk.files[lostName]})
	appends.stop()
	s.wipeRegistry("")
	r3.start()
	s.assumeLost(r3, r1, r2)
	r2.start()
	s.waitForSync(r3, r1, r2)
	s.checkCopies(saved, "3", 1)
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
	s.saveExpired("1")
	s.call(s.planTTLDrop(r2))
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

// forkAt continues the history of survivor, which is down, with an empty disk at erased and without absent.
func (s *script) forkAt(survivor, erased, absent *node) {
	absent.crash()
	s.restartWithDisk(erased, newDisk())
	s.wipeRegistry("")
	survivor.start()
	s.assumeLost(survivor, erased, absent)
}

// The partition of a lost insert is detached and dropped before its holder returns. The final ATTACH must bring it back.
func runReplayOfDetachedRows(s *script, r1, r2, r3 *node) {
	r3.crash()
	s.saveNew("1")
	s.forkAt(r3, r2, r1)
	s.execute("ALTER TABLE t DETACH PARTITION 1")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	r1.start()
	s.waitForSync(r3, r1, r2)
}

// One token is used for three different inserts, each after the void of the last. Copies of the first two return together.
func runReplayOfTwoConflicts(s *script, r1, r2, r3 *node) {
	first := s.createInsertInto("3")
	for content := range uint8(2) {
		reused := *first
		reused.content = 1 + content
		s.save(&reused)
		s.waitForSync(r1, r2, r3)
		s.voidRows(&reused)
	}
	s.save(first)
	s.returnFiles(r3, s.lostFiles...)
}

// A fork saves a retry at the index of the first attempt. A second fork returns to the first branch, without its files.
func runAbandonedRetryBesideLostSource(s *script, r1, r2, r3 *node) {
	r3.crash()
	s.saveNew("3")
	s.saveNew("3")
	repeated := s.saveNew("3") // The fork uses the two indexes before it for its epoch start and its confirmation.
	s.mergeParts()
	s.waitForMerges(r1, r2)
	s.forkAt(r3, r2, r1)
	s.save(repeated)
	s.waitForMerges(r3, r2)
	destroyRows(repeated.getKey(0, 0), r1)
	s.forkAt(r1, r2, r3)
}

// Both branches of a fork merge the same range, but only the abandoned one has let a part within it expire.
func runAbandonedMergeHasFewerRows(s *script, r1, r2, r3 *node) {
	s.saveNew("1")
	s.saveExpired("1")
	s.saveNew("1")
	s.waitForMerges(r1, r2, r3)
	s.saveNew("2")
	s.waitForSync(r1, r2, r3)
	r3.crash()
	s.call(s.planTTLDrop(r1))
	s.mergeParts()
	s.waitForMerges(r1, r2)
	s.forkAt(r3, r2, r1)
	s.mergeParts()
	s.waitForMerges(r3, r2)
}

// A retry on the adopted branch falls into other partitions, and loses one of them. r1 has the last copy of those rows.
func runReplayBesideIncompleteMovedRetry(s *script, r1, r2, r3 *node) {
	r3.crash()
	moved := new(*s.saveNew("1", "3"))
	moved.shift = 1
	s.forkAt(r3, r2, r1)
	s.save(moved)
	s.waitForMerges(r3, r2)
	destroyRows(moved.getKey(0, 0), r2, r3)
	s.voidMissing()
}
