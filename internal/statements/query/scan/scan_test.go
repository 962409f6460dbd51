package scan

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func newStreamedRequest(t *testing.T, slots *scheduler.Scheduler, partCount, partRowCount int) Request {
	table, store := parttest.NewTable([]*column.Type{column.UInt32}, 1), parttest.NewStore(part.CacheOptions{})
	rows := &column.Block{RowCount: partRowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, partRowCount)...)}}
	var files []*part.File
	for range partCount {
		files = append(files, store.Build(t, parttest.NewIdentity(table, 1, partRowCount), rows))
	}
	return Request{
		Snapshot: &part.Snapshot{Table: table, Partitions: []*part.Partition{part.NewPartition("all", files)}},
		Columns:  []plan.SourceColumn{{Field: column.Field{Name: "c1", Type: column.UInt32}, ID: 1}},
		Output:   []string{"c1"}, Counters: &Counters{}, Task: slots.NewQuery(time.Now(), 0), IsStreamed: true,
	}
}

// measureStreamedScan returns the duration of a scan by four workers. In a synctest bubble only waits take time.
func measureStreamedScan(t *testing.T, slots *scheduler.Scheduler, partCount, partRowCount int) time.Duration {
	stream, err := NewStream(operator.NewEnvironment(t.Context(), 4, operator.NewMemory(nil, "", 0), expr.Options{}), newStreamedRequest(t, slots, partCount, partRowCount))
	require.NoError(t, err)
	var rowCount atomic.Int64
	start := time.Now()
	require.NoError(t, stream.Run(t.Context(), func() operator.Consumer {
		return func(block *column.Block) error {
			rowCount.Add(int64(block.RowCount))
			time.Sleep(time.Microsecond) // The other workers run until they block.
			return nil
		}
	}))
	if expected := int64(partCount * partRowCount); rowCount.Load() != expected {
		t.Errorf("%d rows, expected %d", rowCount.Load(), expected)
	}
	return time.Since(start)
}

// timeSlice is that of package scheduler.
const timeSlice = 4 * time.Millisecond

func countHeldSlots(slots *scheduler.Scheduler) int {
	return slots.GetLoad(scheduler.ShortQuery).RunningCount + slots.GetLoad(scheduler.LongQuery).RunningCount
}

// startEndlessScan runs a scan until the test ends, and then checks that no slot is held.
func startEndlessScan(t *testing.T, slots *scheduler.Scheduler) {
	var scans sync.WaitGroup
	scans.Go(func() {
		for worker := slots.NewQuery(time.Now(), 0).NewWorker(); worker.Acquire(t.Context()) == nil; {
			time.Sleep(timeSlice)
		}
	})
	t.Cleanup(func() {
		if scans.Wait(); countHeldSlots(slots) != 0 {
			t.Errorf("%d slots are held, expected 0", countHeldSlots(slots))
		}
	})
	time.Sleep(time.Second)
}

func TestIdleWorkerHoldsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration := measureStreamedScan(t, scheduler.New(1), 1, 4*part.MaximumGranuleRows); duration >= timeSlice {
			t.Errorf("the only scan waited for %v", duration)
		}
	})
}

func TestScanOfManyPartsQueuesOncePerTimeSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := scheduler.New(1)
		startEndlessScan(t, slots)
		if duration := measureStreamedScan(t, slots, 100, 100); duration > 5*timeSlice {
			t.Errorf("the scan of 100 parts waited for %v", duration)
		}
	})
}
