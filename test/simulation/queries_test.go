package simulation

import (
	"math"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	queryAttemptCount = 3
	queryRetryDelay   = 50 * time.Millisecond
)

// query reads every shard, as package query does: a flush, a snapshot of each shard at its own time, and the floor check.
type query struct {
	*world
	startedAt        time.Duration
	completedVersion uint64 // The DDL that was complete in all shards at startedAt.
	targets          []*group
	allowsStale      bool

	isStale, hasFailed bool
	versions           []uint64 // Of the flushes and snapshots.
	states             []manifest.ReadState
	records            []insertRecord
}

func passesFloorCheck(states ...manifest.ReadState) bool {
	var floor manifest.Floor
	for _, state := range states {
		floor = floor.Join(state.Floor)
	}
	return len(states) == 1 || !slices.ContainsFunc(states, func(state manifest.ReadState) bool { return state.IsBelow(floor) })
}

func (w *world) startQuery(allowsStale bool, finish func(*query)) {
	q := &query{world: w, startedAt: w.now, completedVersion: math.MaxUint64, targets: w.groups, allowsStale: allowsStale}
	finishSnapshot := joinCalls(len(q.targets), func() {
		q.finishResult()
		finish(q)
	})
	finishFlush := joinCalls(len(q.targets), func() {
		for _, g := range q.targets {
			w.schedule(w.getLatency()+w.getStall(), func() { q.readShard(g, finishSnapshot) })
		}
	})
	for _, g := range q.targets {
		q.completedVersion = min(q.completedVersion, g.oracle.completedVersion)
		q.confirmPosition(g, replication.Read{NeedsFlush: true}, queryAttemptCount, func(manifest.Position) { finishFlush() })
	}
}

// confirmPosition passes finish the zero position after a failure.
func (q *query) confirmPosition(g *group, read replication.Read, attemptCount int, finish func(manifest.Position)) {
	q.callShard(replication.Call{Shard: g.shard, Request: replication.Request{Read: new(read)}}, func(reply replication.Reply) {
		switch {
		case reply.Outcome == replication.Done:
			q.versions = append(q.versions, reply.Version)
			finish(reply.Position)
		case attemptCount > 1:
			read.FlushThrough = reply.Position
			q.schedule(queryRetryDelay, func() { q.confirmPosition(g, read, attemptCount-1, finish) })
		default:
			q.isStale, q.hasFailed = true, q.hasFailed || !q.allowsStale
			finish(manifest.Position{})
		}
	})
}

func (q *query) readShard(g *group, finish func()) {
	if q.isStale {
		q.openSnapshot(g, manifest.Position{}, queryAttemptCount, finish)
		return
	}
	q.confirmPosition(g, replication.Read{}, queryAttemptCount, func(position manifest.Position) { q.openSnapshot(g, position, queryAttemptCount, finish) })
}

func (q *query) openSnapshot(g *group, position manifest.Position, attemptCount int, finish func()) {
	isOpened := q.hasFailed || slices.ContainsFunc(q.random.Perm(replicaCount), func(replica int) bool { return q.readReplica(g.nodes[replica], position) })
	if !isOpened && attemptCount > 1 {
		q.schedule(queryRetryDelay, func() { q.openSnapshot(g, position, attemptCount-1, finish) })
		return
	}
	q.hasFailed = q.hasFailed || !isOpened
	finish()
}

// readReplica adds the snapshot of n to the result, if it includes position.
func (q *query) readReplica(n *node, position manifest.Position) bool {
	if !n.isRunning() {
		return false
	}
	state := n.machine.Manifest()
	index, err := n.machine.GetReadableIndex()
	if err != nil || index < position.Index || !state.Contains(position) || state.Version == 0 || state.Placement.Shards.Count > len(q.targets) {
		return false
	}
	contents, isWhole := n.readFiles(n.listAttachedFiles(index))
	if isWhole {
		n.log("the query of %s reads %s at %s", q.startedAt, names[n.replica], n.applied)
		q.records = append(q.records, slices.Concat(contents...)...)
		q.states, q.versions = append(q.states, state.GetReadState(n.shard)), append(q.versions, state.Version)
	}
	return isWhole
}

func (q *query) finishResult() {
	switch {
	case q.hasFailed:
	case !passesFloorCheck(q.states...):
		q.recordCoverage("snapshot below the floor")
		q.hasFailed = true
	case q.isStale:
		q.recordCoverage("stale query")
	case !slices.ContainsFunc(q.targets, func(g *group) bool { return g.oracle.hasRevivedLeader }):
		q.checkResult()
	}
}

// runQuery runs the world until a query has ended.
func (w *world) runQuery() (result *query) {
	w.startQuery(false, func(q *query) { result = q })
	for deadline := w.now + scriptTimeout; result == nil; w.runFor(10 * time.Millisecond) {
		if w.now > deadline {
			w.fail("a query gets no answer")
		}
	}
	return result
}

func (w *world) checkFinalQuery() {
	if len(w.groups) == 1 {
		return
	}
	for deadline := w.now + electionTime; w.runQuery().hasFailed; {
		if w.now > deadline {
			w.fail("no convergence: a query of all shards fails")
		}
	}
	w.waitUntil(w.now+electionTime, (*group).findDivergence)
}
