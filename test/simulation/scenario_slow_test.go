package simulation

import (
	"slices"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	starvedPeriod  = 300 * time.Millisecond
	starvedRunTime = 5 * time.Millisecond
)

// slowScenarios have replicas that work, but lack CPU time or a fast disk.
var slowScenarios = []scenario{
	{name: "starved-leader", run: runStarvedLeader},
	{name: "starved-leader-and-crashed-follower", run: runStarvedLeaderAndCrashedFollower},
	{name: "starved-leader-and-followers-without-etcd", run: runStarvedLeaderAndFollowersWithoutEtcd},
	{name: "busy-leader-and-crashed-follower", run: runBusyLeaderAndCrashedFollower},
	{name: "short-starvation", run: runShortStarvation},
	{name: "all-replicas-slow", run: runAllReplicasSlow},
	{name: "starvation-follows-leader", run: runStarvationFollowsLeader},
	{name: "slow-leader-with-one-link", run: runSlowLeaderWithOneLink},
	{name: "slow-disks-with-one-link", run: runSlowDisksWithOneLink},
	{name: "slow-disks-elect-leader", run: runSlowDisksElectLeader},
	{name: "unmeasured-slow-disks", run: runUnmeasuredSlowDisks},
	{name: "stalled-leader-with-link-to-follower-without-etcd", run: runStalledLeaderWithLinkToFollowerWithoutEtcd},
	{name: "etcd-pauses-for-all", run: runEtcdPausesForAll},
	{name: "restore-waits-for-slow-sync", run: runRestoreWaitsForSlowSync},
	{name: "slow-periodic-read", run: runSlowPeriodicRead},
	{name: "zone-returns", run: runZoneReturns},
	{name: "follower-fails-before-confirmation", run: runFollowerFailsBeforeConfirmation},
}

func (n *node) starve() {
	n.starvedUntil = n.now + time.Second + n.getFaultDuration()
	n.log("%s is starved until %s", names[n.replica], n.starvedUntil)
}

func (n *node) slowDownDisk() {
	n.serialSyncDuration = n.getFaultDuration()
	n.log("each sync of %s takes %s", names[n.replica], n.serialSyncDuration)
	n.schedule(2*n.getFaultDuration(), func() { n.serialSyncDuration = 0 })
}

// scheduleSerialSync returns the time until the end of the next sync that starts.
func (n *node) scheduleSerialSync() time.Duration {
	if n.syncStartsAt < n.now {
		n.syncStartsAt = max(n.now, n.syncEndsAt)
		n.syncEndsAt = n.syncStartsAt + n.serialSyncDuration
	}
	return n.syncEndsAt - n.now
}

func (s *script) setSyncSeconds(seconds ...float64) {
	for replica, n := range s.nodes {
		n.serialSyncDuration = time.Duration(seconds[replica] * float64(time.Second))
	}
}

// checkHandover fails unless one epoch change makes another replica than slow accept writes within timeout.
func (s *script) checkHandover(slow *node, timeout time.Duration) {
	s.checkEpochCount(1, func() { s.runInsertsFor(timeout) })
	if !slices.ContainsFunc(s.nodes[:], func(n *node) bool { return n != slow && n.acceptsWrites() }) {
		s.fail("after %s, %s still leads or no replica does", timeout, names[slow.replica])
	}
}

// saveAtAnyLeader fails unless a replica accepts writes within timeout, and then saves an insert in the same epoch.
func (s *script) saveAtAnyLeader(timeout time.Duration) {
	for deadline := s.now + timeout; !slices.ContainsFunc(s.nodes[:], (*node).acceptsWrites); s.runFor(tickInterval) {
		if s.now > deadline {
			s.fail("no replica accepts writes after %s", timeout)
		}
	}
	s.clients.leader = slices.IndexFunc(s.nodes[:], (*node).acceptsWrites)
	s.checkEpochCount(0, func() { s.saveNew("3") })
}

// r1 is the preferred leader, so it leads again once it has had CPU time for long enough.
func runStarvedLeader(s *script, r1, _, _ *node) {
	r1.starvedUntil = s.now + 2*time.Minute
	s.checkHandover(r1, 3*time.Second)
	s.checkEpochCount(0, func() { s.runInsertsFor(r1.starvedUntil - s.now) })
	s.runInsertsUntilLeader(r1)
}

