package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/statements/ingest"
	"lodestone.example/lodestone.git/internal/statements/view"
)

const (
	// A fetch asks for firstFetchBytes, and for up to maximumFetchBytes while the partition lags.
	firstFetchBytes   = 1 << 20
	maximumFetchBytes = 16 << 20
	// maximumBatchValueBytes is the size after decompression that a fetch aims at.
	maximumBatchValueBytes = 32 << 20
	// The delay after an error grows with the time for which the partition has failed.
	minimumRetryDelay = 50 * time.Millisecond
	maximumRetryDelay = 3 * time.Second
)

// pauseError is an error that needs an operator.
type pauseError struct {
	cause, action string
}

func (e *pauseError) Error() string { return e.cause }

// partitionReader reads one gap of a partition from one leader. After any error it ends, and its successor asks the shard again.
// It decodes one batch while the one before is being committed.
type partitionReader struct {
	*consumer
	progress  *viewProgress
	partition partitionMetadata
	// gap is the offsets that remain to be read.
	gap schema.StreamRange
	// stored is the end of a stored batch at or after the first start of gap, and start the recorded start of the partition.
	stored, start position
	// isSkipped says that gap began at the offset of SKIP STREAM, which accepts every earlier truncation.
	isSkipped bool
	// isPartialBatch says that the target has some partitions of the batch with exactly gap. Only that batch adds the others.
	isPartialBatch bool
	savedOffset    atomic.Uint64
	hasEnded       atomic.Bool
	cancel         context.CancelFunc

	transform *view.Transform
	// fetchBytes is the size of the next fetch, and expectedBytes what it is likely to return.
	fetchBytes, expectedBytes int
	// suspects has a message that could not be stored. A batch ends before it, and then halves it.
	suspects schema.OffsetRange
	// backlog is the lag after the last batch, if that is worth a turn on another node.
	backlog       uint64
	pendingCommit chan error // Nil if no commit is in progress.
}

func (r *partitionReader) run(ctx context.Context) {
	key := r.partition.partitionKey
	r.fetchBytes, r.expectedBytes = firstFetchBytes, firstFetchBytes
	if wasPaused := r.progress.beginPartition(key, r.gap, r.input.Table.IsStopped); r.isPartialBatch {
		r.fetchBytes, r.expectedBytes = maximumFetchBytes, maximumFetchBytes
	} else if wasPaused {
		r.suspects = schema.OffsetRange{From: r.gap.From, To: r.gap.From + 1}
	}
	if err := r.readGap(ctx); err != nil && ctx.Err() == nil && !errors.Is(err, errTurnFailed) {
		if r.waitForQuota(ctx, err) {
			return
		}
		failureDuration := r.progress.recordOutcome(key, err)
		wait.Sleep(ctx, min(minimumRetryDelay+failureDuration/2, maximumRetryDelay))
	}
}

// waitForQuota reports whether err is the answer to an exceeded quota, which is no failure. If so, it waits for the time that the broker has named.
func (r *partitionReader) waitForQuota(ctx context.Context, err error) bool {
	throttled, isThrottled := errors.AsType[*throttledError](err)
	if isThrottled {
		r.progress.recordThrottling(r.partition.partitionKey)
		wait.Sleep(ctx, throttled.delay)
	}
	return isThrottled
}

func (r *partitionReader) readGap(ctx context.Context) error {
	if r.input.Table.IsStopped {
		_ = r.checkPosition(ctx) // It records the anchor before an election. The reader after the start reports any error.
		_, _, err := r.readLogBounds(ctx)
		if err == nil {
			r.progress.recordOutcome(r.partition.partitionKey, nil)
			wait.Sleep(ctx, refreshInterval)
		}
		return err
	}
	if err := r.checkPosition(ctx); err != nil {
		return err
	}
	if err := r.compileView(ctx); err != nil {
		return err
	}
	defer r.transform.Release()
	for !r.gap.IsEmpty() {
		isCurrent, err := r.runTurn(ctx)
		if errors.Is(err, kerr.OffsetOutOfRange) {
			return r.explainMissingOffset(ctx, false)
		}
		if r.isPartialBatch && errcode.Is(err, stream.ConflictCode) {
			return r.newPartialBatchError()
		}
		if err != nil || isCurrent && !wait.Sleep(ctx, r.getFlushDelay()) {
			return err
		}
	}
	return nil
}

