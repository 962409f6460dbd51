package simulation

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/protocol/insertion"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const maxHopCount = 5

// insertRun moves blocks from shard to shard, as shard.Client does. Any order of attempts is meant to be safe, so
// it chooses at random where that client follows the health of the shards.
type insertRun struct {
	*world
	blocks                     []manifest.Block
	shards                     manifest.ShardLayout
	tableVersion               uint64
	isVersionExact, mayHandOff bool
	retryCount                 int // Of each hop.
	build                      func([]insertion.Selection) []builtPart
	// isCanceled, if not nil, reports that the process of the run has ended.
	isCanceled func() bool
	// observe gets each attempt whose commit was answered, and observeRefusal each hop that has failed for certain.
	observe        func(*attempt)
	observeRefusal func(*hop)
	// finish gets the last failure of a block, or else a reply that is done.
	finish func(replication.Reply)

	runningHopCount int
	failure         replication.Reply
}

// hop is the attempts of some blocks of a run in one shard.
type hop struct {
	*group
	run             *insertRun
	blockIndexes    []int
	earlierHopCount int
	decisions       *insertion.Insertion
	retryCount      int
	overlapsGrants  bool
	earlyHome       int    // It has answered before the reservation of the attempt.
	isRedirected    []bool // Parallel to blockIndexes.
	built           []builtPart
}

func (r *insertRun) start(proposedOwner *group) {
	blockIndexes := make([]int, len(r.blocks))
	for index := range blockIndexes {
		blockIndexes[index] = index
	}
	r.startHop(proposedOwner, blockIndexes, 0)
}

func (r *insertRun) startHop(g *group, blockIndexes []int, earlierHopCount int) {
	options := insertion.Options{Shard: g.shard, Shards: r.shards, TableVersion: r.tableVersion, IsVersionExact: r.isVersionExact}
	h := &hop{
		group: g, run: r, blockIndexes: blockIndexes, earlierHopCount: earlierHopCount, retryCount: r.retryCount,
		decisions:      insertion.New(column.MapSlice(blockIndexes, func(index int) manifest.Block { return r.blocks[index] }), options),
		overlapsGrants: r.hasFaults && !r.isVersionExact && r.chance(0.3), isRedirected: make([]bool, len(blockIndexes)),
	}
	r.runningHopCount++
	h.startAttempt()
}

func (r *insertRun) canHandOff(index int) bool {
	return r.mayHandOff && r.blocks[index].Window.Count == 0
}

// isShardAvoided reports whether the writer takes shard for slow or down.
func (r *insertRun) isShardAvoided(shard int) bool {
	return r.mayHandOff && (r.groups[shard-1].clients.isAvoided || r.hasFaults && r.chance(0.15))
}

// joinCalls returns a function whose last of callCount calls runs finish.
func joinCalls(callCount int, finish func()) func() {
	return func() {
		callCount--
		if callCount == 0 {
			finish()
		}
	}
}

// getStall returns the delay of a caller that works with several shards. Some outlast a restore of one of them.
func (w *world) getStall() time.Duration {
	if w.hasFaults && len(w.groups) > 1 && w.chance(0.04) {
		return w.randomDuration(pick(w.random, 500*time.Millisecond, 3*time.Second))
	}
	return 0
}

// callShard is callLeader for a reply that can be late or lost.
func (w *world) callShard(call replication.Call, respond func(replication.Reply)) {
	g := w.groups[call.Shard-1]
	g.callLeader(&call.Request, func(n *node, reply replication.Reply) {
		if w.chance(w.lossRate / 4) {
			reply = replication.Reply{Outcome: replication.Unknown}
		}
		g.scheduleStep(step{kind: replyStep, replica: n.replica, request: &call.Request}, w.getLatency()+w.getStall(), func() { respond(reply) })
	})
}

func (w *world) callShards(calls []replication.Call, respond func([]replication.Reply)) {
	replies := make([]replication.Reply, len(calls))
	finishCall := joinCalls(len(calls)+1, func() { respond(replies) })
	for index, call := range calls {
		w.callShard(call, func(reply replication.Reply) {
			replies[index] = reply
			finishCall()
		})
	}
	finishCall()
}

func (h *hop) requestGrants(a *attempt, calls []replication.Call, finish func()) {
	h.callShards(calls, func(replies []replication.Reply) {
		for index, reply := range replies {
			h.decisions.HandleAssignment(a.reservation, calls[index], reply)
		}
		finish()
	})
}

// settleDisplaced sends each block that the shard may not store to its owner, or else hands it off. It leaves out
// those whose home has yet to answer one of awaited.
func (h *hop) settleDisplaced(a *attempt, awaited []replication.Call) {
	redirected := make([][]int, len(h.groups))
	for _, displaced := range h.decisions.ListDisplaced(a.reservation) {
		index, owner := h.blockIndexes[displaced.Block], displaced.Owner
		switch home := h.run.shards.GetHome(h.run.blocks[index].RoutingID); {
		case slices.ContainsFunc(awaited, func(call replication.Call) bool { return call.Shard == home }):
		case owner != 0 && h.earlierHopCount+1 < maxHopCount && !h.run.isShardAvoided(owner):
			h.recordCoverage("redirect")
			h.decisions.Exclude(displaced.Block)
			h.isRedirected[displaced.Block], redirected[owner-1] = true, append(redirected[owner-1], index)
		case h.run.canHandOff(index):
			h.decisions.HandOff(a.reservation, displaced.Block)
		}
	}
	for index, blockIndexes := range redirected {
		if blockIndexes != nil {
			h.run.startHop(h.groups[index], blockIndexes, h.earlierHopCount+1)
		}
	}
}

// iterateResults yields the result of each block that was not redirected, by its index in the run.
func (h *hop) iterateResults(yield func(int, insertion.Result) bool) {
	for offset, index := range h.blockIndexes {
		if !h.isRedirected[offset] && !yield(index, h.decisions.GetResult(offset)) {
			return
		}
	}
}

func isAnswer(result insertion.Result) bool {
	return result.Kind != insertion.Undecided && result.Kind != insertion.Displaced
}

// finish takes the reply to the last attempt. After a failure, another shard can take the blocks.
func (h *hop) finish(reply replication.Reply) {
	r, isMovable := h.run, h.run.mayHandOff && h.run.shards.Count > 1 && h.earlierHopCount+1 < maxHopCount
	var failed []int
	for index, result := range h.iterateResults {
		if reply.Outcome != replication.Done {
			failed, isMovable = append(failed, index), isMovable && r.blocks[index].IsRouted()
		} else if result.Kind == insertion.Displaced {
			r.failure = replication.Reply{Outcome: replication.Refused}
		}
	}
	if failed != nil && !h.decisions.IsUnknown() {
		r.observeRefusal(h)
	}
	if failed != nil && isMovable && h.hasFaults && h.chance(0.6) {
		r.startHop(pick(h.random, h.groups[:r.shards.Count]...), failed, h.earlierHopCount+1)
	} else if failed != nil {
		r.failure = reply
	}
	r.runningHopCount--
	if r.runningHopCount == 0 {
		r.finish(r.failure)
	}
}
