package scheduler

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The tests run on a simulated clock, and sleep in place of computing.
const stepTime = time.Millisecond

func runSteps(ctx context.Context, s *Scheduler, class Class, stepCount int) error {
	worker := s.NewTask(class, time.Now()).NewWorker()
	defer worker.Release()
	err := worker.Acquire(ctx)
	for step := 0; step < stepCount && err == nil; step++ {
		time.Sleep(stepTime)
		err = worker.Acquire(ctx)
	}
	return err
}

// startClients runs clientCount loops of tasks until the test ends.
func startClients(t *testing.T, s *Scheduler, class Class, clientCount, stepCount int) {
	var clients sync.WaitGroup
	t.Cleanup(clients.Wait)
	for range clientCount {
		clients.Go(func() {
			for runSteps(t.Context(), s, class, stepCount) == nil {
				continue
			}
		})
	}
}

func measureSteps(t *testing.T, s *Scheduler, class Class, stepCount int) time.Duration {
	startTime := time.Now()
	require.NoError(t, runSteps(t.Context(), s, class, stepCount))
	return time.Since(startTime)
}

func TestClassesShareSlotsByWeight(t *testing.T) {
	for _, partCount := range []int{0, 600} {
		synctest.Test(t, func(t *testing.T) {
			const slotCount, duration = 2, 10 * time.Second
			s := New(slotCount)
			defer s.ReportMergeBacklog(partCount)()
			expectedWeights := map[Class]time.Duration{
				Live: weights[Live], LongQuery: weights[LongQuery], Bulk: weights[Bulk], Background: weights[Background],
				Merge: weights[Merge] * time.Duration(1+partCount/partsPerWeightStep),
			}
			var totalWeight time.Duration
			for class, weight := range expectedWeights {
				startClients(t, s, class, 3, 100)
				totalWeight += weight
			}
			startClients(t, s, LongQuery, 200, 100)
			time.Sleep(duration)
			var totalTime time.Duration
			for class := range expectedWeights {
				totalTime += s.GetLoad(class).UsedTime
			}
			if totalTime < slotCount*duration*99/100 || totalTime > slotCount*duration*3/2 {
				t.Errorf("%d slots were held for %v within %v", slotCount, totalTime, duration)
			}
			for class, weight := range expectedWeights {
				actual, expected := float64(s.GetLoad(class).UsedTime)/float64(totalTime), float64(weight)/float64(totalWeight)
				if math.Abs(actual/expected-1) > 0.1 {
					t.Errorf("%d parts: class %v had a share of %.3f, expected %.3f", partCount, class, actual, expected)
				}
			}
		})
	}
}

func TestLiveInsertsAndShortQueriesOvertakeDashboards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		startClients(t, s, ShortQuery, 200, 200)
		startClients(t, s, Bulk, 32, 50)
		time.Sleep(10 * time.Second)
		for range 100 {
			time.Sleep(37300 * time.Microsecond)
			if actual := measureSteps(t, s, Live, 8); actual != 8*stepTime {
				t.Fatalf("a live insert of 8 steps took %v, expected no wait", actual)
			}
			if actual := measureSteps(t, s, ShortQuery, 2); actual > 500*time.Millisecond {
				t.Fatalf("a query of 2 steps took %v behind 20 s of queued queries", actual)
			}
		}
	})
}

func TestLongTaskNeitherStarvesNorBlocksItsClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		var isFinished atomic.Bool
		go func() { isFinished.Store(runSteps(t.Context(), s, Bulk, 20_000) == nil) }()
		time.Sleep(19 * time.Second)
		if actual := measureSteps(t, s, Bulk, 50); actual > 50*stepTime+timeSlice {
			t.Errorf("a task of 50 steps took %v beside a long one", actual)
		}
		startClients(t, s, Bulk, 10, 5)
		time.Sleep(20 * time.Second)
		if !isFinished.Load() {
			t.Error("the long task did not get its last second within 20 s")
		}
	})
}

func TestWaitersRunInDeadlineOrderUnlessCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, order := New(1), make(chan int, 4)
		holder := s.NewTask(Bulk, time.Now()).NewWorker()
		require.NoError(t, holder.Acquire(t.Context()))
		cancelled, cancel := context.WithCancel(t.Context())
		for seconds, ctx := range map[int]context.Context{0: cancelled, 1: t.Context(), 2: t.Context(), 3: t.Context()} {
			go func() {
				worker := s.NewTask(Bulk, time.Now().Add(time.Duration(seconds)*time.Second)).NewWorker()
				defer worker.Release()
				err := worker.Acquire(ctx)
				if err == nil {
					order <- seconds
				}
				if !errors.Is(err, ctx.Err()) {
					t.Errorf("task %d: %v, expected %v", seconds, err, ctx.Err())
				}
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		if count := s.GetLoad(Bulk).WaitingCount; count != 3 || len(order) > 0 {
			t.Errorf("%d tasks wait and %d have run, expected 3 and 0", count, len(order))
		}
		holder.Release()
		synctest.Wait()
		if actual := []int{<-order, <-order, <-order}; !slices.Equal(actual, []int{1, 2, 3}) || len(s.running) > 0 {
			t.Errorf("tasks ran in the order %v, and %d hold a slot", actual, len(s.running))
		}
	})
}

func TestBlockedWorkerLeavesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		holder := s.NewTask(Merge, time.Now()).NewWorker()
		require.NoError(t, holder.Acquire(t.Context()))
		defer holder.Release()
		holder.Release()
		if actual := measureSteps(t, s, Merge, 0); actual != 0 {
			t.Errorf("waited %v for a released slot, expected 0", actual)
		}
		require.NoError(t, holder.Acquire(t.Context()))
		if actual := measureSteps(t, s, Merge, 0); actual != blockedTimeout {
			t.Errorf("waited %v for a blocked task, expected %v", actual, blockedTimeout)
		}
	})
}

// Each worker takes a slot only to begin a read, and the data of all arrives at once.
func TestResumingWorkersDoNotAllRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 2
		s := New(slotCount)
		var workers sync.WaitGroup
		for range 20 {
			workers.Go(func() {
				worker := s.NewTask(Bulk, time.Now()).NewWorker()
				for range 2 {
					if err := worker.Acquire(t.Context()); err != nil {
						t.Error(err)
					}
					if runningCount := s.GetLoad(Bulk).RunningCount; runningCount > slotCount+1 {
						t.Errorf("%d workers run, expected at most %d", runningCount, slotCount+1)
					}
					time.Sleep(stepTime)
					worker.Release()
					time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
				}
			})
		}
		workers.Wait()
	})
}
