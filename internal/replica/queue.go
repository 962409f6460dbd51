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
	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	maxParallelQueueReads = 64
	// backlogReadTimeout lets a shard elect a leader.
	backlogReadTimeout = 5 * time.Second
	// queueImageTimeout bounds one read of the registry of a shard that does not report its queue.
	queueImageTimeout = 2 * time.Second
)

// ReportQueue accompanies a snapshot of a table, which was opened before the call and has the files up to snapshotIndex.
func (h *Host) ReportQueue(tableUUID string, snapshotIndex uint64) (report *insertqueue.Report, err error) {
	g, err := h.getGroup(tableUUID)
	if err == nil {
		g.readState(func() { report = g.machine.ReportQueue(g.id.Shard, snapshotIndex) })
	}
	return report, err
}

// WaitForDeliveries returns once each shard in barriers has delivered the inserts that it had queued at that position for home,
// or for all homes if that is 0.
func (h *Host) WaitForDeliveries(ctx context.Context, tableUUID string, barriers map[int]manifest.Position, home int) error {
	shards := slices.Sorted(maps.Keys(barriers))
	return cmp.Or(wait.RunAll(len(shards), len(shards), func(index int) error {
		return h.waitForDelivery(ctx, manifest.GroupID{Table: tableUUID, Shard: shards[index]}, barriers[shards[index]], home)
	})...)
}

// DrainOptions selects what DrainQueues waits for.
type DrainOptions struct {
	// IsOwnShardOnly omits the inserts of other homes than this node's shard.
	IsOwnShardOnly bool
	// SkipsUnavailable asks each shard once, and ignores one that does not answer.
	SkipsUnavailable bool
	// ObserveIncomplete, if not nil, is called for a shard whose queued inserts can still return after a forced restore. Its calls can be concurrent.
	ObserveIncomplete func()
	// RefusesLostRows fails for such a shard.
	RefusesLostRows bool
	// RefusesDetached fails if queued rows are detached, because those are not delivered.
	RefusesDetached bool
	// MinimumVersion also includes the inserts that a shard queues until it has logged that table version.
	MinimumVersion uint64
}

// DrainQueues returns once the shards of table have delivered the inserts that they had queued before the call.
func (h *Host) DrainQueues(ctx context.Context, table *schema.Table, options DrainOptions) error {
	home := 0
	if options.IsOwnShardOnly {
		home = h.node.Shard
	}
	shards, home := insertqueue.ListDeliveringShards(table, home)
	return cmp.Or(wait.RunAll(maxParallelQueueReads, len(shards), func(index int) error {
		group := manifest.GroupID{Table: table.UUID, Shard: shards[index]}
		poll, err := h.readBacklogsAt(ctx, group, options.MinimumVersion)
		for startTime := time.Now(); err != nil && !options.SkipsUnavailable; poll, err = h.readBacklogsAt(ctx, group, options.MinimumVersion) {
			if options.IsOwnShardOnly && options.MinimumVersion == 0 && h.isQueueEmptyInRegistry(ctx, group, home) {
				return nil
			}
			if time.Since(startTime) > backlogReadTimeout || !wait.Sleep(ctx, syncRetryDelay) {
				return errcode.New(errcode.Get(err), "%w", &insertqueue.UnknownBacklogError{Shard: group.Shard, Cause: err})
			}
		}
		if poll.MayLackRows && options.RefusesLostRows {
			return newLostQueueError(group.Shard)
		} else if poll.MayLackRows && options.ObserveIncomplete != nil {
			options.ObserveIncomplete()
		}
		if poll.Backlogs != nil {
			if err := h.waitForDelivery(ctx, group, poll.Position, home); err != nil {
				return err
			}
			if poll, err = h.config.Shards.ReadBacklogs(ctx, group); err != nil && options.RefusesDetached { // A detach also ends the wait.
				return err
			}
		}
		if options.RefusesDetached && poll.DetachedPartition != "" {
			return errcode.New(errcode.BadArguments, "partition ID %s was detached while shard %d had some of its rows in the insert queue: "+
				"attach it, run SYSTEM SYNC REPLICA ON CLUSTER, and detach it again", poll.DetachedPartition, group.Shard)
		}
		return nil
	})...)
}

