package simulation

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var partialCheckpointScenarios = []scenario{
	{name: "failover-with-partial-checkpoint", adjustLimits: usePartialCheckpoints, run: runFailoverWithPartialCheckpoint},
	{name: "partial-checkpoint-and-lost-holders", adjustLimits: usePartialCheckpoints, run: runPartialCheckpointAndLostHolders},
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
