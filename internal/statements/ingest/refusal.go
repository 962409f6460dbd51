package ingest

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// overloadLookupTimeout bounds the lookup of an insert that has waited for too long, possibly for its whole timeout.
const overloadLookupTimeout = 2 * time.Second

// settleRefusal returns the outcome of request, given the result of its write. A duplicate needs no part and no temporary file,
// so it must not fail for those, or for an insert that it was combined with, while its window passes.
func (i *Insert) settleRefusal(request *commitRequest, result outcome) outcome {
	code := errcode.Get(result.err)
	lacksStorage := code == errcode.TooManyParts || i.spill != nil && (code == errcode.TooFewLiveReplicas || code == errcode.TooManySimultaneousQueries)
	hasTimedOut := code == errcode.TimeoutExceeded || i.spill == nil && code == errcode.TooManySimultaneousQueries
	if !lacksStorage && !hasTimedOut || request.window.Seconds == 0 {
		return result
	}
	ctx := request.ctx
	if hasTimedOut {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), overloadLookupTimeout)
		defer cancel()
	}
	lookup := i.service.lookUpBlock(ctx, request)
	if lookup.err == nil {
		return lookup
	}
	if errors.Is(lookup.err, errBlockPartial) {
		i.service.reportRefusedBlock(request)
	}
	return result
}

// reportFailedStaging reports each partial retry among selections whose rows the replicas could not store. It needs no
// lookup, which would delay the same error code of a shard without a quorum.
func (s *Service) reportFailedStaging(requests []*commitRequest, selections []shard.Selection) {
	var reports sync.WaitGroup
	for _, selection := range selections {
		request := requests[selection.Block]
		if len(selection.SavedPartitions) > 0 && request.window.Seconds != 0 && errcode.Is(request.err, errcode.TooFewLiveReplicas) {
			reports.Go(func() { s.reportRefusedBlock(request) })
		}
	}
	reports.Wait()
}

func (s *Service) reportRefusedBlock(request *commitRequest) {
	s.config.Shards.ReportRefusal(request.ctx, manifest.GroupID{Table: request.table.UUID, Shard: request.shard}, request.blockID, request.window)
}

// getStatementID returns manifest.Block.StatementID. The result is stored for one window.
func (i *Insert) getStatementID() schema.BlockID {
	if i.options.SourceQuery == "" || i.window.Seconds == 0 {
		return schema.BlockID{}
	}
	return xxh3.HashString128("statement:" + i.options.SourceQuery).Bytes()
}

// ReportSourceFailure takes the error of Options.SourceQuery. If a client would retry, it tells each shard that can have an earlier attempt.
func (i *Insert) ReportSourceFailure(ctx context.Context, err error) {
	statementID := i.getStatementID()
	isRetried := errcode.IsRetryable(err) || errcode.Is(err, errcode.TimeoutExceeded) || ctx.Err() != nil
	if statementID == (schema.BlockID{}) || !isRetried {
		return
	}
	wait.RunAll(i.table.ShardCount, i.table.ShardCount, func(index int) error {
		if i.options.ShardID == 0 || i.options.ShardID == index+1 {
			i.service.config.Shards.ReportRefusal(ctx, manifest.GroupID{Table: i.table.UUID, Shard: index + 1}, statementID, i.window)
		}
		return nil
	})
}
