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

// r3 keeps running, but reaches neither its peers nor etcd from before the image until after the revert. It is correct that
// the group waits for r1, which alone has the insert.
func TestExpectedFailureIsolatedReplicaAcceptsRevertOfEtcdMemory(t *testing.T) {
	current := scenario{run: func(s *script, r1, r2, r3 *node) {
		diskBackup, etcdBackup := r2.disk.copyAsOld(), s.backUpEtcd()
		s.isolate(r3)
		s.saveNew("3")
		r1.crash()
		s.restartWithDisk(r2, diskBackup)
		s.revertEtcdMemory(etcdBackup)
		s.connectAll()
		s.checkNoLeader()
	}}
	if failure := catchViolation(func() { current.runIn(newWorld(1, current.getProfile())) }); !strings.Contains(string(failure), "is final") {
		t.Errorf("violation %q, expected the fork of the known issue", failure)
	}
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
