package drill

import (
	"bytes"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/clients/workload"
)

// backlogBatch is one insert of the backlog.
type backlogBatch struct {
	workload.Batch
	encoding sync.Once
	body     []byte // Nil before encodeOnce, unless encodeBacklog has set it, and after the batch is saved.
}

func (b *backlogBatch) encodeOnce(writer *writer) {
	b.encoding.Do(func() {
		if b.body == nil {
			b.body = writer.encodeBody(b.Batch)
		}
	})
}

// listNextIndexes returns, for each index below count, the one that follows it in its share, or count.
func listNextIndexes(shares [][]int, count int) []int {
	nextIndexes := slices.Repeat([]int{count}, count)
	for _, share := range shares {
		for position := 1; position < len(share); position++ {
			nextIndexes[share[position-1]] = share[position]
		}
	}
	return nextIndexes
}

// planBacklog records the batches of the backlog in event time order, in the partition of the live rows unless they are late.
func (s *shardLoad) planBacklog() error {
	options := s.load.options
	startTime := s.load.startTime.Add(-backlogDuration)
	if partitionStart := options.getPartitionStart(s.load.startTime); startTime.Before(partitionStart) {
		startTime = partitionStart
	}
	s.backlog = make([]backlogBatch, countBatches(options.BacklogRows, options.BacklogBatchRows))
	duration := backlogDuration / time.Duration(max(len(s.backlog), 1))
	for index := range s.backlog {
		batch, err := s.writer.addBatch(insertion{
			rowCount:  min(options.BacklogBatchRows, options.BacklogRows-index*options.BacklogBatchRows),
			startTime: startTime.Add(time.Duration(index) * duration), duration: duration,
			allowsAnyShard: options.allowsAnyShard(), lateFraction: options.LateFraction,
		})
		if err != nil {
			return err
		}
		s.backlog[index].Batch = batch
	}
	return nil
}

func countBatches(rowCount, batchRows int) int { return (rowCount + batchRows - 1) / batchRows }

// encodeBacklog encodes the first batches of each shard before the load starts, as a real backlog already
// exists when the restore begins. It stops at Options.PreparedMiB, or at a fixed start time.
func (l *load) encodeBacklog(ctx context.Context) error {
	options := l.options
	if options.PreparedMiB == 0 {
		return nil
	}
	encoders := make([]*encoder, runtime.GOMAXPROCS(0))
	for index := range encoders {
		encoders[index] = newEncoder(options.Seed)
	}
	var sizeBytes, rowCount atomic.Int64
	err := runClosedLoop(ctx, len(encoders), len(l.shards)*len(l.shards[0].backlog), func(ctx context.Context, worker, index int) error {
		isLate := !options.StartTime.IsZero() && time.Now().After(options.StartTime)
		if !isLate && sizeBytes.Load()>>20 < int64(options.PreparedMiB) {
			batch := &l.shards[index%len(l.shards)].backlog[index/len(l.shards)]
			batch.body = bytes.Clone(encoders[worker].encode(batch.Batch))
			sizeBytes.Add(int64(len(batch.body)))
			rowCount.Add(int64(batch.RowCount))
		}
		return ctx.Err()
	})
	l.reporter.addEvent(EventStep, "encoded %.0f%% of the backlog in advance",
		100*divide(float64(rowCount.Load()), float64(options.BacklogRows*len(l.shards))))
	return err
}
