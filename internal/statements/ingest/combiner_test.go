package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// combinerFixture runs a combiner whose batches finish when the test says so.
type combinerFixture struct {
	combiner
	lane     lane
	started  chan []byte // The first byte of each block ID of a batch.
	finish   chan struct{}
	outcomes chan outcome
}

func newCombinerFixture(maxRunningCount int) *combinerFixture {
	f := &combinerFixture{started: make(chan []byte, 16), finish: make(chan struct{}), outcomes: make(chan outcome, 16)}
	f.lane.maxQueueDelay, f.lane.maxBatchBytes, f.lane.bytesPerRunningBatch = time.Second, maxLiveBatchBytes, liveBytesPerRunningBatch
	f.maxRunningCount, f.queues = maxRunningCount, map[queueKey]*queue{}
	f.saveBatch = func(batch []*commitRequest) {
		var ids []byte
		for _, request := range batch {
			ids = append(ids, request.BlockID[0])
		}
		f.started <- ids
		<-f.finish
	}
	return f
}

func (f *combinerFixture) submitInsert(ctx context.Context, id byte, sizeBytes int64) {
	go func() {
		f.outcomes <- f.submit(&commitRequest{ctx: ctx, Request: insertid.Request{Table: &schema.Table{}, Identity: insertid.Identity{BlockID: schema.BlockID{id}}}, sizeBytes: sizeBytes, lane: &f.lane})
	}()
	synctest.Wait()
}

func (f *combinerFixture) expectBatch(t *testing.T, expected ...byte) {
	t.Helper()
	synctest.Wait()
	var actual []byte
	if len(f.started) > 0 {
		actual = <-f.started
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("started batch %v, expected %v", actual, expected)
	}
}

func TestBypassedRequestIsUnknownOnceItsRowsAreSelected(t *testing.T) {
	for isSelected, expected := range map[bool]string{false: "refused", true: "unknown"} {
		synctest.Test(t, func(t *testing.T) {
			f := newCombinerFixture(1)
			defer close(f.finish)
			ctx, cancel := context.WithCancelCause(t.Context())
			request := &commitRequest{ctx: ctx, Request: insertid.Request{Table: &schema.Table{}}, lane: &f.lane, isSelected: isSelected}
			go func() { f.outcomes <- f.submit(request) }()
			f.expectBatch(t, 0)
			cancel(errBypassed)
			if actual := (<-f.outcomes).String(); actual != expected {
				t.Errorf("isSelected %v: outcome %s, expected %s", isSelected, actual, expected)
			}
		})
	}
}

func TestCombinerGroupsConcurrentInserts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCombinerFixture(4)
		f.submitInsert(t.Context(), 1, 100)
		f.expectBatch(t, 1)
		for _, id := range []byte{2, 3, 4} {
			f.submitInsert(t.Context(), id, 100)
		}
		f.expectBatch(t)
		f.finish <- struct{}{}
		f.expectBatch(t, 2, 3, 4)
		close(f.finish)
		synctest.Wait()
		if len(f.outcomes) != 4 || len(f.queues) != 0 {
			t.Errorf("%d outcomes and %d queues, expected 4 and 0", len(f.outcomes), len(f.queues))
		}
	})
}

func TestCombinerStartsMoreBatchesForSizeOrDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCombinerFixture(3)
		defer close(f.finish)
		f.submitInsert(t.Context(), 1, 100)
		f.expectBatch(t, 1)
		f.submitInsert(t.Context(), 2, liveBytesPerRunningBatch)
		f.expectBatch(t, 2)
		f.submitInsert(t.Context(), 3, 100)
		f.expectBatch(t)
		time.Sleep(f.lane.maxQueueDelay)
		f.expectBatch(t, 3)

		f.submitInsert(t.Context(), 4, maxLiveBatchBytes)
		if actual := <-f.outcomes; !errcode.Is(actual.err, errcode.TooManySimultaneousQueries) {
			t.Errorf("insert behind three stalled batches: %v, expected a refusal", actual.err)
		}
		f.expectBatch(t)
	})
}

func TestBatchOfBackfillWaitsForClientsOfLastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchTime = 100 * time.Millisecond
		f := newCombinerFixture(1)
		defer close(f.finish)
		f.lane.isBulk = true
		finishBatch := func() {
			time.Sleep(batchTime)
			f.finish <- struct{}{}
		}
		f.submitInsert(t.Context(), 1, 100)
		f.expectBatch(t, 1)
		f.submitInsert(t.Context(), 2, 100)
		finishBatch()
		f.expectBatch(t)
		f.submitInsert(t.Context(), 3, 100)
		f.expectBatch(t, 2, 3)

		f.submitInsert(t.Context(), 4, 100)
		finishBatch()
		f.expectBatch(t)
		time.Sleep(batchTime) // The clients do not return.
		f.expectBatch(t, 4)
	})
}

