package ingest

import (
	"context"
	"errors"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// overloadLookupTimeout bounds the lookup of an insert that has waited for too long, possibly for its whole timeout.
const overloadLookupTimeout = 2 * time.Second

// settleRefusal returns the outcome of request, given the result of its write. A duplicate needs no part and no temporary file,
// so it must not fail for those, or for an insert that it was combined with, while its window passes.
func (i *Insert) settleRefusal(request *commitRequest, result outcome) outcome {
	code := errcode.Get(result.err)
	lacksStorage := code == errcode.TooManyParts || i.spill != nil && (code == errcode.TooFewLiveReplicas || code == errcode.TooManySimultaneousQueries)
	hasTimedOut := code == errcode.TimeoutExceeded || i.spill == nil && code == errcode.TooManySimultaneousQueries
	if !lacksStorage && !hasTimedOut || request.Window.Seconds == 0 {
		return result
	}
	ctx := request.ctx
	if hasTimedOut {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), overloadLookupTimeout)
		defer cancel()
	}
	lookup, _ := request.LookUp(ctx, i.service.config.Shards)
	if lookup.Err == nil {
		return outcome{isDuplicate: lookup.Duplicate}
	}
	if errors.Is(lookup.Err, insertid.ErrPartial) {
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
		if len(selection.SavedPartitions) > 0 && request.Window.Seconds != 0 && errcode.Is(request.err, errcode.TooFewLiveReplicas) {
			reports.Go(func() { s.reportRefusedBlock(request) })
		}
	}
	reports.Wait()
}

func (s *Service) reportRefusedBlock(request *commitRequest) {
	s.config.Shards.ReportRefusal(request.ctx, request.GetGroup(), request.BlockID, request.Window)
}

// ReportSourceFailure takes the error of Options.SourceQuery.
func (i *Insert) ReportSourceFailure(ctx context.Context, err error) {
	if i.content != nil {
		i.content.ReportSourceFailure(ctx, err)
	}
}
