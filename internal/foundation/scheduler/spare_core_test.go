package scheduler_test

import (
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
)

func TestSpareCoreUsesOnlyAnIdleSlot(t *testing.T) {
	for slotCount, isExpected := range map[int]bool{1: false, 2: true} {
		s := scheduler.New(slotCount)
		owner := s.NewTask(scheduler.Bulk, time.Now()).NewWorker()
		require.NoError(t, owner.Acquire(t.Context()))
		core, stepEnded := owner.NewSpareCore(t.Context()), make(chan struct{})
		isStarted := core.TryStart(func() bool {
			close(stepEnded)
			return false
		})
		if isStarted != isExpected {
			t.Fatalf("%d slots: TryStart returned %t, expected %t", slotCount, isStarted, isExpected)
		}
		if isStarted {
			core.Wait(func() { <-stepEnded })
			if s.CountIdleSlots() == slotCount {
				t.Error("the owner has no slot after Wait")
			}
		}
		owner.Release()
	}
}
