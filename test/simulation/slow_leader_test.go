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
