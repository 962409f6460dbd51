package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/statements/catalog/consensus"
)

// forcedScenarios combine several force flags, or one with wrong clocks.
var forcedScenarios = []scenario{
	{name: "voided-attempt-returns-beside-lost-retry", destroysRows: true, adjustLimits: useFrequentCheckpoints, run: runVoidedAttemptReturns},
	{name: "earlier-staged-file-beside-lost-part", holdsInserts: true, destroysRows: true, run: runEarlierStagedFileBesideLostPart},
	{name: "two-empty-disks-and-silent-rollback", run: runTwoEmptyDisksAndSilentRollback},
	{name: "higher-epoch-returns", run: func(s *script, r1, r2, r3 *node) { abandonHigherEpoch(s, r1, r2, r3, false) }},
	{name: "higher-forced-epoch-returns", run: func(s *script, r1, r2, r3 *node) { abandonHigherEpoch(s, r1, r2, r3, true) }},
	{name: "higher-epoch-returns-after-restart", run: func(s *script, r1, r2, r3 *node) { runHigherEpochAndRestart(s, r1, r2, r3, false) }},
	{name: "higher-epoch-returns-after-wipe", run: func(s *script, r1, r2, r3 *node) { runHigherEpochAndRestart(s, r1, r2, r3, true) }},
	{name: "higher-epoch-returns-to-same-disks", run: runHigherEpochReturnsToSameDisks},
	{name: "higher-forced-epoch-returns-after-merge", run: runHigherForcedEpochReturnsAfterMerge},
	{name: "masked-candidate-is-ahead-of-registry", isUnstarted: true, run: runMaskedCandidateIsAheadOfRegistry},
	{name: "forced-journal-beside-two-new-disks", isUnstarted: true, run: runForcedJournalBesideTwoNewDisks},
	{name: "forced-journal-without-inserts-returns", isUnstarted: true, run: runForcedJournalWithoutInsertsReturns},
	{name: "interrupted-second-fork-beside-old-disk", run: runInterruptedSecondForkBesideOldDisk},
	{name: "wipe-before-fork-is-applied", run: runWipeBeforeForkIsApplied},
	{name: "crash-after-snapshot-of-uncommitted-fork", run: runCrashAfterSnapshotOfUncommittedFork},
	{name: "leaderless-group-has-higher-generation", hasVoters: true, run: runLeaderlessGroupHasHigherGeneration},
	{name: "generation-number-is-forced-twice", hasVoters: true, run: runGenerationNumberIsForcedTwice},
	{name: "drop-while-group-has-lost-generation", hasVoters: true, run: runDropWhileGroupHasLostGeneration},
	{name: "replica-rejoins-idle-group", run: runReplicaRejoinsIdleGroup},
}

