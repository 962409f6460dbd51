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

// runQuery waits for its start and for the confirmation of its snapshot, and then holds a slot for slotTime.
func runQuery(ctx context.Context, s *Scheduler, arrivalTime time.Time, priority float64, slotTime, overhead time.Duration) error {
	task := s.NewQuery(arrivalTime, priority)
	defer task.Finish()
	if err := task.WaitForStart(ctx, func() {}); err != nil {
		return err
	}
	task.AddOverhead(overhead)
	time.Sleep(3 * time.Millisecond)
	worker := task.NewWorker()
	defer worker.Release()
	for ; slotTime > 0; slotTime -= timeSlice {
		if err := worker.Acquire(ctx); err != nil {
			return err
		}
		time.Sleep(min(slotTime, timeSlice))
	}
	return nil
}

// startLongQueries runs queryCount queries until the test ends.
func startLongQueries(t *testing.T, s *Scheduler, queryCount int, interval time.Duration) {
	var queries sync.WaitGroup
	t.Cleanup(queries.Wait)
	for range queryCount {
		queries.Go(func() {
			if err := runQuery(t.Context(), s, time.Now(), 0, time.Hour, 0); !errors.Is(err, context.Canceled) {
				t.Errorf("a long query ended with error %v, expected %v", err, context.Canceled)
			}
		})
		time.Sleep(interval)
	}
}

func TestLookupPassesLongAndBlockedQueries(t *testing.T) {
	for queryCount, interval := range map[int]time.Duration{minActiveQueries / 2: 100 * time.Millisecond, (longQueryFactor + 1) * minActiveQueries: 10 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			for range 2 * minActiveQueries { // These never release their slots.
				task := s.NewQuery(time.Now(), 0)
				require.NoError(t, task.WaitForStart(t.Context(), func() {}))
				require.NoError(t, task.NewWorker().Acquire(t.Context()))
			}
			time.Sleep(time.Second)
			startLongQueries(t, s, queryCount, interval)
			startTime := time.Now()
			if err := runQuery(t.Context(), s, startTime, 0, 5*time.Millisecond, 0); err != nil || time.Since(startTime) > 50*time.Millisecond {
				t.Errorf("the lookup beside %d long queries ended after %v with error %v", queryCount, time.Since(startTime), err)
			}
		})
	}
}

// Each long query has used longQueryTime before the next arrives. Their cancellation must return every slot.
func TestShortScanPassesLongAndBlockedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const longQueryCount = 8
		s := New(1)
		blocked := s.NewQuery(time.Now(), 0)
		require.NoError(t, blocked.WaitForStart(t.Context(), func() {}))
		require.NoError(t, blocked.NewWorker().Acquire(t.Context())) // It never releases its slot.
		ctx, cancel := context.WithCancel(t.Context())
		var queries sync.WaitGroup
		for range longQueryCount {
			queries.Go(func() {
				if err := runQuery(ctx, s, time.Now(), 0, time.Hour, 0); !errors.Is(err, context.Canceled) {
					t.Errorf("a long query ended with error %v, expected %v", err, context.Canceled)
				}
			})
			time.Sleep(time.Minute)
		}
		startTime := time.Now()
		if err := runQuery(ctx, s, startTime, 0, 10*time.Millisecond, 0); err != nil || time.Since(startTime) > 50*time.Millisecond {
			t.Errorf("the short query ended after %v with error %v", time.Since(startTime), err)
		}
		cancel()
		queries.Wait()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.running) != 1 || len(s.queries.started) != 1 {
			t.Errorf("%d workers hold a slot and %d queries are unfinished, expected only the blocked one", len(s.running), len(s.queries.started))
		}
	})
}

