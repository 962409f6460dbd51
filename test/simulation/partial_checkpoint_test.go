package simulation

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var partialCheckpointScenarios = []scenario{
	{name: "failover-with-partial-checkpoint", adjustLimits: usePartialCheckpoints, run: runFailoverWithPartialCheckpoint},
	{name: "partial-checkpoint-and-lost-holders", adjustLimits: usePartialCheckpoints, run: runPartialCheckpointAndLostHolders},
	{name: "partial-checkpoint-and-old-disks", adjustLimits: usePartialCheckpoints, run: runPartialCheckpointAndOldDisks},
}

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

// Only r3 keeps its journal, and the registry cannot continue that. The group waits as after a wipe, and the flag ends that.
func runPartialCheckpointAndLostHolders(s *script, r1, r2, r3 *node) {
	s.saveNew("3")
	r3.crash()
	s.saveNew("3")
	s.restorePartially(r1)
	r1.crash()
	s.restartWithDisk(r2, r2.disk.copyWithoutJournal())
	r3.start()
	s.checkNoLeader()
	s.assumeLost(r3, r2, r1)
}

// r1 and r2 return on copies from before the restore, which their records do not show. The newest journal is that of r3, and ends
// with an abandoned epoch start. Only the log of the registry has the saved insert, so three voters must not suffice.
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
