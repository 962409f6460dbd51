package simulation

import (
	"testing"
	"time"
)

// Each journal sync of the leader takes 8 s, and it reaches one follower. It is correct to hand over to that follower.
func TestExpectedFailureSlowLeaderWithOneLinkStays(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, _ *node) {
		s.isCut[r1.replica][r2.replica], s.isCut[r2.replica][r1.replica] = true, true
		s.checkEpochCount(0, func() {
			for range 10 {
				syncs := s.holdSteps(journalSyncStep, r1)
				s.runInsertsFor(8 * time.Second)
				if status := r1.machine.GetStatus(); !status.IsLeader || status.DiskError == "" {
					s.fail("IsLeader is %t and DiskError %q, expected the slow leader of the known issue", status.IsLeader, status.DiskError)
				}
				syncs.release()
				s.runFor(100 * time.Millisecond)
			}
		})
	})
}

// The two syncs of a campaign exceed its longest timeout. It is correct to elect r2 or r3.
func TestExpectedFailureSlowDisksElectNoLeader(t *testing.T) {
	runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
		r2.syncDelay, r3.syncDelay = 4500*time.Millisecond, 4500*time.Millisecond
		r1.crash()
		s.checkEpochCount(0, func() { s.runFor(4 * time.Minute) })
		r2.syncDelay, r3.syncDelay = 0, 0
		s.waitForAnyLeader(r2, r3)
	})
}