func newLostQueueError(shardNumber int) error {
	return errcode.New(errcode.AllReplicasAreStale, "a forced restore of shard %d can have given up queued inserts, which salvage can still return; "+
		"follow `lodestone status`", shardNumber)
}

func (h *Host) readBacklogsAt(ctx context.Context, group manifest.GroupID, minimumVersion uint64) (shard.BacklogPoll, error) {
	poll, err := h.config.Shards.ReadBacklogs(ctx, group)
	if err == nil && poll.Version < minimumVersion {
		err = errcode.New(errcode.TableIsReadOnly, "it has logged table version %d, expected at least %d", poll.Version, minimumVersion)
	}
	return poll, err
}

// ListOwnBarriers returns the arguments of WaitForDeliveries for a read of this node's shard alone. requiresSalvagedRows is
// the field of part.ReadOptions, for the shards that can queue for this one.
func (h *Host) ListOwnBarriers(ctx context.Context, table *schema.Table, requiresSalvagedRows bool) (insertqueue.OwnBarriers, error) {
	shards, home := insertqueue.ListDeliveringShards(table, h.node.Shard)
	polls := make([]shard.BacklogPoll, len(shards))
	err := cmp.Or(wait.RunAll(maxParallelQueueReads, len(shards), func(index int) (err error) {
		group := manifest.GroupID{Table: table.UUID, Shard: shards[index]}
		if polls[index], err = h.config.Shards.ReadBacklogs(ctx, group); err != nil {
			if polls[index] = (shard.BacklogPoll{}); h.isQueueEmptyInRegistry(ctx, group, home) {
				return nil
			}
			return &insertqueue.UnknownBacklogError{Shard: group.Shard, Cause: err}
		}
		if requiresSalvagedRows && polls[index].Salvage != replication.NoSalvage {
			return &insertqueue.UnknownBacklogError{Shard: group.Shard, Cause: newLostQueueError(group.Shard)}
		}
		return nil
	})...)
	own := insertqueue.OwnBarriers{Barriers: map[int]manifest.Position{}, Home: home}
	for index, poll := range polls {
		if own.MayLackRows = own.MayLackRows || poll.MayLackRows; len(insertqueue.SelectBacklogs(poll.Backlogs, home)) > 0 {
			own.Barriers[shards[index]] = poll.Position
		}
	}
	return own, err
}

// isQueueEmptyInRegistry replaces the report of a group that does not answer. A group that is frozen uses up the deadline of ctx,
// so the read has its own timeout.
func (h *Host) isQueueEmptyInRegistry(ctx context.Context, group manifest.GroupID, home int) bool {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), queueImageTimeout)
	defer cancel()
	image, err := h.registry.ReadImage(ctx, group)
	return err == nil && insertqueue.IsEmptyInRegistry(image, home)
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
	_, err = registry.DecodeStampedHead(heads[0])
	return err
}

func (h *Host) handleTokenConflict(_ context.Context, request *shard.TokenConflictRequest) (*bool, error) {
	g, err := h.getGroup(request.Table)
	if err != nil {
		return nil, err
	}
	writes, err := g.journal.GetCachedIndex().FindBlockWrites(request.Block.ID)
	if len(writes) == 0 {
		return new(false), err
	}
	var verdict manifest.Verdict
	g.readState(func() { verdict, _ = insertidentity.Decide(g.machine.Manifest(), request.Block, writes) })
	return new(verdict.Kind == manifest.ConflictBlock || verdict.Kind == manifest.MovedBlock), nil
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

func (g *group) reportDelivery(home int, err error) {
	g.workFailures.record(Work{
		Effect: fmt.Sprintf("queued inserts cannot be delivered to shard %d", home), Action: `See "The insert queue grows" in docs/runbook.md.`,
	}, err)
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
