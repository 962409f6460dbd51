package shard

import (
	"context"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// maxHopCount bounds the shards that one block tries in turn.
const maxHopCount = 5

// router moves the blocks of one InsertRequest from shard to shard, until one has answered for each. Any order of
// attempts is safe, because a shard stores a block only under a grant of its home. One goroutine has a block at a time.
type router struct {
	*Client
	InsertRequest
	shards manifest.ShardLayout
	health *tableHealth

	outcomes   []Outcome
	mayBeSaved []bool // By an attempt whose outcome is unknown.
	hops       sync.WaitGroup
}

// hop is the attempts of some blocks in one shard.
type hop struct {
	shard        int
	blockIndexes []int
	count        int   // Of the earlier hops.
	failedShards []int // Of the earlier hops.
}

// Insert returns one outcome for each block. It retries through a failover, or in another shard.
func (c *Client) Insert(ctx context.Context, request InsertRequest) []Outcome {
	r := &router{
		Client: c, InsertRequest: request, shards: manifest.GetShardLayout(request.Table), health: c.getHealth(request.Table.UUID),
		outcomes: make([]Outcome, len(request.Blocks)), mayBeSaved: make([]bool, len(request.Blocks)),
	}
	first := hop{shard: request.Shard}
	for index := range request.Blocks {
		first.blockIndexes = append(first.blockIndexes, index)
	}
	r.runHop(ctx, first)
	r.hops.Wait()
	for index, outcome := range r.outcomes {
		// After an append may have succeeded, the outcome is never "refused".
		if r.mayBeSaved[index] && outcome.Err != nil && !isAnswer(outcome.Err) && !errcode.Is(outcome.Err, errcode.UnknownStatusOfInsert) {
			r.outcomes[index].Err = errcode.New(errcode.UnknownStatusOfInsert, "the outcome is unknown, and a retry settles it: %v", outcome.Err)
		}
	}
	countHandoffs(r.outcomes)
	return r.outcomes
}

// findNextShard returns the shard that takes the routed blocks of h if its own fails, or 0.
func (r *router) findNextShard(h hop) int {
	isMovable := r.CanHandOff != nil && r.shards.Count > 1 && h.count+1 < maxHopCount &&
		!slices.ContainsFunc(h.blockIndexes, func(index int) bool { return !r.Blocks[index].IsRouted() })
	if !isMovable {
		return 0
	}
	return r.chooseOtherShard(r.Table, append(slices.Clip(h.failedShards), h.shard))
}

func (r *router) runHop(ctx context.Context, h hop) {
	run := r.newInsertRun(h)
	isShardFailure, err := run.run(ctx)
	var remaining []int
	for offset, index := range h.blockIndexes {
		switch {
		case run.isRedirected[offset]:
		case err == nil:
			r.outcomes[index] = run.getOutcome(offset)
			// What this shard has found can be the rows of an earlier hop.
			r.outcomes[index].Duplicate = r.outcomes[index].Duplicate && !r.mayBeSaved[index]
			r.mayBeSaved[index] = r.mayBeSaved[index] || run.decisions.IsUnknown()
		default:
			r.outcomes[index], remaining = Outcome{Err: err}, append(remaining, index)
			r.mayBeSaved[index] = r.mayBeSaved[index] || run.decisions.IsUnknown()
		}
	}
	if !isShardFailure || r.shards.Count <= 1 || ctx.Err() != nil {
		return
	}
	r.health.recordEntry(h.shard, false, 0)
	if next := r.findNextShard(h); next != 0 && remaining != nil {
		reroutedInserts.Add(float64(len(remaining)))
		r.runHop(ctx, hop{shard: next, blockIndexes: remaining, count: h.count + 1, failedShards: append(slices.Clip(h.failedShards), h.shard)})
	}
}
