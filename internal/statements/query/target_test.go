package query

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSilenceAllowsForOtherTargets(t *testing.T) {
	for targetCount, expectedDelay := range map[int64]time.Duration{1: 400 * time.Millisecond, 333: 1064 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			d := &distribution{execution: &execution{Executor: &Executor{timing: defaultTiming}}, targetCount: targetCount}
			now := time.Now()
			a := &attempt{target: &target{distribution: d}, startTime: now, lastMessageTime: now, lastProgressTime: now}
			if time.Sleep(expectedDelay - time.Millisecond); a.isStalled() {
				t.Errorf("one of %d targets is stalled before %v", targetCount, expectedDelay)
			}
			if time.Sleep(time.Millisecond); !a.isStalled() {
				t.Errorf("one of %d targets is not stalled after %v", targetCount, expectedDelay)
			}
		})
	}
}
