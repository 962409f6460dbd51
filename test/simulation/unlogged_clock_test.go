package simulation

import (
	"testing"
	"time"
)

// The leader crashes 55 s after it has logged the clock. It is correct to store the equal insert, which follows the window by 25 s.
func TestExpectedFailureLeaderCrashLengthensWindow(t *testing.T) {
	for crashesLeader, expectedCopyCount := range map[bool]int{false: 2, true: 1} {
		runKnownIssue(t, func(s *script, r1, r2, r3 *node) {
			repeated := s.saveWithWindow(3600)
			if s.runFor(55 * time.Second); crashesLeader {
				r1.crash()
				s.waitForAnyLeader(r2, r3)
				r1.start()
			}
			s.runFor(time.Hour - 30*time.Second)
			s.checkRepeat(repeated, expectedCopyCount)
			s.runFor(time.Hour) // Convergence requires that the last window has ended.
		})
	}
}
