package replica

import "testing"

func TestWakeSignalsEveryMergeLane(t *testing.T) {
	merges := newMergeScheduler(mergeWorkerBytes)
	merges.wake()
	for lane, wakeup := range merges.wakeups {
		if len(wakeup) != 1 {
			t.Errorf("lane %d has %d pending wakeups, expected 1", lane, len(wakeup))
		}
	}
}