// The election needs the promise of r1.
func runStarvedLeaderAndCrashedFollower(s *script, r1, _, r3 *node) {
	r3.crash()
	r1.starvedUntil = s.now + time.Hour
	s.checkHandover(r1, 5*time.Second)
	r3.start()
}

// A mild delay causes a handover only once the third replica is back.
func runBusyLeaderAndCrashedFollower(s *script, r1, _, r3 *node) {
	r3.crash()
	s.runInsertsFor(time.Second)
	r1.reportedDelay = 100 * time.Millisecond
	s.checkEpochCount(0, func() { s.runInsertsFor(20 * time.Second) })
	r3.start()
	s.checkHandover(r1, 20*time.Second)
}

func runStarvedLeaderAndFollowersWithoutEtcd(s *script, r1, r2, r3 *node) {
	r1.starvedUntil, s.registry.downUntil[r2.replica], s.registry.downUntil[r3.replica] = s.now+time.Hour, s.now+time.Hour, s.now+time.Hour
	for range 20 {
		if s.runInsertsFor(time.Second); !r1.acceptsWrites() {
			s.fail("r1 has ended its epoch, although no other replica can lead")
		}
	}
	s.registry.downUntil[r3.replica] = 0
	s.waitForLeader(r3)
}

func runShortStarvation(s *script, r1, _, _ *node) {
	s.checkEpochCount(0, func() {
		for round := range 40 {
			r1.starvedUntil = s.now + 600*time.Millisecond
			s.runInsertsFor(1500*time.Millisecond + time.Duration(round/20)*starvedPeriod/20) // The later rounds start in every phase of starvedPeriod.
		}
	})
}

func runAllReplicasSlow(s *script, _, _, _ *node) {
	s.setSyncSeconds(1, 0.1, 0)
	for _, n := range s.nodes {
		n.starvedUntil = s.now + time.Hour
	}
	s.checkEpochCount(0, func() { s.runInsertsFor(time.Minute) })
}

// No handover helps, so each replica makes at most one in impairmentLifetime.
func runStarvationFollowsLeader(s *script, _, _, _ *node) {
	s.checkEpochCount(2*replicaCount, func() {
		for range 110 {
			for _, n := range s.nodes {
				if n.machine.GetStatus().IsLeader {
					n.starvedUntil = s.now + 600*time.Millisecond
				}
			}
			s.runInsertsFor(500 * time.Millisecond)
		}
	})
}

// HANG-39. r1 is the preferred leader, and must not take the group back.
func runSlowLeaderWithOneLink(s *script, r1, r2, _ *node) {
	s.setLink(r1, r2, true)
	s.setSyncSeconds(4, 0, 0)
	s.checkHandover(r1, 3*time.Second)
	s.checkEpochCount(0, func() { s.runInsertsFor(2 * time.Minute) })
}

// The leader cannot know the disk behind its cut link. Whether it hands over or not, the group must save inserts.
func runSlowDisksWithOneLink(s *script, r1, r2, r3 *node) {
	for _, seconds := range [][]float64{{8, 8, 8}, {8, 7, 6}, {8, 0, 8}, {8, 4, 4}, {6, 4.5, 4.5}, {8, 8, 0}} {
		s.setLink(r1, r2, true)
		s.setSyncSeconds(seconds...)
		s.checkEpochCount(2, func() { s.runInsertsFor(2 * time.Minute) })
		s.saveAtAnyLeader(0)
		s.connectAll()
		s.setSyncSeconds(0, 0, 0)
		s.runInsertsUntilLeader(r1)
		s.waitForSync(r1, r2, r3)
	}
}

// HANG-42. The disks become slow at the crash, so the first campaigns have no measurement of them.
func runSlowDisksElectLeader(s *script, r1, r2, r3 *node) {
	for _, seconds := range []float64{4.5, 8} {
		s.setSyncSeconds(0, seconds, seconds)
		r1.crash()
		s.saveAtAnyLeader(time.Duration(14*seconds) * time.Second)
		s.checkEpochCount(0, func() { s.runInsertsFor(time.Minute) })
		s.setSyncSeconds(0, 0, 0)
		r1.start()
		s.runInsertsUntilLeader(r1)
		s.waitForSync(r1, r2, r3)
	}
}