var forcedMutations = []mutation{
	{"rejoin-is-logged", "replica-rejoins-idle-group", "the log shows only", []edit{{"protocol/replication/leader.go", "g.logRejoinedReplicas()", ""}}},
	{"two-empty-disks-need-raft-term", "two-empty-disks-and-silent-rollback", adoptsLess, []edit{{
		"protocol/replication/decide.go", "case e.Image.MayBeRolledBack:", "case false:",
	}}},
	{"forced-epoch-prevails", "higher-epoch-returns-to-same-disks", adoptsLess, []edit{{"protocol/replication/decide.go", "(lacksForcedEpoch || ", "("}}},
	{"verified-replicas-prevail", "higher-forced-epoch-returns-after-merge", rowsRemoved, []edit{{"protocol/replication/decide.go", "verifiedCount++", ""}}},
	{"generation-offsets-versions", "generation-number-is-forced-twice", "the dropped .* is back", []edit{{catalogChange, " + change.VersionOffset", ""}}},
	{"drop-needs-logged-generation", "drop-while-group-has-lost-generation", "the dropped .* is back", []edit{{
		catalogDirectory + "ddl/generation.go", "len(table.GenerationIDs) > 0", "false",
	}}},
	{"candidate-cuts-no-applied-entry", "masked-candidate-is-ahead-of-registry", "panic", []edit{{
		"protocol/replication/publish.go", " && g.manifest.Index() <= image.Head.Last.Position.Index", "",
	}}},
	{"only-journal-is-not-masked", "forced-journal-beside-two-new-disks", "of the only journal", []edit{{
		"protocol/replication/decide.go", "hasOtherJournal || other.Last.Index > 0", "true",
	}}},
	{"forced-epoch-needs-rows", "forced-journal-without-inserts-returns", "timed out", []edit{{
		"protocol/replication/decide.go", "other.HasInserts || other.HasFiles", "true",
	}}},
	{"snapshot-reaches-epoch-start", "crash-after-snapshot-of-uncommitted-fork", "until an insert is saved", []edit{{
		"protocol/replication/follower.go", "if !g.leadership.isServing() {", "if false {",
	}}},
	{"extraction-needs-exact-position", "voided-attempt-returns-beside-lost-retry", foreignSurvivor, []edit{{
		"protocol/inventory/extraction.go", "e.isInexact || ", "",
	}}},
	{"survivor-has-no-gap", "abandoned-merge-lacks-insert", withoutRows, []edit{{"protocol/inventory/losses.go", " || mayLackInsert(state, file)", ""}}},
	{"extracted-survivor-has-no-gap", "extracted-file-lacks-insert", withoutRows, []edit{
		{"protocol/inventory/losses.go", " || mayLackInsert(state, file)", ""}, {"protocol/inventory/extraction.go", "target.Min < target.Max || ", ""},
	}},
	{"earlier-staged-file-is-no-copy", "earlier-staged-file-beside-lost-part", "expected 1 loss", []edit{{
		"protocol/inventory/losses.go", "source.Ticket.Epoch == file.Epoch", "true",
	}}},
	{"expired-staged-file-is-no-copy", "earlier-staged-file-beside-lost-part", "lists the expired", []edit{{
		"protocol/inventory/losses.go", "state.IsExpired(staged.Ticket)", "false",
	}}},
}

// A voided insert is repeated, and its new position is known only as the range of a merged file. That file is lost,
// and an older one with the voided attempt returns. Their ranges overlap.
func runVoidedAttemptReturns(s *script, r1, r2, r3 *node) {
	repeated, kept := s.saveNew("3"), s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	merges := s.holdMatching(func(next step) bool { return next.kind == mergeStep && next.replica != r3.replica })
	s.mergeParts()
	s.waitForSync(r1, r2, r3)
	s.waitForMerges(r3)
	olderFile := r3.listPartFiles()[0]
	s.voidRows(repeated)
	merges.release()
	s.save(repeated)
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.mergeParts()
	s.advanceCheckpoint()
	s.waitForMerges(r1, r2, r3)
	s.eraseJournals()
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	s.runFor(electionTime)
	destroyRows(kept.getKey(0, 0), r1, r2, r3)
	s.returnFiles(r3, olderFile)
	s.waitFor("r3 is caught up", func() bool { return r3.machine.GetStatus().IsCaughtUp })
	s.voidMissing()
	s.waitForSync(r1, r2, r3)
	s.checkCopies(repeated, "3", 1)
	s.checkCopies(kept, "3", 1)
}

// A part is lost before its block IDs are read. A staged file of an earlier epoch has the same content, as the original
// of a replayed insert does. It cannot supply the part, and stays until the block IDs are complete.
func runEarlierStagedFileBesideLostPart(s *script, r1, r2, r3 *node) {
	earlierTicket := s.reserveNewBlock("3", false).Ticket
	s.forceCampaign(r1)
	s.waitFor("an epoch starts", func() bool { return r1.machine.Manifest().IsExpired(earlierTicket) })
	lost := s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	records := r1.listPartFiles()[0].records
	s.eraseJournals()
	s.wipeRegistry("")
	r2.deliver(r2.process, func() { r2.addStagedFile(earlierTicket, records) })
	indexing := s.holdMatching(func(next step) bool { return next.kind == indexingStep })
	r1.commandRestore(replication.RestoreCommand{FromParts: true})
	s.runFor(electionTime)
	destroyRows(lost.getKey(0, 0), r1, r2, r3)
	indexing.release()
	// A dry run gets such a file from a replica that is behind.
	if losses := inventory.FindLosses(r1.machine.Manifest(), nil, r2.machine.Inventory().ListStagedFiles()); len(losses) != 1 {
		s.fail("losses %v, expected 1 loss", losses)
	}
	if staged := r2.machine.Inventory().ListPendingStagedFiles(r2.machine.Manifest()); len(staged) > 0 {
		s.fail("r2 lists the expired %s as a copy", staged[0].FileName())
	}
	s.voidMissing()
	s.checkHeld(r2, replay.Unlogged)
	s.replayHeldFiles(r2)
	s.checkCopies(lost, "3", 1)
}

