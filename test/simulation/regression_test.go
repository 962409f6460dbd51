package simulation

import "testing"

// These schedules found faults. A change to the simulator's random choices makes them ordinary schedules.
func TestSchedulesThatFoundFaults(t *testing.T) {
	for fault, seeds := range map[string][]uint64{
		"a leader lacked the block IDs of an absent replica":           {303245, 404325, 952455},
		"a retry was a duplicate of a replay that skipped a drop":      {59256, 304204, 656905, 752195, 758275},
		"staged files were removed after a rebuild from no files":      {457359, 753289},
		"a duplicate of voided rows was acknowledged":                  {334817, 420167},
		"the block IDs of a replica that was assumed lost were absent": {464098, 555198, 831098, 831388},
	} {
		for _, seed := range seeds {
			if failure := newWorld(seed).run(); failure != "" {
				t.Errorf("seed %d, in which %s: %s", seed, fault, failure)
			}
		}
	}
}
