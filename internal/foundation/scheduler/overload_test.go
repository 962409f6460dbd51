package scheduler

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestBurstOfQueriesIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := New(2)
		var queries sync.WaitGroup
		defer queries.Wait()
		for range 4 * overloadScanCount {
			require.NoError(t, slots.AdmitStatement())
			queries.Go(func() { runShortScan(t, slots) })
			synctest.Wait()
		}
	})
}

func runShortScan(t *testing.T, slots *Scheduler) {
	worker := slots.NewScan().NewWorker()
	defer worker.Release()
	if err := worker.Acquire(t.Context()); err != nil {
		t.Error(err)
	}
	time.Sleep(2 * time.Millisecond)
}

// Scans of 2 ms arrive at twice the rate that all slots can serve, beside a backfill and its merges.
func TestOverloadOfShortQueriesLeavesHalfOfSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, duration = 2, 3 * time.Second
		slots := New(slotCount)
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		var workers sync.WaitGroup
		for _, class := range []Class{Bulk, Bulk, Merge, Merge} {
			workers.Go(func() {
				for worker := slots.NewTask(class, time.Now()).NewWorker(); worker.Acquire(ctx) == nil; {
					time.Sleep(time.Millisecond)
				}
			})
		}
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond / 2) {
			if startTime := time.Now(); slots.AdmitStatement() == nil {
				workers.Go(func() {
					if runShortScan(t, slots); time.Since(startTime) > time.Second {
						t.Errorf("an admitted query took %v", time.Since(startTime))
					}
				})
			}
		}
		workers.Wait()
		ingestTime, queryTime := slots.GetLoad(Bulk).UsedTime+slots.GetLoad(Merge).UsedTime, slots.GetLoad(ShortQuery).UsedTime
		if share := float64(ingestTime) / float64(ingestTime+queryTime); share < 0.4 || share > 0.6 {
			t.Errorf("ingest has had %.2f of the slots, expected about half", share)
		}
		require.NoError(t, slots.AdmitStatement())
	})
}
