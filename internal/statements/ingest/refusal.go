package ingest

import (
	"context"
	"errors"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// settleRefusal returns the outcome of request, given the result of its write. A duplicate needs no part and no temporary file,
// so it must not fail for those, or for an insert that it was combined with, while its window passes.
func (i *Insert) settleRefusal(request *commitRequest, result outcome) outcome {
	code := errcode.Get(result.err)
	lacksStorage := code == errcode.TooManyParts || i.spill != nil && (code == errcode.TooFewLiveReplicas || code == errcode.TooManySimultaneousQueries)
	if !lacksStorage || request.window.Seconds == 0 {
		return result
	}
	lookup := i.service.lookUpBlock(request.ctx, request)
	if lookup.err == nil {
		return lookup
	}
	if errors.Is(lookup.err, errBlockPartial) {
		i.service.config.Shards.ReportRefusal(request.ctx, manifest.GroupID{Table: i.table.UUID, Shard: request.shard}, request.blockID, i.window)
	}
	return result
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
