package simulation

import (
	"testing"
	"time"
)

func TestSnapshotWaitsForDirectorySync(t *testing.T) {
	current := scenario{adjustLimits: useFrequentCheckpoints, run: func(s *script, r1, r2, r3 *node) {
		getSnapshotIndex := func() uint64 { return r3.disk.journal.load().Snapshot.Index() }
		syncs := s.holdSteps(journalSyncStep, r3)
		s.runFor(time.Second)
		initialIndex := getSnapshotIndex()
		if s.runInsertsFor(10 * time.Second); getSnapshotIndex() != initialIndex {
			s.fail("the snapshot is at index %d before the sync has ended, expected %d", getSnapshotIndex(), initialIndex)
		}
		syncs.release()
		if s.runFor(time.Second); getSnapshotIndex() == initialIndex {
			s.fail("the snapshot is still at index %d after the sync", initialIndex)
		}
		r3.crash()
		r3.start()
		s.waitForSync(r1, r2, r3)
	}}
	if failure := catchViolation(func() { current.runIn(newWorld(1, profile{isScripted: true})) }); failure != "" {
		t.Error(failure)
	}
}