func (r *partitionReader) compileView(ctx context.Context) (err error) {
	r.transform, err = view.NewTransform(ctx, r.view, r.input.Table.Definition, r.input.Memory)
	return err
}

// readBatches runs one turn on this node, and waits for its commits. With stopsAtBacklog it ends once it has found a backlog.
func (r *partitionReader) readBatches(ctx context.Context, stopsAtBacklog bool) (isCurrent bool, err error) {
	for endTime := time.Now().Add(turnDuration); ; {
		isCurrent, err = r.readBatch(ctx)
		if isCurrent || err != nil || r.gap.IsEmpty() || time.Now().After(endTime) || stopsAtBacklog && r.backlog > 0 {
			return isCurrent, cmp.Or(r.waitForCommit(), err)
		}
	}
}

// getFlushDelay makes the current partitions of a node fetch together, so that their inserts are combined. Nodes differ in phase.
func (r *partitionReader) getFlushDelay() time.Duration {
	interval := r.settings.FlushInterval
	return interval - time.Duration((uint64(time.Now().UnixNano())+xxh3.HashString(r.service.config.Node.Name)>>1)%uint64(interval))
}

func (r *partitionReader) selectOffsets() schema.OffsetRange {
	offsets := r.gap.OffsetRange
	if offsets.From < r.suspects.From {
		offsets.To = r.suspects.From
	} else if offsets.From < r.suspects.To {
		offsets.To = offsets.From + (r.suspects.To-offsets.From+1)/2
	}
	return offsets.Intersect(r.gap.OffsetRange)
}

// readBatch fetches messages and starts their commit. It reports whether they reach the end of the partition.
func (r *partitionReader) readBatch(ctx context.Context) (isCurrent bool, err error) {
	admission, err := r.input.Ingest.Admit(ctx, ingest.AdmissionRequest{SizeBytes: int64(r.expectedBytes)})
	if err != nil {
		return false, err
	}
	messageLimit := r.settings.MaxMessageCount
	if r.isPartialBatch {
		messageLimit = math.MaxInt
	}
	fetched, err := r.brokers.fetchRange(ctx, r.partition, r.selectOffsets(), r.fetchBytes, messageLimit)
	if err != nil || fetched.IsEmpty() {
		admission.Release()
		if r.waitForQuota(ctx, err) {
			return false, ctx.Err()
		}
		if err == nil {
			r.expectedBytes, r.backlog = 1, 0
			if err = r.waitForCommit(); err == nil {
				r.progress.recordBatch(r.partition.partitionKey, fetched, batchCounts{})
			}
		}
		return true, err
	}
	r.progress.recordEndOffset(r.partition.partitionKey, fetched.endOffset)
	insert, counts, err := r.buildInsert(ctx, fetched, admission)
	if bad, isBad := errors.AsType[*badMessageError](err); isBad {
		return false, r.isolateBadMessage(bad)
	}
	if damaged, isDamaged := errors.AsType[*damagedBatchError](err); isDamaged {
		return false, r.isolateDamagedBatch(damaged)
	}
	if err != nil {
		return false, err
	}
	if err := r.waitForCommit(); err != nil {
		insert.Abort()
		return false, err
	}
	r.advance(fetched, counts)
	fetched.batches, r.pendingCommit = nil, make(chan error, 1)
	go func(result chan<- error) {
		saved, err := insert.Commit(ctx)
		if err == nil {
			counts.rowCount, counts.commitCount = saved.RowCount, 1
			r.savedOffset.Store(fetched.To)
			r.progress.recordBatch(r.partition.partitionKey, fetched, counts)
		}
		result <- err
	}(r.pendingCommit)
	return fetched.To >= fetched.endOffset, nil
}