// The return of r3 coincides with an election of etcd. The leader renews its stamp, and needs no new epoch.
func runZoneReturns(s *script, r1, r2, r3 *node) {
	r3.crash()
	s.saveNew("3")
	s.checkEpochCount(0, func() {
		s.etcd.raftTerm++
		r3.start()
		s.waitForSync(r1, r2, r3)
	})
}

// In a large cluster the confirmation of r3 can wait for seconds, but not once the quorum needs it.
func runFollowerFailsBeforeConfirmation(s *script, r1, r2, r3 *node) {
	r1.machine.SetClusterGroupCount(100_000)
	for range 4 { // The delay is random.
		r3.crash()
		s.saveNew("3")
		r3.start()
		s.runFor(300 * time.Millisecond)
		r2.crash()
		s.runFor(500 * time.Millisecond)
		if state := r3.machine.GetStatus().State; state != replication.Verified {
			s.fail("r3 is %s, expected it to be confirmed at once", state)
		}
		r2.start()
		s.waitForSync(r1, r2, r3)
		s.runFor(15 * time.Second)
	}
	r1.machine.SetClusterGroupCount(0)
}

// The leader lets its followers campaign after 2 s, but they find etcd as slow as it does.
func runEtcdPausesForAll(s *script, r1, _, _ *node) {
	s.checkEpochCount(0, func() {
		for range 5 {
			s.registry.downUntil = [replicaCount]time.Duration{s.now + 3700*time.Millisecond, s.now + 3400*time.Millisecond, s.now + 3400*time.Millisecond}
			s.runInsertsFor(10 * time.Second)
		}
	})
	s.waitForLeader(r1)
}

// The longer timeout of a second campaign suffices, before the disks have been measured.
func runUnmeasuredSlowDisks(s *script, r1, _, _ *node) {
	s.setSyncSeconds(0, 1.5, 1.5)
	r1.crash()
	s.saveAtAnyLeader(13 * time.Second)
}

// Only r3 can lead, and r1 has no report of it.
func runStalledLeaderWithLinkToFollowerWithoutEtcd(s *script, r1, r2, r3 *node) {
	s.registry.downUntil[r2.replica] = s.now + time.Hour
	runStalledLeaderWithOneLink(s, r1, r2, r3)
}

// An insert does not wait for the periodic read of all keys, and the next one still finds a restored snapshot.
func runSlowPeriodicRead(s *script, _, _, _ *node) {
	reads := s.holdMatching(func(next step) bool { return next.kind == transactionStep && next.transaction.ReadAll })
	s.waitForStep(reads)
	start := s.now
	s.checkEpochCount(0, func() { s.saveNew("3") })
	if s.now-start >= registryTimeout {
		s.fail("the insert took %s, so it has waited for the read", s.now-start)
	}
	reads.release()
	s.runFor(time.Second)
	s.restoreEtcd(s.backUpEtcd(), false)
	s.waitFor("the registry is published again", func() bool { return s.readImage().IsUntouched })
}

// HANG-932: with these seeds, the promise of the second campaign of r2 waits for the sync that a campaign of r3 has started.
func TestSecondCampaignSucceedsAfterRunningSync(t *testing.T) {
	current := scenario{run: runUnmeasuredSlowDisks}
	for _, seed := range []uint64{990002, 6300001} {
		if failure := catchViolation(func() { current.runIn(newWorld(seed, current.getProfile())) }); failure != "" {
			t.Errorf("violation with seed %d: %s", seed, failure)
		}
	}
}

// TEST-930: a restore waits for the journal of a reachable follower, and completes without a second command when the sync ends.
func runRestoreWaitsForSlowSync(s *script, r1, _, r3 *node) {
	s.setSyncSeconds(0, 0, 10)
	s.saveNew("3")
	s.runFor(deliveryTime)
	s.setSyncSeconds(0, 0, 0)
	r1.commandRestore(replication.RestoreCommand{})
	s.runFor(idleTime)
	if progress, isLeader := r1.machine.GetRestoreProgress(); !isLeader || progress.IsRecorded {
		s.fail("during the sync of r3, isLeader is %t and IsRecorded %t, expected true and false", isLeader, progress.IsRecorded)
	}
	s.runFor(r3.syncEndsAt - s.now + time.Second)
	if progress, _ := r1.machine.GetRestoreProgress(); !progress.IsRecorded {
		s.fail("the restore is not complete 1 s after the sync of r3")
	}
}
