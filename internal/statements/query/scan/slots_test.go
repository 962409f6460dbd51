package scan

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const taskDuration = 10 * time.Millisecond

// runTasks uses a slot as a scan of taskCount tasks does.
func runTasks(ctx context.Context, slots *Slots, taskCount int) error {
	holder := slots.newHolder(&slotShare{})
	defer holder.releaseSlot()
	for range taskCount {
		if err := holder.acquireSlot(ctx); err != nil {
			return err
		}
		time.Sleep(taskDuration)
	}
	return nil
}

// Scans of 2 s arrive at four times the rate that the slot can serve.
func TestOverloadFinishesSomeScansAndRefusesOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount, taskCount = 200, 200
		slots := NewSlots(1)
		var finishedCount atomic.Int32
		var scans sync.WaitGroup
		for range scanCount {
			scans.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*startTimeout)
				defer cancel()
				if err := runTasks(ctx, slots, taskCount); err == nil {
					finishedCount.Add(1)
				} else if !errcode.Is(err, errcode.TooManySimultaneousQueries) {
					t.Errorf("error %v, expected a refusal before the timeout of the client", err)
				}
			})
			time.Sleep(taskCount * taskDuration / 4)
		}
		if scans.Wait(); finishedCount.Load() < scanCount/4 || finishedCount.Load() > scanCount/3 {
			t.Errorf("%d of %d scans finished, expected about a quarter", finishedCount.Load(), scanCount)
		}
	})
}

func TestShortScanPassesLongAndBlockedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := NewSlots(1)
		const longScanCount = 2 * maxShortScans
		require.NoError(t, slots.newHolder(&slotShare{}).acquireSlot(t.Context())) // It never releases its slot.
		ctx, cancel := context.WithCancel(t.Context())
		var scans sync.WaitGroup
		for range longScanCount {
			scans.Go(func() {
				if err := runTasks(ctx, slots, 1e6); !errors.Is(err, context.Canceled) {
					t.Errorf("a long scan ended with error %v, expected %v", err, context.Canceled)
				}
			})
			time.Sleep(time.Minute)
		}
		start := time.Now()
		if err := runTasks(ctx, slots, 1); err != nil || time.Since(start) > 2*longScanCount*taskDuration {
			t.Errorf("the short scan ended after %v with error %v", time.Since(start), err)
		}
		cancel()
		if scans.Wait(); slots.freeCount != 1 {
			t.Errorf("%d slots are free, expected 1", slots.freeCount)
		}
	})
}

func TestAbandonedWorkersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := NewSlots(1)
		ctx, cancel := context.WithCancel(t.Context())
		var finishLast func()
		for range maxAbandonedWorkers {
			var err error
			finishLast, err = slots.registerWorker(ctx)
			require.NoError(t, err)
		}
		cancel()
		synctest.Wait()
		if _, err := slots.registerWorker(t.Context()); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("error %v, expected a refusal", err)
		}
		finishLast()
		finish, err := slots.registerWorker(t.Context())
		require.NoError(t, err)
		finish()
	})
}