// The volumes of both holders are not mounted at first.
func runTwoEmptyDisksAndSilentRollback(s *script, r1, r2, r3 *node) {
	backup := s.backUpEtcd()
	saveWithoutThird(s, r1, r3)
	volumes := []*disk{r1.disk.copyDurable(), r2.disk.copyDurable()}
	s.restartWithDisk(r1, newDisk())
	s.restartWithDisk(r2, newDisk())
	s.restoreEtcd(backup, true)
	s.checkNoLeader()
	s.restartWithDisk(r1, volumes[0])
	s.restartWithDisk(r2, volumes[1])
}

// createHigherEpoch leaves r2 down on a branch that r3 lacks. Its last election had clocks that were a day ahead, and was
// forced if isForced is set.
func createHigherEpoch(s *script, r1, r2, r3 *node, isForced bool) {
	r3.crash()
	commonHistory := s.oracle.final
	r1.clockOffset, r2.clockOffset = 24*time.Hour, 24*time.Hour
	if isForced {
		r2.crash()
		s.forkAt(r2, r1, r3)
	} else {
		r1.crash()
		r1.start()
		s.elect(r1, r2)
	}
	s.saveNew("3")
	s.waitForMerges(r1, r2)
	r2.crash()
	r1.clockOffset, r2.clockOffset = 0, 0
	// The oracle orders histories by position. From here on it must protect the branch with the lower epoch.
	s.oracle.final, s.oracle.acknowledged = commonHistory, commonHistory
}

// abandonHigherEpoch lets r3 and an empty r1 continue without the branch of createHigherEpoch, under correct clocks.
func abandonHigherEpoch(s *script, r1, r2, r3 *node, isForced bool) {
	createHigherEpoch(s, r1, r2, r3, isForced)
	s.forkAt(r3, r1, r2)
	s.saveNew("3")
	s.waitForMerges(r3, r1)
}

// All replicas restart. If isWiped is set, the abandoned journal is no third voter.
func runHigherEpochAndRestart(s *script, r1, r2, r3 *node, isWiped bool) {
	abandonHigherEpoch(s, r1, r2, r3, false)
	r1.crash()
	r3.crash()
	s.startNodes()
	if isWiped {
		s.wipeRegistry("")
		s.checkNoLeader()
	} else {
		s.waitForAnyLeader(r1, r2, r3)
	}
}

// r1 has lost its journal and its files but not its disk ID, so both branches admit all three disks. No replica is verified when r2 returns.
func runHigherEpochReturnsToSameDisks(s *script, r1, r2, r3 *node) {
	createHigherEpoch(s, r1, r2, r3, false)
	erased := newDisk()
	erased.id = r1.disk.id
	s.restartWithDisk(r1, erased)
	s.wipeRegistry("")
	r3.start()
	s.assumeLost(r3, r1, r2)
	s.saveNew("3")
	s.waitForMerges(r3, r1)
	r1.crash()
	r3.crash()
	s.startNodes()
	s.waitForAnyLeader(r1, r2, r3)
}

