package query

import (
	"context"
	"errors"
	"io"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// This file has the holders and the reducers of an exchange.

// bucketMethod returns the blocks of one bucket, each after its blockHeader.
var bucketMethod = peer.NewStreamMethod[bucketRequest]("query.bucket").WithClass(peer.QueryClass)

type bucketRequest struct {
	LeaseID string
	Bucket  int
}

// minimumBucketReaders is how many holders a reducer reads at once, if it has fewer threads.
const minimumBucketReaders = 2

// retention answers the offer of a replica.
type retention struct {
	LeaseID string
	Layout  operator.BucketLayout
}

type holder struct{ NodeName, LeaseID string }

// exchangeInput is the source of a reducer.
type exchangeInput struct {
	Aggregate *plan.Aggregate
	Fields    []column.Field // Of the input of Aggregate.
	Layout    operator.BucketLayout
	Holders   []holder
	HostName  string // Of the coordinator, whose steps the reducer runs.

	skippedTargets []string // Only the coordinator has them.
}

// offerStates makes this node a holder of aggregation, and returns true, if its states are large enough.
func (r *fragmentRun) offerStates(ctx context.Context, aggregation *operator.Aggregation, offer func(operator.StateSize) (retention, error)) (bool, error) {
	if r.fragment.OfferBytes == 0 {
		return false, nil
	}
	size := aggregation.MeasureStates()
	if size.SizeBytes <= r.fragment.OfferBytes || !r.environment.Memory.HasDiskSpace() {
		return false, nil
	}
	accepted, err := offer(size)
	if err != nil {
		return false, err
	}
	return true, r.executor.retainStates(ctx, aggregation, accepted)
}

func (e *Executor) retainStates(ctx context.Context, aggregation *operator.Aggregation, request retention) error {
	buckets, err := aggregation.WriteBuckets(ctx, request.Layout, e.memory)
	if err != nil {
		return err
	}
	if !e.leases.storeBuckets(request.LeaseID, buckets) {
		buckets.Release()
		return errcode.New(errcode.NetworkError, "the lease of the query on node %s has ended", e.node.Name)
	}
	return nil
}

// runWithTimeout calls wait, and breaks the handler's stream if that has not returned after timeout.
func runWithTimeout(stream *peer.Stream, timeout time.Duration, wait func() error) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	defer stream.InterruptOnCancel(ctx)()
	return wait()
}

func (e *Executor) serveBucket(_ context.Context, request *bucketRequest, stream *peer.Stream) error {
	buckets := e.leases.findBuckets(request.LeaseID)
	if buckets == nil {
		return errcode.New(errcode.NetworkError, "the lease of the query has ended")
	}
	return buckets.VisitBlocks(request.Bucket, func(data []byte, rowCount int) error {
		return runWithTimeout(stream, e.timing.progressTimeout, func() error {
			if err := stream.Send(blockHeader{RowCount: rowCount, SizeBytes: len(data)}); err != nil {
				return err
			}
			if _, err := stream.Write(data); err != nil {
				return err
			}
			return stream.Flush()
		})
	})
}

// openBucket returns the groups of the fragment's bucket.
func (r *fragmentRun) openBucket() (operator.Stream, error) {
	input := r.fragment.Exchange
	r.environment.Options.HostName = input.HostName
	aggregation, err := r.environment.NewAggregation(input.Aggregate, input.Fields)
	if err != nil {
		return operator.Stream{}, err
	}
	if input.Layout.DividesSets {
		aggregation.KeepStatesAndSetSizes()
	}
	groups := aggregation.NewResultStream(func(ctx context.Context) error {
		readerCount := min(max(r.environment.ThreadCount, minimumBucketReaders), len(input.Holders))
		return operator.RunWorkers(ctx, readerCount, func(ctx context.Context, reader int) error {
			// The reducers begin at different holders.
			for index := reader; index < len(input.Holders); index += readerCount {
				if err := r.mergeBucket(ctx, input.Holders[(index+r.fragment.Bucket)%len(input.Holders)], aggregation); err != nil {
					return err
				}
			}
			return nil
		})
	})
	if input.Layout.DividesSets {
		return groups, nil
	}
	return groups.Select(column.MapSlice(r.fragment.Source.Columns, func(c plan.SourceColumn) string { return c.Name })), nil
}

// mergeBucket succeeds only if the holder has confirmed the end of the bucket.
func (r *fragmentRun) mergeBucket(ctx context.Context, source holder, aggregation *operator.Aggregation) error {
	describeLoss := func(err error) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		return errcode.New(errcode.Aborted, "cannot read the intermediate result on node %s; retry the query: %v", source.NodeName, err)
	}
	e := r.executor
	stream, err := bucketMethod.Open(ctx, e.config.PeerClient, source.NodeName, &bucketRequest{LeaseID: source.LeaseID, Bucket: r.fragment.Bucket})
	if err != nil {
		return describeLoss(err)
	}
	defer func() { _ = stream.Close() }()
	stream.SetIdleTimeout(e.timing.progressTimeout)
	for {
		var header blockHeader
		if err := stream.Receive(&header); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return describeLoss(err)
		}
		err := r.environment.Memory.RunReserved(2*header.SizeBytes, func() error {
			encoded, err := receiveBlock(stream, header, func() {})
			if err != nil {
				return describeLoss(err)
			}
			_, block, err := encoded.decode()
			if err != nil {
				return err
			}
			return aggregation.MergeStates(block)
		})
		if err != nil {
			return err
		}
	}
}
