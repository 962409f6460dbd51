package replica

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const maxParallelQueueReads = 64

// ReportQueue accompanies a snapshot of a table, which was opened before the call and has the files up to snapshotIndex.
func (h *Host) ReportQueue(tableUUID string, snapshotIndex uint64) (report *insertqueue.Report, err error) {
	g, err := h.getGroup(tableUUID)
	if err == nil {
		g.readState(func() { report = g.machine.ReportQueue(g.id.Shard, snapshotIndex) })
	}
	return report, err
}

// WaitForDeliveries returns once each shard in barriers has delivered the inserts that it had queued at that position.
func (h *Host) WaitForDeliveries(ctx context.Context, tableUUID string, barriers map[int]manifest.Position) error {
	shards := slices.Sorted(maps.Keys(barriers))
	return cmp.Or(wait.RunAll(len(shards), len(shards), func(index int) error {
		return h.waitForDelivery(ctx, manifest.GroupID{Table: tableUUID, Shard: shards[index]}, barriers[shards[index]], 0)
	})...)
}

// DrainQueues returns once each shard of table has delivered the inserts that it had queued before the call.
func (h *Host) DrainQueues(ctx context.Context, table *schema.Table) error {
	if !table.HasInsertQueue() {
		return nil
	}
	return cmp.Or(wait.RunAll(maxParallelQueueReads, table.ShardCount, func(index int) error {
		group := manifest.GroupID{Table: table.UUID, Shard: index + 1}
		for startTime := time.Now(); ; {
			position, backlogs, err := h.config.Shards.ReadBacklogs(ctx, group)
			if err == nil && backlogs != nil {
				return h.waitForDelivery(ctx, group, position, 0)
			}
			if err == nil || time.Since(startTime) > leaderTimeout || !wait.Sleep(ctx, syncRetryDelay) {
				return err
			}
		}
	})...)
}

// WaitForOwnDeliveries is DrainQueues for the inserts whose home is this node's shard. It does not wait for a shard that is down.
func (h *Host) WaitForOwnDeliveries(ctx context.Context, table *schema.Table) error {
	if !table.HasInsertQueue() || h.node.Shard > table.ShardCount {
		return nil
	}
	shards, home := insertqueue.ListQueueShards(schema.BlockID{}, h.node.Shard, table.ShardCount), h.node.Shard
	if table.Growths != nil { // An insert can be queued for another home of its token.
		shards, home = nil, 0
		for shardNumber := range table.ShardCount {
			shards = append(shards, shardNumber+1)
		}
	}
	return cmp.Or(wait.RunAll(maxParallelQueueReads, len(shards), func(index int) error {
		group := manifest.GroupID{Table: table.UUID, Shard: shards[index]}
		position, backlogs, _ := h.config.Shards.ReadBacklogs(ctx, group)
		if backlogs == nil {
			return nil
		}
		return h.waitForDelivery(ctx, group, position, home)
	})...)
}

// waitForDelivery waits for the inserts that group had queued at barrier for home, or for all homes if that is 0.
func (h *Host) waitForDelivery(ctx context.Context, group manifest.GroupID, barrier manifest.Position, home int) (cause error) {
	for {
		poll, err := h.config.Shards.PollBacklogs(ctx, group)
		backlogs := insertqueue.SelectBacklogs(poll.Backlogs, home)
		switch {
		case err == nil && insertqueue.IsDelivered(barrier, poll.Position, backlogs):
			return nil
		case ctx.Err() != nil:
			return errcode.New(errcode.AllReplicasAreStale, "%s has acknowledged inserts in its queue: %v", h.config.Shards.DescribeGroup(group), cmp.Or(cause, ctx.Err()))
		case err != nil:
			cause = err
		case len(backlogs) > 0:
			oldest := slices.MinFunc(backlogs, func(a, b insertqueue.Backlog) int { return cmp.Compare(a.OldestIndex, b.OldestIndex) })
			cause = fmt.Errorf("%d rows wait for shard %d", oldest.RowCount, oldest.Home)
		}
	}
}

// HasRegistryFault reports whether this node's group of a table is known to be unable to use its registry.
func (h *Host) HasRegistryFault(ctx context.Context, tableUUID string) bool {
	g := h.findGroup(tableUUID)
	return g != nil && g.hasRegistryFault(ctx, registryFull)
}

// CheckHead fails unless the registry has the head that a leader of group wrote last.
func (h *Host) CheckHead(ctx context.Context, group manifest.GroupID) error {
	heads, err := h.registry.ReadHeads(ctx, []manifest.GroupID{group})
	if err != nil {
		return err
	}
	return registry.CheckHeadStamp(heads[0])
}

// acquireRejectedPartitions is acquirePartitions for part.ReadOptions.SelectsRejected.
func (g *group) acquireRejectedPartitions(index uint64) (versions []*partstore.PartitionVersion) {
	for _, id := range g.machine.Inventory().ListPartitions() {
		if !manifest.IsRejectedPartition(id) {
			continue
		}
		if version := g.acquirePartition(g.machine.Manifest().Partitions[id], index, false); version != nil {
			versions = append(versions, version)
		}
	}
	return versions
}

// listQueues runs under the mutex.
func (g *group) listQueues() (queues []shard.QueueStatus) {
	for _, backlog := range g.machine.ListBacklogs() {
		queue := shard.QueueStatus{
			Home: backlog.Home, Amount: backlog.Amount, Age: max(time.Since(time.Unix(backlog.OldestUnixTime, 0)), 0),
		}
		if err := g.deliverer.GetError(backlog.Home); err != nil {
			queue.LastError = err.Error()
		}
		queues = append(queues, queue)
	}
	return queues
}
