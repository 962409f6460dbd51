package simulation

import (
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

func runKnownIssue(t *testing.T, run func(s *script, r1, r2, r3 *node)) {
	t.Helper()
	current := scenario{adjustLimits: useFrequentCheckpoints, run: run}
	if failure := catchViolation(func() { current.runIn(newWorld(1, profile{isScripted: true})) }); failure != "" {
		t.Error(failure)
	}
}

// No replica has a file of an earlier epoch, so it is correct that the manifest has a bounded size.
func TestExpectedFailureManifestKeepsEveryEpoch(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		const epochCount = 100
		for range epochCount - 1 {
			previous := r1.machine.Manifest().Head.Position.Epoch
			s.forceCampaign(r1)
			s.waitFor("an epoch starts", func() bool { return r1.machine.Manifest().Head.Position.Epoch > previous })
			s.waitForLeader(r1)
			s.waitForSync(r1, r2, r3)
		}
		s.runFor(10 * time.Minute)
		if actual := len(r1.machine.Manifest().Epochs); actual < epochCount {
			s.fail("the manifest has %d epochs, expected all %d of the known issue", actual, epochCount)
		}
	})
}

// requireFork fails unless run, which is outside the fault model, makes the group adopt a history that lacks a committed entry.
func requireFork(t *testing.T, run func(s *script, r1, r2, r3 *node)) {
	t.Helper()
	current := scenario{run: run}
	if failure := catchViolation(func() { current.runIn(newWorld(1, current.getProfile())) }); !strings.Contains(string(failure), "is final") {
		t.Errorf("violation %q, expected the fork of the known issue", failure)
	}
}

// The image is so recent that r3 is not isolated, and has read no higher revision. It is correct that the group waits for r1.
func TestExpectedFailureRecentImageOfEtcdMemoryIsAccepted(t *testing.T) {
	requireFork(t, func(s *script, r1, r2, r3 *node) {
		diskBackup, etcdBackup := r2.disk.copyAsOld(), s.backUpEtcd()
		s.isolate(r3)
		s.saveNew("3")
		r1.crash()
		s.restartWithDisk(r2, diskBackup)
		s.revertEtcdMemory(etcdBackup)
		s.connectAll()
		s.checkNoLeader()
	})
}

// The old process of r2 keeps running, and it and r3 hear each other. It is correct that the group waits for r1.
func TestExpectedFailureConnectedPairMissesReplacement(t *testing.T) {
	requireFork(t, func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		s.waitForSync(r1, r2, r3)
		// The simulator runs one process of a node at a time, so the script gives the old ones their ticks.
		s.holdSteps(tickStep, r3)
		for _, n := range []*node{r2, r3} {
			peers, machine := n.peers, n.machine
			peers[r1.replica] = 0
			for delay := time.Duration(0); delay < scriptTimeout; delay += time.Second {
				s.schedule(delay, func() { machine.SetClock(n.readClock()); machine.Tick(peers) })
			}
		}
		resume := runReplacement(s, r2, r1, r3)
		s.wipeEtcd()
		resume()
		r2.scheduleTick(r2.process)
		s.checkNoLeader()
	})
}

// r3 reads the registry throughout, where a replacement that does not reach it leaves no key. It is correct that the group waits for r1.
func TestExpectedFailureUnregisteredReplacementIsMissed(t *testing.T) {
	requireFork(t, func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		s.waitForSync(r1, r2, r3)
		s.schedule(0, func() { s.registry.downUntil = [replicaCount]time.Duration{1: s.now + time.Hour} })
		resume := runReplacement(s, r2, r1, r3)
		s.registry.downUntil = [replicaCount]time.Duration{}
		s.wipeEtcd()
		resume()
		r2.scheduleTick(r2.process)
		s.checkNoLeader()
	})
}

// No second process has run, so it is correct that the two survivors resume without r1.
func TestExpectedFailurePauseAtStartOfOutageNeedsFlag(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		r1.crash()
		s.waitForAnyLeader(r2, r3)
		r2.pausedUntil = s.now + 2*isolationTime
		s.runFor(time.Second)
		s.registry.downUntil = [replicaCount]time.Duration{s.now + time.Hour, s.now + time.Hour, s.now + time.Hour}
		s.runFor(4 * isolationTime)
		s.wipeEtcd()
		s.registry.downUntil = [replicaCount]time.Duration{}
		s.checkNoLeader()
		s.assumeLost(r2, r3, r1)
		r1.start()
	})
}

// The registry and both journals end at the same entry. It is correct that the group waits for r1.
func TestExpectedFailureIsolatedPairAcceptsOldEtcdDirectories(t *testing.T) {
	requireFork(t, func(s *script, r1, r2, r3 *node) {
		s.saveNew("3")
		s.waitForSync(r1, r2, r3)
		backup := s.backUpEtcd()
		resume := runReplacement(s, r2, r1, r3)
		s.restoreEtcd(backup, true)
		resume()
		r2.scheduleTick(r2.process)
		s.checkNoLeader()
	})
}

// No client has seen the insert succeed, so it is correct that it stays absent. Its file equals that of a saved one that the fork has lost.
func TestExpectedFailureUnacknowledgedInsertAppearsAfterFork(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		unknown := s.createInsertInto("3")
		s.journalAtLeaderOnly(unknown)
		r3.crash()
		s.forkAt(r3, r2, r1)
		s.connectAll()
		r1.start()
		s.waitForSync(r3, r1, r2)
		s.checkCopies(unknown, "3", 1)
	})
}

// LOSS-208. Neither a journal nor a file has the record of the voided batch. It is correct that its offsets are named as lost.
func TestExpectedFailureOverlapHidesVoidedRowsWithoutRecord(t *testing.T) {
	current := scenario{destroysRows: true, run: func(s *script, r1, r2, r3 *node) {
		s.saveBatch(0, 3)
		s.waitForMerges(r1, r2, r3)
		voidFiles(s, r1, r2, r3)
		s.wipeRegistry("") // The leader publishes a checkpoint.
		s.saveNew("2")
		s.waitForMerges(r1, r2, r3)
		s.eraseJournals()
		s.setCommand(&replication.RestoreCommand{FromParts: true}, r1) // It adopts the intact registry.
		s.waitForAnyLeader(r1, r2, r3)
		s.checkLostOffsets(0, 3, schema.OffsetRange{})
	}}
	if failure := catchViolation(func() { current.runIn(newWorld(1, current.getProfile())) }); failure != "" {
		t.Error(failure)
	}
}

// OTHER-937. It is correct that the schedule converges. A change of the product can shift it, so that it passes without a fix.
func TestExpectedFailureReplicaKeepsUnusedFileAfterFork(t *testing.T) {
	const seed, expected = 8400601572, "r3 has other files than the expected parts"
	if failure := newGrowthSchedule(seed).run(); !strings.Contains(string(failure), expected) {
		t.Errorf("seed %d has the violation %q, expected %q", uint64(seed), failure, expected)
	}
}