// The live branch has merged an insert with one from before the fork, when r2 returns with a higher forced epoch.
func runHigherForcedEpochReturnsAfterMerge(s *script, r1, r2, r3 *node) {
	s.saveNew("2")
	s.waitForMerges(r1, r2, r3)
	abandonHigherEpoch(s, r1, r2, r3, true)
	saved := s.saveNew("2")
	s.mergeParts()
	s.waitForMerges(r3, r1)
	s.holdCommits() // A saved row must be readable without salvage.
	r2.start()
	s.runFor(electionTime)
	s.waitForAnyLeader(r1, r2, r3)
	s.clients.leader = slices.IndexFunc(s.nodes[:], (*node).acceptsWrites)
	s.waitFor("a read is confirmed", func() bool {
		return s.call(&replication.Request{Read: &replication.Read{}}).Outcome == replication.Done
	})
	s.checkCopies(saved, "2", 1)
}

// r2 and an empty r1 journal a forced epoch, which ends before either applies it. Its history lacks the present disk of r3,
// so the group waits until the operator names r3 again. Salvage then returns the rows of r3.
func runWipeBeforeForkIsApplied(s *script, r1, r2, r3 *node) {
	r2.crash()
	r1.crash()
	s.forkAt(r1, r3, r2)
	s.saveNew("3")
	s.waitForMerges(r1, r3)
	r3.crash()
	s.restartWithDisk(r1, newDisk())
	s.wipeRegistry("")
	reports := s.holdMessages(r1, r2, func(message replication.Message) bool {
		return message.Report != nil && message.Report.State != replication.Recovering
	})
	r2.start()
	expectedLost := manifest.ReplicaSet(0).With(r3.replica)
	s.setCommand(&replication.RestoreCommand{AssumeLost: expectedLost}, r2)
	s.waitForStep(reports)
	r2.crash()
	s.runFor(deliveryTime)
	reports.stop()
	s.wipeRegistry("")
	s.startNodes()
	s.checkNoLeader()
	if waitingFor := r1.machine.GetStatus().WaitingFor; waitingFor != expectedLost {
		s.fail("r1 waits for %v, expected only r3", replication.ListNames(names, waitingFor))
	}
}

// The second forced epoch reaches only the registry, which then lacks the journals of r1 and r3, as that of a clone does.
// It proves nothing about the old disk of r1, so the group waits for the flag that its status names.
func runInterruptedSecondForkBesideOldDisk(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	r2.crash()
	s.saveNew("3")
	s.waitForMerges(r1, r3)
	oldCopy := r1.disk.copyAsOld()
	s.forkAt(r2, r1, r3)
	s.waitForMerges(r2, r1)
	r2.crash()
	r3.start()
	s.elect(r1, r3)
	s.saveNew("2")
	s.waitForMerges(r1, r3)
	r3.crash()
	s.restartWithDisk(r1, newDisk())
	s.wipeRegistry("")
	r2.start()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r2)
	campaigns, publication := s.holdCampaigns(r1), s.holdPublication(r2)
	s.waitForStep(publication)
	r2.crash()
	publication.release()
	s.waitFor("the registry has the epoch start", func() bool { return s.readImage().Problem == nil })
	campaigns.stop()
	s.stopWithDisk(r1, oldCopy)
	s.startNodes()
	s.checkNoLeader()
	if status := r3.machine.GetStatus(); status.WaitingFor != manifest.ReplicaSet(0).With(r1.replica) {
		s.fail("r3 has the status %q, expected it to wait for r1", status.Reason)
	}
}

// forceGeneration runs --abandon-ddl at n until its catalog has at least the given generation.
func (s *script) forceGeneration(n *node, generation uint64) {
	s.waitFor("a generation is forced", func() bool {
		task := n.newCatalogTask()
		task.options.IsRestore, task.minimumGeneration = true, generation
		task.abandonDDL(2 * maxAttemptCount)
		s.runFor(time.Second)
		return n.getHistory().GetHead().Generation >= generation
	})
}

// executeWithVoters waits until the voters have committed the statement that n proposes.
func (s *script) executeWithVoters(n *node, text string) {
	previousVersion := n.disk.catalog.version
	n.executeStatement(text)
	s.waitFor(text, func() bool { return n.disk.catalog.version > previousVersion })
}