func TestLiveBatchWaitsOnlyAfterManySmallInserts(t *testing.T) {
	for _, c := range []struct {
		queuedIDs  []byte
		sizeBytes  int64
		shouldWait bool
	}{{[]byte{2, 3, 4, 5, 6}, 100, true}, {[]byte{2, 3, 4, 5}, 100, false}, {[]byte{2, 3, 4, 5, 6}, maxForwardedBytes + 1, false}} {
		synctest.Test(t, func(t *testing.T) {
			const batchTime = 10 * time.Millisecond
			f := newCombinerFixture(1)
			defer close(f.finish)
			f.submitInsert(t.Context(), 1, c.sizeBytes)
			f.expectBatch(t, 1)
			for _, id := range c.queuedIDs {
				f.submitInsert(t.Context(), id, c.sizeBytes)
			}
			time.Sleep(batchTime)
			if f.finish <- struct{}{}; c.shouldWait {
				f.expectBatch(t)
				time.Sleep(batchTime)
			}
			f.expectBatch(t, c.queuedIDs...)
		})
	}
}

func TestBackfillUsesIdleCoresOnlyIfItsBuildsLimitIt(t *testing.T) {
	const batchTime = 10 * time.Millisecond
	for _, test := range []struct {
		buildTime     time.Duration
		idleCoreCount int
		sizeBytes     int64
		expectedBatch []byte
	}{
		{batchTime / 2, minIdleCoreCount, minParallelBatchBytes, []byte{3}},
		{batchTime / 5, minIdleCoreCount, minParallelBatchBytes, nil},
		{batchTime / 2, minIdleCoreCount - 1, minParallelBatchBytes, nil},
		{batchTime / 2, minIdleCoreCount, minParallelBatchBytes - 1, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newCombinerFixture(4)
			f.lane.isBulk, f.lane.bytesPerRunningBatch = true, f.lane.maxBatchBytes
			saveBatch := f.saveBatch
			f.saveBatch = func(batch []*commitRequest) { batch[0].buildTime = test.buildTime; saveBatch(batch) }
			f.countIdleCores = func() int { return test.idleCoreCount }
			f.submitInsert(t.Context(), 1, 100)
			f.expectBatch(t, 1)
			time.Sleep(batchTime)
			f.finish <- struct{}{}
			synctest.Wait()
			f.submitInsert(t.Context(), 2, 100)
			f.expectBatch(t, 2)
			f.submitInsert(t.Context(), 3, test.sizeBytes)
			f.expectBatch(t, test.expectedBatch...)
			close(f.finish)
			time.Sleep(2 * f.lane.maxQueueDelay)
		})
	}
}

func TestCombinerCancelsOnlyQueuedInserts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCombinerFixture(1)
		ctx, cancel := context.WithCancel(t.Context())
		f.submitInsert(ctx, 1, 100)
		f.expectBatch(t, 1)
		f.submitInsert(ctx, 2, 100)
		cancel()
		if actual := <-f.outcomes; !errors.Is(actual.err, context.Canceled) {
			t.Errorf("queued insert: %v, expected cancellation", actual.err)
		}
		close(f.finish)
		if actual := <-f.outcomes; actual.err != nil {
			t.Errorf("running insert: %v, expected the outcome of its batch", actual.err)
		}
		f.expectBatch(t)
	})
}

func TestBatchOfInsertsWithManyPartitionsFitsOneEntry(t *testing.T) {
	for _, c := range []struct{ insertCount, partitionCount int }{{450, 1000}, {1400, 365}, {3000, 1}} {
		partitions := make([]*partitionRows, c.partitionCount)
		insert, indexes := &manifest.Insert{}, make([]int, c.partitionCount)
		for index := range partitions {
			partitions[index], indexes[index] = &partitionRows{id: fmt.Sprintf("%064d", index)}, index
			insert.Parts = append(insert.Parts, manifest.NewPart{Partition: partitions[index].id, AttemptIDSum: 1 << 60})
		}
		q := &queue{}
		for range c.insertCount {
			q.requests = append(q.requests, &commitRequest{partitions: partitions})
		}
		insert.Blocks = slices.Repeat([]manifest.InsertedBlock{{Parts: indexes}}, len(q.takeBatch(maxLiveBatchBytes)))
		encoded, err := cbor.Marshal(insert)
		if err != nil || len(encoded) > 1<<20 || len(insert.Blocks) < c.insertCount/2 {
			t.Errorf("%+v: %d blocks in %d bytes (%v), expected at least half of them in at most 1 MiB", c, len(insert.Blocks), len(encoded), err)
		}
	}
}

// Their partitions together exceed the limit of an entry, but they share all of them.
func TestInsertsWithManyPartitionsWaitAndShareOneBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCombinerFixture(4)
		var partitions []*partitionRows
		for index := range maxPartitionCount {
			partitions = append(partitions, &partitionRows{id: fmt.Sprint(index)})
		}
		for id := range byte(7) {
			request := insertid.Request{Table: &schema.Table{}, Identity: insertid.Identity{BlockID: schema.BlockID{id}}}
			go f.submit(&commitRequest{ctx: t.Context(), Request: request, partitions: partitions, sizeBytes: 100, lane: &f.lane})
			synctest.Wait()
		}
		f.expectBatch(t, 0)
		time.Sleep(2 * f.lane.maxQueueDelay)
		f.expectBatch(t)
		close(f.finish)
		f.expectBatch(t, 1, 2, 3, 4, 5, 6)
	})
}
