package scan

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/part/parttest"
)

func newStreamedRequest(t *testing.T, slots *Slots, partCount, partRowCount int) Request {
	table, store := parttest.NewTable([]*column.Type{column.UInt32}, 1), parttest.NewStore(part.CacheOptions{})
	rows := &column.Block{RowCount: partRowCount, Vectors: []column.Vector{column.NewFixed(column.FillSequence(nil, partRowCount)...)}}
	var files []*part.File
	for range partCount {
		files = append(files, store.Build(t, parttest.NewIdentity(table, 1, partRowCount), rows))
	}
	return Request{
		Snapshot: &part.Snapshot{Table: table, Partitions: []*part.Partition{part.NewPartition("all", files)}},
		Columns:  []plan.SourceColumn{{Field: column.Field{Name: "c1", Type: column.UInt32}, ID: 1}},
		Output:   []string{"c1"}, Counters: &Counters{}, Slots: slots, IsStreamed: true,
	}
}

// measureStreamedScan returns the duration of a scan by four workers. In a synctest bubble only waits take time.
func measureStreamedScan(t *testing.T, slots *Slots, partCount, partRowCount int) time.Duration {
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

// startEndlessScans runs scanCount scans until the test ends, and then checks that the only slot is free.
func startEndlessScans(t *testing.T, slots *Slots, scanCount int) {
	var scans sync.WaitGroup
	for range scanCount {
		scans.Go(func() {
			if err := runTasks(t.Context(), slots, 1e6); !errors.Is(err, context.Canceled) {
				t.Errorf("a long scan ended with error %v, expected %v", err, context.Canceled)
			}
		})
	}
	t.Cleanup(func() {
		if scans.Wait(); slots.freeCount != 1 {
			t.Errorf("%d slots are free, expected 1", slots.freeCount)
		}
	})
	time.Sleep(time.Second)
}

func TestIdleWorkerHoldsNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if duration := measureStreamedScan(t, NewSlots(1), 1, 4*part.MaximumGranuleRows); duration >= timeSlice {
			t.Errorf("the only scan waited for %v", duration)
		}
	})
}

func TestScanOfManyPartsQueuesOncePerTimeSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := NewSlots(1)
		startEndlessScans(t, slots, 1)
		if duration := measureStreamedScan(t, slots, 100, 100); duration > 5*timeSlice {
			t.Errorf("the scan of 100 parts waited for %v", duration)
		}
	})
}

func TestLookupNeedsNoAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount = 2 * maxShortScans
		slots := NewSlots(1)
		startEndlessScans(t, slots, scanCount)
		start := time.Now()
		if err := runTasks(t.Context(), slots, 1); err != nil || time.Since(start) > scanCount*timeSlice {
			t.Errorf("the lookup ended after %v with error %v", time.Since(start), err)
		}
	})
}