// loseForcedGeneration lets the group log the given generation, and then leaves no record of it but the journal of r1.
// The group has no leader afterwards.
func loseForcedGeneration(s *script, r1, r2, r3 *node, generation uint64) {
	oldCopy := r1.disk.catalog
	s.forceGeneration(r1, generation)
	s.saveNew("3")
	s.waitForMerges(r1, r2, r3)
	r1.crash()
	r1.disk.catalog, r1.disk.vote = oldCopy, consensus.Record{}
	s.stopWithDisk(r2, newDisk())
	s.stopWithDisk(r3, newDisk())
	s.wipeEtcd()
	s.startNodes()
}

// The first generation had a fast clock, so the second has a lower number. The group refuses inserts until a third passes it.
func runLeaderlessGroupHasHigherGeneration(s *script, r1, r2, r3 *node) {
	loseForcedGeneration(s, r1, r2, r3, 5)
	s.forceGeneration(r1, 1)
	s.assumeLost(r1, r2, r3)
	if s.startAttemptAt(r1.disk.catalog.version, s.createInsertInto("3"))() {
		s.fail("an insert at table version %d is saved, expected a refusal", r1.disk.catalog.version)
	}
}

// Two generations with one number continue the same history. The group has logged the first, and must apply a drop of the second.
func runGenerationNumberIsForcedTwice(s *script, r1, r2, r3 *node) {
	dropped := s.saveNew("2")
	loseForcedGeneration(s, r1, r2, r3, 1)
	s.forceGeneration(r1, 1)
	s.assumeLost(r1, r2, r3)
	r1.newCatalogTask().compareWithGroup()
	s.runFor(electionTime)
	s.executeWithVoters(r1, "ALTER TABLE t DROP PARTITION 2")
	s.waitForSync(r1, r2, r3)
	s.checkCopies(dropped, "2", 0)
}

// The group would skip a drop that is committed before it has logged the second generation, so that drop must be refused.
func runDropWhileGroupHasLostGeneration(s *script, r1, r2, r3 *node) {
	loseForcedGeneration(s, r1, r2, r3, 1)
	s.forceGeneration(r1, 2)
	r1.executeStatement("ALTER TABLE t DROP PARTITION 3")
	s.checkNoLeader()
}

// forkUnstartedGroup lets r2 and an empty r1 apply a forced epoch, while r3 is cut off.
func forkUnstartedGroup(s *script, r1, r2, r3 *node) {
	s.isolate(r3)
	r2.crash()
	s.restartWithDisk(r1, newDisk())
	s.wipeRegistry("")
	r2.start()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r2)
	s.waitForSync(r2, r1)
	s.setCommand(nil, r2)
}

// applyNextEpoch wipes the registry, and waits until n has applied a new epoch. That makes its previous applied index durable.
func (s *script) applyNextEpoch(n *node) {
	previousEpoch := n.machine.Manifest().Head.Position.Epoch
	s.wipeRegistry("")
	s.waitFor("another epoch is applied", func() bool { return n.machine.Manifest().Head.Position.Epoch > previousEpoch })
}

// r2 counts as empty, because two verified replicas lack its forced epoch. The registry is rolled back to before its last
// applied entry, so r2 cannot append to it, although it campaigns first.
func runMaskedCandidateIsAheadOfRegistry(s *script, r1, r2, r3 *node) {
	forkUnstartedGroup(s, r1, r2, r3)
	backup := s.backUpEtcd()
	s.applyNextEpoch(r2)
	s.applyNextEpoch(r2)
	r2.crash()
	s.runFor(deliveryTime) // A late Append would make the new disk of r1 recovering.
	s.restartWithDisk(r1, newDisk())
	s.restoreEtcd(backup, false)
	campaigns := []*hold{s.holdCampaigns(r1), s.holdCampaigns(r3)}
	s.connectAll()
	r2.start()
	s.runFor(electionTime)
	for _, held := range campaigns {
		held.release()
	}
	s.waitForSync(r1, r2, r3)
}