// HANG-710. The long queries arrive together, and none has reached longQueryTime.
func TestBurstOfLongQueriesDelaysNoLookup(t *testing.T) {
	for _, queryCount := range []int{minActiveQueries, 2 * minActiveQueries, longQueryFactor*minActiveQueries - 1} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			startLongQueries(t, s, queryCount, 0)
			time.Sleep(5 * time.Second)
			for range 50 {
				startTime := time.Now()
				err := runQuery(t.Context(), s, startTime, 0, 5*time.Millisecond, 0)
				if duration, threshold := time.Since(startTime), s.GetThreshold(); err != nil || duration > 50*time.Millisecond || threshold > 0 {
					t.Fatalf("the lookup beside %d long queries ended after %v with error %v and threshold %v", queryCount, duration, err, threshold)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestQueriesStartByArrivalOrTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		s.budget.refill(time.Now())
		s.budget.debt = burstTimePerSlot + time.Duration(idleQueryShare*float64(startTimeout+time.Second))
		if err := runQuery(t.Context(), s, time.Now(), 0, 0, 0); !errors.Is(err, ErrOverloaded) {
			t.Fatalf("error %v, expected %v", err, ErrOverloaded)
		}
		s.budget.meanCost = time.Second // So the starts are apart.
		var queries sync.WaitGroup
		order := make(chan int, 3)
		for _, age := range []int{2, 3, 1} {
			queries.Go(func() {
				if s.NewQuery(time.Now().Add(-time.Duration(age)*time.Second), 0).WaitForStart(t.Context(), func() {}) == nil {
					order <- age
				}
			})
		}
		queries.Wait()
		if actual := []int{<-order, <-order, <-order}; !slices.Equal(actual, []int{3, 2, 1}) || len(s.queries.waiting) != 0 {
			t.Errorf("started the ages %v and left %d waiting, expected the oldest first and none", actual, len(s.queries.waiting))
		}
	})
}

func TestComputingWorkerKeepsItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		worker := s.NewQuery(time.Now(), 0).NewComputingWorker()
		require.NoError(t, worker.Acquire(t.Context()))
		time.Sleep(time.Second)
		if load := s.GetLoad(LongQuery); load.RunningCount != 1 {
			t.Errorf("load %+v, expected a running worker", load)
		}
		worker.Release()
	})
}

// Other processes saturate the cores, so concurrent queries must start slowly, although they hold a slot only briefly.
func TestLateTimerSlowsConcurrentQueries(t *testing.T) {
	for clientCount, expectedCount := range map[int]int64{1: 2500, 8: 210} {
		synctest.Test(t, func(t *testing.T) {
			s, endTime := New(2), time.Now().Add(10*time.Second)
			var startCount atomic.Int64
			var clients sync.WaitGroup
			clients.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(time.Millisecond) {
					s.mutex.Lock()
					s.budget.recordWakeupDelay(time.Second)
					s.mutex.Unlock()
				}
			})
			for range clientCount {
				clients.Go(func() {
					for time.Now().Before(endTime) && runQuery(t.Context(), s, time.Now(), 0, time.Millisecond, 0) == nil {
						startCount.Add(1)
					}
				})
			}
			if clients.Wait(); startCount.Load() < expectedCount*8/10 || startCount.Load() > expectedCount*12/10 {
				t.Errorf("%d queries of %d clients have started, expected about %d", startCount.Load(), clientCount, expectedCount)
			}
		})
	}
}

func TestReceivedPartsLowerShareOfQueries(t *testing.T) {
	for bytesPerSecond, expectedShare := range map[int64]float64{2e6: idleQueryShare, 40e6: backfillQueryShare} {
		synctest.Test(t, func(t *testing.T) {
			s := New(2)
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				s.ReportReceivedPart(bytesPerSecond / 10)
			}
			if math.Abs(s.budget.share-expectedShare) > 0.01 {
				t.Errorf("share %v at %d bytes a second, expected %v", s.budget.share, bytesPerSecond, expectedShare)
			}
		})
	}
}

// HANG-720. The threshold of another node keeps this one's queue short, so only the refusals show the overload.
func TestFewQueriesShareLimitedSlotsAfterRefusal(t *testing.T) {
	for hasRefused, expectedCount := range map[bool]int64{true: limitedQueriesPerSlot * 2, false: minActiveQueries} {
		synctest.Test(t, func(t *testing.T) {
			s := New(2)
			reportLoad := func(duration time.Duration) {
				for range duration / (100 * time.Millisecond) {
					if s.ReportReceivedPart(10 << 20); hasRefused {
						s.ReportRefusal(1)
					}
					time.Sleep(100 * time.Millisecond)
				}
			}
			startLongQueries(t, s, 2, 0) // They empty the second bucket, and then no longer count.
			reportLoad(30 * time.Second)
			startLongQueries(t, s, minActiveQueries, 0)
			reportLoad(5 * time.Second)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if startedCount := s.queries.startedCount - 2; startedCount != expectedCount {
				t.Errorf("hasRefused %v: %d queries have started, expected %d", hasRefused, startedCount, expectedCount)
			}
		})
	}
}
