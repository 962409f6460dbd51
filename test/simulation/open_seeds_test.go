package simulation

import (
	"strings"
	"testing"
)

// A change of the protocol or the simulator can alter these schedules without fixing their faults.
func TestExpectedFailureOfSchedules(t *testing.T) {
	for seed, expectedViolation := range map[uint64]string{
		930045026: "no convergence: no insert succeeds",
		930139389: "which the part does not have",
		930166556: "adopts position 0/0",
	} {
		if actual := newSchedule(seed).run(); !strings.Contains(string(actual), expectedViolation) {
			t.Errorf("seed %d: violation %q, expected the %q of the known issue", seed, actual, expectedViolation)
		}
	}
}
