package simulation

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var electionScenarios = []scenario{
	{name: "push-after-seal", run: runAppendAfterPromise},
	{name: "publication-after-later-epoch", run: runPublicationAfterLaterEpoch},
	{name: "old-disk-and-wipe", run: runOldDiskAndWipe},
	{name: "old-disk-behind-its-record", run: runOldDiskBehindItsRecord},
	{name: "empty-disk-and-rollback", run: runEmptyDiskAndRollback},
	{name: "old-entry-on-two-replicas", adjustLimits: useOneEntryPerBatch, run: runOldEntryOnTwoReplicas},
	{name: "seal-reaches-erased-replica", run: func(s *script, r1, r2, r3 *node) { runStaleCandidate(s, r1, r2, r3, true) }},
	{name: "epoch-start-reaches-erased-replica", run: func(s *script, r1, r2, r3 *node) { runStaleCandidate(s, r1, r2, r3, false) }},
	{name: "deposed-leader-reaches-old-disk", run: runDeposedLeaderReachesOldDisk},
	{name: "forgotten-epoch-returns", run: runForgottenEpochReturns},
	{name: "epoch-returns-after-old-disks", run: runEpochReturnsAfterOldDisks},
	{name: "read-without-third-replica", run: runReadWithoutThirdReplica},
	{name: "journals-behind-checkpoint", adjustLimits: useFrequentCheckpoints, run: runJournalsBehindCheckpoint},
}

func useOneEntryPerBatch(limits *replication.Limits) { limits.MaxBatchBytes = 1 }

func useFrequentCheckpoints(limits *replication.Limits) {
	limits.MinCheckpointBytes, limits.RetainedLogBytes = 200, 0
}

// The old leader's append reaches r3 after r3 has reported to the candidate without that entry.
func runAppendAfterPromise(s *script, r1, r2, r3 *node) {
	appends := s.journalAtLeaderOnly(s.createInsertInto("3"))
	s.holdSteps(tickStep, r1)
	s.wipeRegistry("")
	s.holdCampaigns(r3)
	publication := s.holdPublication(r2)
	s.waitForStep(publication)
	s.connect(r1, r3)
	appends[r3.replica].release()
	s.runFor(deliveryTime)
	publication.release()
	s.runFor(deliveryTime)
}

// Candidate r1 is overtaken by r2, and publishes to a registry that is empty again, as it was when r1 read it.
func runPublicationAfterLaterEpoch(s *script, r1, r2, r3 *node) {
	backup := r2.disk.copyAsOld()
	publication := s.holdPublication(r1)
	s.wipeRegistry("")
	s.forceCampaign(r1)
	s.waitForStep(publication)
	timers := s.holdSteps(tickStep, r1)
	s.isolate(r1)
	s.elect(r2, r3)
	s.saveNew("3")

	s.isolate(r3)
	s.holdSteps(tickStep, r3)
	s.restartWithDisk(r2, backup)
	s.wipeRegistry("")
	publication.release()
	s.runFor(deliveryTime)
	timers.release()
	s.runFor(electionTime)
}

// saveWithoutThird saves an insert on r1 and r2 only, and then stops r1.
func saveWithoutThird(s *script, r1, r3 *node) *insert {
	r3.crash()
	saved := s.saveNew("3")
	r1.crash()
	r3.start()
	return saved
}

// Two replicas whose journals look whole both lack a saved insert, and so does the registry.
func runOldDiskAndWipe(s *script, r1, r2, r3 *node) {
	backup := r2.disk.copyAsOld()
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r2, backup)
	s.wipeRegistry("")
	s.runFor(electionTime)
}

// Only its record in the rolled-back registry shows that the disk of r2 is an old copy.
func runOldDiskBehindItsRecord(s *script, r1, r2, r3 *node) {
	backup := r2.disk.copyAsOld()
	s.saveNew("3")
	s.runFor(3 * time.Second) // The next append also updates the records.
	s.saveNew("3")
	snapshot := s.backUpEtcd()
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r2, backup)
	s.restoreEtcdAtSameTerm(snapshot, true)
	s.checkNoLeader()
}

// A replica without a journal must not vote that a rolled-back registry is current. Its record would expose it too,
// but records are written lazily.
func runEmptyDiskAndRollback(s *script, r1, r2, r3 *node) {
	snapshot := s.backUpEtcd()
	saveWithoutThird(s, r1, r3)
	s.restartWithDisk(r2, r2.disk.copyWithoutJournal())
	s.restoreEtcdAtSameTerm(snapshot, true)
	s.wipeRegistry("replicas/")
	s.runFor(electionTime)
}

// An entry of an old epoch is on r1 and r3, and still loses to the later epoch_start that r2 has at its index.
func runOldEntryOnTwoReplicas(s *script, r1, r2, r3 *node) {
	isAppend := func(message replication.Message) bool { return message.Append != nil }
	s.journalAtLeaderOnly(s.createInsertInto("3"))
	entryIndex := r1.machine.GetStatus().LastIndex
	s.wipeRegistry("")

	campaigns, appends := s.holdCampaigns(r3), s.holdMessages(r2, r3, isAppend)
	s.waitForStep(appends)
	s.runFor(deliveryTime)
	s.isolate(r2)
	appends.stop()
	s.wipeRegistry("")

	s.holdCampaigns(r3).stop()
	appends = s.holdMessages(r1, r3, func(message replication.Message) bool {
		return isAppend(message) && message.Append.Previous.Index >= entryIndex
	})
	s.waitFor("r3 journals the old entry", func() bool { return r3.machine.GetStatus().LastIndex == entryIndex })
	s.runFor(deliveryTime)
	s.isolate(r1)
	appends.stop()
	s.wipeRegistry("")

	s.elect(r2, r3)
	campaigns.release()
}