// Only r2 has a journal. The others are verified because the group has not started.
func runForcedJournalBesideTwoNewDisks(s *script, r1, r2, r3 *node) {
	forkUnstartedGroup(s, r1, r2, r3)
	expectedPosition := r2.machine.Manifest().Head.Position
	r2.crash()
	s.restartWithDisk(r1, newDisk())
	s.restartWithDisk(r3, newDisk())
	s.wipeRegistry("")
	s.connectAll()
	r2.start()
	s.waitForSync(r1, r2, r3)
	if !r1.machine.Manifest().Contains(expectedPosition) {
		s.fail("the history lacks %s of the only journal", expectedPosition)
	}
}

// r1 and r3 begin the group again on new disks. r2 returns with the earlier forced epoch, when r1 alone has the newest one.
func runForcedJournalWithoutInsertsReturns(s *script, r1, r2, r3 *node) {
	forkUnstartedGroup(s, r1, r2, r3)
	s.applyNextEpoch(r2)
	r2.crash()
	s.runFor(deliveryTime)
	s.restartWithDisk(r1, newDisk())
	s.restartWithDisk(r3, newDisk())
	s.wipeRegistry("")
	s.connectAll()
	s.waitForSync(r1, r3)
	oldCopy := r3.disk.copyAsOld()
	s.applyNextEpoch(r1)
	s.restartWithDisk(r3, oldCopy)
	s.wipeRegistry("")
	r2.start()
	s.waitForSync(r1, r2, r3)
}

// r3 installs a manifest that precedes its record in an etcd snapshot, and crashes before the next append. Its disk is not old.
func runCrashAfterSnapshotOfUncommittedFork(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	sharedIndex := r2.machine.GetStatus().LastIndex
	r2.crash()
	s.saveUntilRecordExceeds(r3, sharedIndex)
	backup := s.backUpEtcd()
	r3.crash()
	s.restartWithDisk(r1, newDisk())
	s.wipeRegistry("")
	r2.start()
	reports := s.holdMessages(r1, r2, func(message replication.Message) bool { return message.Report != nil && message.Report.Match > 0 })
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r3.replica)}, r2)
	s.waitFor("r1 journals the fork", func() bool { return r1.machine.GetStatus().State != replication.Recovering })
	s.setCommand(nil, r2)
	snapshot := s.holdSteps(snapshotEndStep, r3)
	r3.start()
	s.waitForStep(snapshot)
	appends := s.holdMessages(r2, r3, nil)
	snapshot.release()
	s.runFor(deliveryTime)
	for _, n := range s.nodes {
		n.crash()
	}
	reports.release()
	appends.release()
	s.restoreEtcd(backup, false)
	s.startNodes()
	s.saveNew("3")
}

// saveUntilRecordExceeds saves inserts until the registry records that n has applied an entry after index.
func (s *script) saveUntilRecordExceeds(n *node, index uint64) {
	s.waitFor("the record of "+names[n.replica]+" advances", func() bool {
		s.runFor(time.Second)
		s.saveNew("3")
		return s.readImage().Records[names[n.replica]].Applied.Index > index
	})
}

// No insert follows the return of r1. A leader that is elected without r1 would mark every read if the log did not show that return.
func runReplicaRejoinsIdleGroup(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	r1.crash()
	s.restartWithDisk(r2, newDisk())
	s.wipeRegistry("")
	s.assumeLost(r3, r2, r1)
	s.waitForSync(r3, r2)
	// r1 applies the loss before its journal is durable, so the entry with the end of its salvage does not show that it has rejoined.
	journalSyncs := s.holdSteps(journalSyncStep, r1)
	r1.start()
	s.waitFor("the log has the end of every salvage", func() bool {
		return r3.machine.Manifest().GetSalvageProgress().Finished == manifest.AllReplicas
	})
	journalSyncs.release()
	s.waitForSync(r3, r2, r1)
	s.runFor(time.Second)
	state := r3.machine.Manifest()
	if rejoined := state.ListRejoinedReplicas(state.Progress); !state.HasLoss() || rejoined != manifest.AllReplicas {
		s.fail("the log shows only the replicas %03b as rejoined since the forced epoch %s", rejoined, state.ForcedIn)
	}
}
