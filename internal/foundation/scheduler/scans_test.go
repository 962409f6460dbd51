package scheduler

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
func runTasks(ctx context.Context, slots *Scheduler, taskCount int) error {
	worker := slots.NewScan().NewWorker()
	defer worker.Release()
	for range taskCount {
		if err := worker.Acquire(ctx); err != nil {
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
		slots := New(1)
		var finishedCount atomic.Int32
		var scans sync.WaitGroup
		for range scanCount {
			scans.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), 3*scanStartTimeout)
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
		slots := New(1)
		const longScanCount = 2 * maxAdmittedScans
		require.NoError(t, slots.NewScan().NewWorker().Acquire(t.Context())) // It never releases its slot.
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
		if scans.Wait(); len(slots.running) != 1 {
			t.Errorf("%d workers hold a slot, expected only the blocked one", len(slots.running))
		}
	})
}

func TestAbandonedWorkersAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := New(1)
		ctx, cancel := context.WithCancel(t.Context())
		var finishLast func()
		for range maxAbandonedWorkers {
			var err error
			finishLast, err = slots.RegisterWorker(ctx)
			require.NoError(t, err)
		}
		cancel()
		synctest.Wait()
		if _, err := slots.RegisterWorker(t.Context()); !errcode.Is(err, errcode.TooManySimultaneousQueries) {
			t.Errorf("error %v, expected a refusal", err)
		}
		finishLast()
		finish, err := slots.RegisterWorker(t.Context())
		require.NoError(t, err)
		finish()
	})
}

func TestLookupNeedsNoAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount = 2 * maxAdmittedScans
		slots := New(1)
		var scans sync.WaitGroup
		t.Cleanup(scans.Wait)
		for range scanCount {
			scans.Go(func() {
				if err := runTasks(t.Context(), slots, 1e6); !errors.Is(err, context.Canceled) {
					t.Errorf("a long scan ended with error %v, expected %v", err, context.Canceled)
				}
			})
		}
		time.Sleep(time.Second)
		start := time.Now()
		if err := runTasks(t.Context(), slots, 1); err != nil || time.Since(start) > scanCount*taskDuration {
			t.Errorf("the lookup ended after %v with error %v", time.Since(start), err)
		}
	})
}