// Candidate r1 is overtaken by r3, which saves an insert with r2. Then r2 loses its disk, the registry is rolled
// back to the claim of r1, and r1 continues. If isPromiseLate is set, its prepare message reaches only the new process of r2.
func runStaleCandidate(s *script, r1, r2, r3 *node, isPromiseLate bool) {
	prepares := s.holdMessages(r1, r2, func(message replication.Message) bool { return isPromiseLate && message.Prepare != nil })
	publication := s.holdPublication(r1)
	s.forceCampaign(r1)
	s.waitFor("r1 has sealed", func() bool { return len(prepares.queued)+len(publication.queued) > 0 })
	timers := s.holdSteps(tickStep, r1)
	s.runFor(deliveryTime)
	snapshot := s.backUpEtcd()
	s.isolate(r1)
	s.elect(r3, r2)
	s.saveNew("3")

	s.isolate(r3)
	s.holdSteps(tickStep, r3)
	s.runFor(deliveryTime)
	s.restartWithDisk(r2, newDisk())
	s.restoreEtcdAtSameTerm(snapshot, true) // At another term, r1 would step down before it confirms itself to r2.
	prepares.release()
	publication.release()
	s.runFor(deliveryTime)
	timers.release()
	s.runFor(electionTime)
}

// The append of a leader that does not know that it is deposed reaches a disk from before the later epoch. That disk
// must not become verified by it, or it would elect a leader with r1 while only r3 has the saved insert.
func runDeposedLeaderReachesOldDisk(s *script, r1, r2, r3 *node) {
	backup := r2.disk.copyAsOld()
	appends := s.journalAtLeaderOnly(s.createInsertInto("3"))
	timers, transactions := s.holdSteps(tickStep, r1), s.holdSteps(transactionStep, r1)
	s.wipeRegistry("")
	s.elect(r2, r3)
	s.saveNew("3")

	s.isolate(r3)
	s.restartWithDisk(r2, backup)
	appends[r2.replica].release()
	s.runFor(deliveryTime)
	transactions.release()
	timers.release()
	s.checkNoLeader()
}

// eraseEpoch starts an epoch of r2 that r1 never sees. It then wipes the registry, and gives r2 and r3 secondDisk and
// thirdDisk. It returns a copy of the disk of r2 that has the epoch.
func eraseEpoch(s *script, r1, r2, r3 *node, secondDisk, thirdDisk *disk) *disk {
	s.isolate(r1)
	s.holdCampaigns(r3)
	appends := s.holdMessages(r2, r3, func(message replication.Message) bool { return message.Append != nil })
	s.waitForStep(appends)
	s.runFor(deliveryTime)
	backup := r2.disk.copyAsOld()
	s.stopWithDisk(r2, secondDisk)
	s.stopWithDisk(r3, thirdDisk)
	s.holds = nil
	s.wipeRegistry("")
	s.waitFor("r1 steps down", func() bool { return !r1.machine.GetStatus().IsLeader })
	s.connectAll()
	r2.start()
	r3.start()
	return backup
}

// No epoch is forced, so only the clock puts that of r1 after the erased one.
func runEpochReturnsAfterOldDisks(s *script, r1, r2, r3 *node) {
	backup := eraseEpoch(s, r1, r2, r3, r2.disk.copyAsOld(), r3.disk.copyAsOld())
	campaigns := s.holdCampaigns(r3)
	s.elect(r1, r2)
	campaigns.release()
	restoreDiskAfterInsert(s, r2, backup)
}

// Two disks and the registry forget an epoch of r2 that r1 has never seen. A copy of the disk of r2 brings it back.
func runForgottenEpochReturns(s *script, r1, r2, r3 *node) {
	backup := eraseEpoch(s, r1, r2, r3, newDisk(), newDisk())
	s.assumeLost(r1, r2, r3)
	restoreDiskAfterInsert(s, r2, backup)
}

func restoreDiskAfterInsert(s *script, n *node, backup *disk) {
	s.waitForSync(s.nodes[:]...)
	s.saveNew("3")
	s.restartWithDisk(n, backup)
	s.runFor(electionTime)
}

// putJournalsBehindCheckpoint leaves r1, which is down, with the only journal that has the returned insert.
func putJournalsBehindCheckpoint(s *script, r1, r2, r3 *node) *insert {
	backup := r2.disk.copyAsOld()
	r3.crash()
	saved := s.saveNew("3")
	for range 20 {
		s.saveNew("3")
	}
	r1.crash()
	r3.start()
	s.restartWithDisk(r2, backup)
	s.wipeRegistry("replicas/")
	return saved
}

// The registry has no block IDs, so a leader that adopts its checkpoint without r1 would double a retry.
func runJournalsBehindCheckpoint(s *script, r1, r2, r3 *node) {
	saved := putJournalsBehindCheckpoint(s, r1, r2, r3)
	for range 20 {
		s.runFor(electionTime / 10)
		s.startAttempt(saved)()
	}
}
