package simulation

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var partialCheckpointScenarios = []scenario{
	{name: "failover-with-partial-checkpoint", adjustLimits: usePartialCheckpoints, run: runFailoverWithPartialCheckpoint},
	{name: "partial-checkpoint-and-lost-holders", adjustLimits: usePartialCheckpoints, run: runPartialCheckpointAndLostHolders},
	{name: "partial-checkpoint-and-one-journal", adjustLimits: usePartialCheckpoints, run: runPartialCheckpointAndOneJournal},
	{name: "restore-without-replica-and-lost-holders", adjustLimits: usePartialCheckpoints, run: runRestoreWithoutReplicaAndLostHolders},
	{name: "partial-checkpoint-and-old-disks", adjustLimits: usePartialCheckpoints, run: runPartialCheckpointAndOldDisks},
}

// deferEveryCheckpoint makes a restore write a partial checkpoint whenever v0.4 does.
var deferEveryCheckpoint = edit{"protocol/replication/partial_checkpoint.go", " && haveAllJournaled(g.candidacy.reports, decision.Adopted)", ""}

func usePartialCheckpoints(limits *replication.Limits) { limits.MaxEagerCheckpointBytes = 1 }

func TestPartialCheckpointSchedules(t *testing.T) {
	runSchedules(t, func(seed uint64) *world {
		w := newSchedule(seed)
		usePartialCheckpoints(&w.limits)
		return w
	}, *scheduleCount/5, []string{"partial checkpoint read"})
}

// reserveRestoreBytes is replication.Config.ReserveRestoreBytes.
func (n *node) reserveRestoreBytes(int) time.Duration {
	if n.profile.isScripted {
		return n.checkpointDelay
	}
	return pick(n.random, 0, 20*time.Millisecond, 500*time.Millisecond, 3*time.Second)
}

// restorePartially wipes the registry, and saves an insert at leader while its checkpoint is partial.
func (s *script) restorePartially(leader *node) {
	s.checkpointDelay = time.Hour
	s.wipeRegistry("")
	s.forceCampaign(leader)
	s.waitFor("the registry is partial", func() bool { return s.readImage().Head.IsPartial })
	s.waitForLeader(leader)
	s.saveNew("3")
	if progress, _ := leader.machine.GetRestoreProgress(); progress.IsRecorded || progress.PendingCheckpointBytes == 0 {
		s.fail("the restore has the progress %+v before its checkpoint", progress)
	}
	s.checkpointDelay = 0
}

// The successor needs no command, although one of its two voters has restarted, and completes the checkpoint.
func runFailoverWithPartialCheckpoint(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.restorePartially(r1)
	s.isManual = true
	r1.crash()
	r2.crash()
	r2.start()
	s.holdCampaigns(r3)
	s.waitForLeader(r2)
	s.saveNew("3")
}

// loseHolderJournals leaves only the journal of r3, which is down, and starts all replicas.
func loseHolderJournals(s *script, r1, r2 *node) {
	s.stopWithDisk(r1, r1.disk.copyWithoutJournal())
	s.stopWithDisk(r2, r2.disk.copyWithoutJournal())
	s.checkpointDelay = 0
	s.startNodes()
}

// The log of the partial registry continues the journal of r3, which lacks the last insert.
func runPartialCheckpointAndOneJournal(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.restorePartially(r1)
	s.checkpointDelay = time.Hour
	r3.crash()
	s.saveNew("3")
	if !s.readImage().Head.IsPartial {
		s.fail("the checkpoint is whole before the journals are lost")
	}
	loseHolderJournals(s, r1, r2)
	s.waitForAnyLeader(r1, r2, r3)
}

// No partial checkpoint could continue the journal of r3, so the restore writes a whole one first.
func runRestoreWithoutReplicaAndLostHolders(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	r3.crash()
	s.saveNew("3")
	s.checkpointDelay = time.Hour
	s.wipeRegistry("")
	s.saveNew("3")
	loseHolderJournals(s, r1, r2)
	s.setCommand(&replication.RestoreCommand{AdoptRegistry: true}, r3) // No journal has the registry's epoch. The flag gives up no entry.
	s.waitForAnyLeader(r1, r2, r3)
	s.setCommand(nil, r3)
}

// No current journal answers, and the registry cannot continue the old copy of r3. The group waits as after a wipe, and the flag ends that.
func runPartialCheckpointAndLostHolders(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	oldDisk := r3.disk.copyAsOld()
	s.saveNew("3")
	s.waitForSync(r1, r2, r3)
	s.restorePartially(r1)
	r1.crash()
	s.restartWithDisk(r2, r2.disk.copyWithoutJournal())
	s.restartWithDisk(r3, oldDisk)
	s.checkNoLeader()
	s.setCommand(&replication.RestoreCommand{AssumeLost: manifest.ReplicaSet(0).With(r1.replica).With(r2.replica)}, r3)
	s.elect(r3, r2)
	s.setCommand(nil, r3)
}

// r1 and r2 return on copies from before the restore, which their records do not show. The newest journal is that of r3, and ends
// with an abandoned epoch start. Only the log of the registry has the saved insert, so three voters must not suffice.
// Only v0.4 writes a partial checkpoint in this restore, which TestPartialRegistryShowsOldDisks covers.
func runPartialCheckpointAndOldDisks(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	staging, fetches := s.holdSteps(stagingStep, r2), s.holdSteps(fetchStep, r2)
	s.saveNew("3")
	s.runFor(time.Second)
	staging.stop()
	s.isolate(r1)
	campaigns := s.holdCampaigns(r2)
	publication := s.holdPublication(r3)
	s.waitForStep(publication)
	s.isolate(r3)
	s.setLink(r1, r2, true)
	publication.release()
	s.runFor(deliveryTime)
	r3.crash()
	campaigns.release()
	campaigns = s.holdCampaigns(r2)

	s.checkpointDelay = time.Hour
	s.wipeRegistry("")
	publication = s.holdPublication(r1)
	s.connectAll()
	s.waitForStep(publication)
	oldDisks := []*disk{r1.disk.copyAsOld(), r2.disk.copyAsOld()}
	// The fetch changes the record of r2 before the epoch start is committed, and the next update is 2 s later.
	syncs := s.holdSteps(journalSyncStep, r1)
	publication.release()
	campaigns.release()
	fetches.release()
	s.runFor(500 * time.Millisecond)
	syncs.release()
	s.waitForLeader(r1)
	s.saveNew("3")
	r1.crash()
	currentDisk := r1.disk
	s.stopWithDisk(r1, oldDisks[0])
	s.stopWithDisk(r2, oldDisks[1])
	s.checkpointDelay = 0
	for _, n := range s.nodes {
		n.start()
	}
	s.checkNoLeader()
	s.restartWithDisk(r1, currentDisk)
}
