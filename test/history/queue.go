package history

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/identity"
)

// This file has the steps and the rules of the insert queue. An unmarked read gets no exception for it.

// Every table that receives tokens has queueClause, except the permanent one with unqueuedTableIndex.
const (
	queueClause        = " SETTINGS insert_queue = 1"
	unqueuedTableIndex = tableCount - 1
)

// waitForDeliveries returns once no insert from before the call is queued.
func (r *runner) waitForDeliveries(ctx context.Context) error {
	var names []string
	for _, source := range r.tables {
		names = append(names, source.name)
	}
	if r.hasViews() {
		names = append(names, r.database+"."+viewSourceName)
	}
	for _, name := range names {
		if err := r.waitUntil(ctx, func() error {
			return r.syncBesideHeldInserts(ctx, r.nodes[0], name+" ON CLUSTER "+r.cluster.ClusterName)
		}); err != nil {
			return err
		}
		for _, target := range r.nodes { // A refusal for held inserts hides the errors of the other nodes.
			if err := r.waitUntil(ctx, func() error { return r.syncBesideHeldInserts(ctx, target, name) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// addBatchWithHome adds a batch whose token selects the shard home in a table that has always had all shards.
func (r *runner) addBatchWithHome(random *rand.Rand, table string, home int) Batch {
	batch := Batch{Table: table}
	for batch.Token == "" || identity.SelectShard(identity.MakeTokenID(batch.Token), r.nodes[len(r.nodes)-1].Shard) != home {
		batch.Token = createToken(random)
	}
	return r.addBatch(batch, []uint32{0, 1}, 2)
}

// checkQueueing requires that target queues an insert whose token selects the stopped shard.
func (r *runner) checkQueueing(ctx context.Context, random *rand.Rand, target *node, stoppedShard int) {
	batch := r.addBatchWithHome(random, r.queueTables[len(r.queueTables)-1], stoppedShard) // The first table has grown.
	if err := r.waitUntil(ctx, func() error { return r.sendInsert(ctx, target, batch, chooseItem(random, textFormats)).getError() }); err != nil {
		r.addFailure(ShardsAreIndependent, "insert into %s with a token of the stopped shard %d: %v", batch.Table, stoppedShard, err)
	}
}

// checkQueueOfLastShard stops that shard, so that every run has queued inserts, and a conflict that only the stopped home could detect.
func (c *localCluster) checkQueueOfLastShard(ctx context.Context) error {
	r, home := c.runner, c.Nodes[len(c.Nodes)-1].Shard
	if home == 1 || r.queueTables == nil {
		return nil
	}
	// The generator of the faults is not used, so a seed keeps its schedule.
	fault := &activeFault{runner: r, random: rand.New(rand.NewPCG(r.options.Seed, math.MaxUint64)), record: Fault{Kind: "stop shard"}}
	saved, target := r.addBatchWithHome(fault.random, r.formatTableName(unqueuedTableIndex), home), r.nodes[0]
	if err := r.waitUntil(ctx, func() error { return r.sendInsert(ctx, target, saved, jsonFormat).getError() }); err != nil {
		return err
	}
	fault.recordStart(fmt.Sprint("shard ", home))
	killNodes(c.GetReplicas(home))
	r.checkQueueing(ctx, fault.random, target, home)
	r.sendInsert(ctx, target, r.addBatch(Batch{Table: saved.Table, Token: saved.Token, Defect: TokenConflict}, []uint32{0}, 3), jsonFormat)
	err := startNodes(ctx, c.GetReplicas(home))
	fault.recordEnd()
	return cmp.Or(err, c.finishRound(ctx))
}

// readRejected follows a read of the whole table, which has waited for the deliveries.
func (r *runner) readRejected(ctx context.Context, source *table) error {
	if r.options.IsFromVersion3 { // That release has created the table, without a queue.
		return nil
	}
	return r.waitUntil(ctx, func() error {
		read := r.executeRead(ctx, r.nodes[0], Read{Table: source.name, LastBatch: math.MaxUint32, IsSequential: true, IsRejected: true})
		if read.Outcome == Succeeded {
			appendRecord(&r.recorder, &r.history.RejectedReads, read)
		}
		return read.getError()
	})
}

func (c *checker) hasQueue(table string) bool {
	return slices.ContainsFunc(c.history.Batches, func(batch Batch) bool { return batch.Table == table && batch.RequestsQueue })
}

// canBeQueued reports whether the attempt can have saved batch in another shard than its home.
func (i *Insert) canBeQueued(batch Batch) bool {
	return batch.RequestsQueue && batch.Token != "" && batch.Shard == 0 && (i.IsQueued || i.Outcome == Unknown || i.Outcome == Succeeded && i.IsNative)
}

// canBeQueuedDuring reports whether the shard of fault can have had the only copy of batch in its queue.
func (c *checker) canBeQueuedDuring(batch uint32, fault DataLossFault) bool {
	return slices.ContainsFunc(c.attempts[batch], func(attempt *Insert) bool {
		return attempt.canBeQueued(c.history.Batches[batch]) && fault.isAtRisk(attempt.Operation)
	})
}

// isQueuedConflict reports whether the success of insert is for checkRejectedReads to judge.
func (c *checker) isQueuedConflict(insert *Insert) bool {
	batch := c.history.Batches[insert.Batch]
	return batch.Defect == TokenConflict && insert.Outcome == Succeeded && insert.canBeQueued(batch)
}

func (c *checker) checkRejectedReads() {
	for index := range c.history.RejectedReads {
		read := &c.history.RejectedReads[index]
		for _, fragment := range read.Fragments {
			if !c.isRequested(read, fragment) || c.history.Batches[fragment.Batch].Defect != TokenConflict || !slices.Contains(c.history.Batches[fragment.Batch].Fragments, fragment) {
				c.addViolation(ConflictIsKept, "%+v is rejected; %s", fragment, describeRead(read))
			}
		}
		for index := range c.history.Inserts {
			insert := &c.history.Inserts[index]
			if batch := c.history.Batches[insert.Batch]; c.isQueuedConflict(insert) && batch.Table == read.Table && insert.End < read.Start &&
				!slices.Contains(read.Fragments, batch.Fragments[0]) && !c.canLackSaved(read, insert, batch.Fragments[0]) {
				c.reportBatch(ConflictIsKept, batch.ID, "it was acknowledged, and is not among the rejected inserts; %s", describeRead(read))
			}
		}
	}
}
