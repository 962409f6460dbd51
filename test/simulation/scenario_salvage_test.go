package simulation

import (
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var salvageScenarios = []scenario{
	{name: "assumed-lost-replica-returns", run: runAssumedLostReplicaReturns},
	{name: "last-copy-is-staged", adjustLimits: useFrequentCheckpoints, run: runLastCopyIsStaged},
	{name: "staged-sibling-of-lost-part", holdsInserts: true, destroysRows: true, run: runStagedSiblingOfLostPart},
	{name: "unacknowledged-insert-stays-absent", run: runUnacknowledgedInsertStaysAbsent},
	{name: "sibling-dropped-on-abandoned-branch", run: runSiblingDroppedOnAbandonedBranch},
	{name: "refused-replay-is-last-copy", holdsInserts: true, run: runRefusedReplayIsLastCopy},
	{name: "last-copy-follows-unlogged-block", holdsInserts: true, run: runLastCopyFollowsUnloggedBlock},
	{name: "last-copy-is-staged-after-void", holdsInserts: true, destroysRows: true, run: runLastCopyIsStagedAfterVoid},
	{name: "unacknowledged-insert-after-trim", adjustLimits: useFrequentCheckpoints, holdsInserts: true, run: runUnacknowledgedInsertAfterTrim},
	{name: "retry-dropped-in-other-partition", holdsInserts: true, run: runRetryDroppedInOtherPartition},
	{name: "replay-after-drop", run: runReplayAfterDrop},
	{name: "replay-after-ttl-drop", run: runReplayAfterTTLDrop},
	{name: "drop-during-replay", run: runDropDuringReplay},
	{name: "replay-of-detached-rows", holdsInserts: true, run: runReplayOfDetachedRows},
	{name: "replay-of-two-conflicts", holdsInserts: true, run: runReplayOfTwoConflicts},
	{name: "abandoned-merge-has-fewer-rows", run: runAbandonedMergeHasFewerRows},
	{name: "abandoned-retry-beside-lost-source", destroysRows: true, run: runAbandonedRetryBesideLostSource},
	{name: "replay-beside-incomplete-moved-retry", holdsInserts: true, run: runReplayBesideIncompleteMovedRetry},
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
	s.checkHeld(r2, replay.Incomplete)
	s.checkCopies(saved, "3", 0)
	s.replayHeldFiles(r2)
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

// checkHeld requires that n holds files, all for expectedReason.
func (s *script) checkHeld(n *node, expectedReason replay.Reason) {
	s.waitFor(names[n.replica]+" holds a file", func() bool { return len(n.disk.held) > 0 })
	for name := range n.disk.held {
		if reason := n.disk.holdReasons[name]; reason != expectedReason {
			s.fail("%s is held as %s, expected %s", name, reason, expectedReason)
		}
	}
}

// replayHeldFiles runs the operator's command on n until it holds no file.
func (s *script) replayHeldFiles(n *node) {
	s.waitFor(names[n.replica]+" has replayed its held files", func() bool {
		n.deliver(n.process, func() { n.resolveHeldFiles(true) })
		s.runFor(electionTime)
		return len(n.disk.held) == 0
	})
}

// abandonSavedInsert makes r3 lead a history without a saved insert of which r1, which is down, has the only copy.
func abandonSavedInsert(s *script, r1, r2, r3 *node, partitionIDs ...string) *insert {
	r3.crash()
	abandoned := s.saveNew(partitionIDs...)
	s.forkAt(r3, r2, r1)
	return abandoned
}

// Only the leader has journaled an insert, so no client has seen it acknowledged. It does not appear later, and needs no operator.
func runUnacknowledgedInsertStaysAbsent(s *script, r1, r2, r3 *node) {
	abandoned := abandonInsert(s, r2, r3, "3")
	s.connectAll()
	s.waitForSync(r2, r1, r3)
	s.checkCopies(abandoned, "3", 0)
}

// The leader of that insert returns only after a checkpoint has replaced the start of the next epoch.
func runUnacknowledgedInsertAfterTrim(s *script, r1, r2, r3 *node) {
	abandoned := abandonInsert(s, r2, r3, "3")
	for range 30 {
		s.saveNew("2")
	}
	s.connectAll()
	s.waitForSync(r2, r1, r3)
	s.checkCopies(abandoned, "3", 0)
	s.checkHeld(r1, replay.Unlogged)
}

// r1 has deleted one file of a saved insert, because the abandoned branch has dropped its partition. The other returns without an operator.
func runSiblingDroppedOnAbandonedBranch(s *script, r1, r2, r3 *node) {
	r3.crash()
	saved := s.saveNew("1", "3")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	s.waitForMerges(r1, r2)
	s.forkAt(r3, r2, r1)
	r1.start()
	s.waitForSync(r3, r1, r2)
	s.checkCopies(saved, "3", 1)
}

// r2 has staged a replay whose ticket then ends without an entry, while every logged copy of those rows is destroyed.
func runRefusedReplayIsLastCopy(s *script, r1, r2, r3 *node) {
	saved := s.saveNew("3")
	voidBesideRefusedReplay(s, r1, r2, r3, saved, saved.getBlock().ID)
}

// The name of that staged file has a block ID which no entry has logged.
func runLastCopyFollowsUnloggedBlock(s *script, r1, r2, r3 *node) {
	saved := s.saveNew("3")
	s.forceCampaign(r1) // A staged file of the same epoch and content would supply the part.
	s.runFor(electionTime)
	s.waitForLeader(r1)
	voidBesideRefusedReplay(s, r1, r2, r3, saved, s.createInsertInto("3").getBlock().ID)
}

// A writer stages voided rows behind an insert that no entry has logged, and its commit never arrives.
func runLastCopyIsStagedAfterVoid(s *script, r1, r2, r3 *node) {
	saved := s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	destroyRows(saved.getKey(0, 0), r1, r2, r3)
	s.voidMissing()
	s.forceCampaign(r1)
	s.runFor(electionTime)
	s.waitForLeader(r1)
	commits := s.holdCommits()
	s.startInserts([]*insert{s.createInsertInto("3"), saved}, s.catalog.committed.version, 0, ignoreReply)
	s.waitForStep(commits)
	s.runFor(deliveryTime)
	s.forceCampaign(r1)
	s.checkHeld(r2, replay.Unlogged)
	commits.release()
}

func voidBesideRefusedReplay(s *script, r1, r2, r3 *node, saved *insert, firstBlockID schema.BlockID) {
	s.waitForMerges(r1, r2, r3)
	ticket, records := s.reserveNewBlock("3", false).Ticket, r1.listPartFiles()[0].records
	r2.deliver(r2.process, func() { r2.addStagedBlock(ticket, records, firstBlockID) })
	destroyRows(saved.getKey(0, 0), r1, r2, r3)
	r2.deliver(r2.process, r2.checkFiles)
	s.forceCampaign(r1)
	s.waitFor("the ticket expires", func() bool { return r2.machine.Manifest().IsExpired(ticket) })
	s.voidMissing()
	s.checkHeld(r2, replay.Unlogged)
}

// The retry of an abandoned insert falls into another partition, which is then dropped. Only an operator can return the first attempt.
func runRetryDroppedInOtherPartition(s *script, r1, r2, r3 *node) {
	s.canKeyVary = true
	moved := new(*abandonSavedInsert(s, r1, r2, r3, "1"))
	moved.shift = 1
	s.save(moved)
	s.execute("ALTER TABLE t DROP PARTITION 2")
	r1.start()
	s.waitForSync(r3, r1, r2)
	s.checkCopies(moved, "1", 0)
	s.checkHeld(r1, replay.Retried)
}

// The replay of an insert leaves out a dropped partition, which a retry by the client must still write.
func runReplayAfterDrop(s *script, r1, r2, r3 *node) {
	abandoned := abandonSavedInsert(s, r1, r2, r3, "1", "3")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	r1.start()
	s.waitForSync(r3, r1, r2)
	s.checkCopies(abandoned, "1", 0)
	s.checkCopies(abandoned, "3", 1)
	s.save(abandoned)
}

// The TTL drops a later part of the partition, which says nothing about the rows of the abandoned insert.
func runReplayAfterTTLDrop(s *script, r1, r2, r3 *node) {
	abandoned := abandonSavedInsert(s, r1, r2, r3, "1")
	s.saveExpired("1")
	s.call(s.planTTLDrop(r3))
	r1.start()
	s.waitForSync(r3, r1, r2)
	s.checkCopies(abandoned, "1", 1)
}

// A partition is dropped after r1 has selected its rows for a replay.
func runDropDuringReplay(s *script, r1, r2, r3 *node) {
	abandoned := abandonSavedInsert(s, r1, r2, r3, "1")
	reservations := s.holdMatching(func(next step) bool { return next.kind == requestStep && next.request.Reserve != nil })
	r1.start()
	s.waitForStep(reservations)
	s.execute("ALTER TABLE t DROP PARTITION 1")
	reservations.release()
	s.waitForSync(r3, r1, r2)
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

// The partition of a lost insert is detached and dropped before its holder returns. After the final ATTACH, the operator replays it.
func runReplayOfDetachedRows(s *script, r1, r2, r3 *node) {
	abandonSavedInsert(s, r1, r2, r3, "1")
	s.execute("ALTER TABLE t DETACH PARTITION 1")
	s.execute("ALTER TABLE t DROP PARTITION 1")
	r1.start()
	s.waitForSync(r3, r1, r2)
	s.checkHeld(r1, replay.Detached)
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
	for range 5 { // The fork needs some of these indexes for its epoch start, its confirmation and its salvage progress.
		s.saveNew("3")
	}
	repeated := s.saveNew("3")
	attemptIndex := r1.machine.GetStatus().LastIndex
	s.mergeParts()
	s.waitForMerges(r1, r2)
	s.forkAt(r3, r2, r1)
	s.waitForSync(r3, r2)
	for r3.machine.GetStatus().LastIndex < attemptIndex-1 {
		s.saveNew("1")
	}
	s.save(repeated)
	if retryIndex := r3.machine.GetStatus().LastIndex; retryIndex != attemptIndex {
		s.fail("the retry has index %d, expected index %d of the first attempt", retryIndex, attemptIndex)
	}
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
