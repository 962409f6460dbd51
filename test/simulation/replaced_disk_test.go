package simulation

import "testing"

// The schedule ends with an intact disk on r2, while the newest journal names its former disk. See journal/bugs/TEST-12.md.
func TestOperatorAssumesReplacedDiskLost(t *testing.T) {
	const seed = 970038707
	if failure := newSchedule(seed).run(); failure != "" {
		t.Errorf("violation with -first-seed %d: %s", seed, failure)
	}
}