// advance sizes the next fetch by the part of this one that was used.
func (r *partitionReader) advance(fetched *fetchedRange, counts batchCounts) {
	r.gap.From = fetched.To
	if r.backlog = fetched.endOffset - min(fetched.To, fetched.endOffset); r.backlog < backlogBatchCount*(fetched.To-fetched.From) || r.gap.From < r.suspects.To {
		r.backlog = 0
	}
	growth := min(4, float64(r.settings.MaxMessageCount)/float64(max(counts.messageCount, 1)), maximumBatchValueBytes/float64(max(counts.sizeBytes, 1)))
	r.fetchBytes = min(max(int(growth*float64(fetched.wireBytes)), firstFetchBytes), maximumFetchBytes)
	if r.expectedBytes = max(fetched.wireBytes, counts.sizeBytes/4); fetched.To < fetched.endOffset {
		r.expectedBytes = max(r.expectedBytes, r.fetchBytes)
	}
}

func (r *partitionReader) waitForCommit() error {
	if r.pendingCommit == nil {
		return nil
	}
	err := <-r.pendingCommit
	r.pendingCommit = nil
	return err
}

// isolateBadMessage shortens the next batch, so that the messages before the bad one are stored. It pauses once that is the first.
func (r *partitionReader) isolateBadMessage(bad *badMessageError) error {
	if r.suspects, r.backlog = bad.suspects, 0; r.suspects.To > r.gap.From+1 {
		return nil
	}
	alternative := "Change the view or the target so that it is accepted"
	if bad.isUnparsable {
		alternative = "Create the Kafka table again with other columns, or with kafka_handle_error_mode = 'stream' to keep bad messages"
	}
	return &pauseError{
		cause:  fmt.Sprintf("the message at offset %d is bad: %v", r.gap.From, bad.cause),
		action: fmt.Sprintf("%s. To give it up, run %s.", alternative, r.formatSkip(bad.suspects.To)),
	}
}

// isolateDamagedBatch is isolateBadMessage for a batch of a producer.
func (r *partitionReader) isolateDamagedBatch(damaged *damagedBatchError) error {
	if damaged.offset > r.gap.From {
		r.suspects, r.backlog = schema.OffsetRange{From: damaged.offset, To: damaged.endOffset}, 0
		return nil
	}
	return &pauseError{cause: damaged.Error(), action: fmt.Sprintf("To give it up, run %s.", r.formatSkip(min(damaged.endOffset, r.gap.To)))}
}

func (r *partitionReader) newPartialBatchError() error {
	return &pauseError{
		cause: fmt.Sprintf("a recovery has found only some partitions of the batch that ends before offset %d, and its messages now give other rows, "+
			"as after a change of the view or with now()", r.gap.To),
		action: fmt.Sprintf("Insert its absent rows, or give them up. Then run %s.", r.formatSkip(r.gap.To)),
	}
}

func (r *partitionReader) formatSkip(offset uint64) string {
	if r.isPartialBatch { // It can be given up only as a whole.
		offset = r.gap.To
	}
	command := sql.AlterCommand{Kind: sql.SkipStream, Stream: r.gap.Name, Target: offset}
	return fmt.Sprintf("`ALTER TABLE %s %s`", r.input.Catalog.GetState().GetDisplayName(r.target.Definition), command.FormatStreamCommand())
}

func (r *partitionReader) readLogBounds(ctx context.Context) (start, end uint64, err error) {
	partitions := []partitionMetadata{r.partition}
	starts, startError := r.brokers.listOffsets(ctx, partitions, earliestOffset)
	ends, endError := r.brokers.listOffsets(ctx, partitions, latestOffset)
	if err := errors.Join(startError, endError); err != nil {
		return 0, 0, err
	}
	r.progress.recordEndOffset(r.partition.partitionKey, uint64(ends[0]))
	return uint64(starts[0]), uint64(ends[0]), nil
}
