package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/insertqueue"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// maxQueueAttempts bounds the shards in which one insert tries the queue.
const maxQueueAttempts = 3

// errBypassed ends the attempts at a shard that is down or slow.
var errBypassed = errcode.New(errcode.TooFewLiveReplicas, "the shard is down or slow")

// canQueue requires a token, which makes any number of attempts count once.
func (i *Insert) canQueue() bool {
	return i.input.Kind == identity.Token && i.options.ShardID == 0 && i.options.Origin == nil && i.spill == nil && i.newRowsError == nil && !i.options.IsCounted &&
		i.table.RequestsInsertQueue() && i.table.HasInsertQueue() && i.service.config.QueueShards != nil
}

func (i *Insert) canQueuePartitions(home int) bool {
	return !slices.ContainsFunc(i.partitions, func(partition *partitionRows) bool {
		return !insertqueue.CanQueuePartition(i.table, home, partition.id)
	})
}

func (i *Insert) getMonitor() *shardMonitor {
	s := i.service
	return loadTableState(s, &s.shardMonitors, i.table.UUID, func() *shardMonitor {
		return newShardMonitor(&s.config, i.table.UUID, i.table.ShardCount)
	})
}

// WatchShard returns the context for an attempt at shardNumber, which ends if the insert is to be queued instead. The caller passes the
// row count and the error of the attempt to finish, which reports that.
func (i *Insert) WatchShard(ctx context.Context, shardNumber int) (_ context.Context, finish func(rowCount uint64, err error) (isBypassed bool)) {
	if !i.canQueue() {
		return ctx, func(uint64, error) bool { return false }
	}
	monitor, startTime, shardCount, insertLane := i.getMonitor(), time.Now(), i.table.ShardCount, i.admission.lane
	sizeBytes, isHome := max(i.admission.receivedBytes, i.admission.bufferedBytes/expansionFactor), shardNumber == i.getKnownShard()
	ctx, cancel := context.WithCancelCause(ctx)
	unregister := context.AfterFunc(monitor.getDirectContext(shardNumber), func() { cancel(errBypassed) })
	timer := time.AfterFunc(monitor.getProbeDelay(insertLane, shardNumber), func() {
		for isWaiting := true; isWaiting; isWaiting = wait.Sleep(ctx, watchInterval) {
			monitor.examineShard(shardNumber, shardCount, monitor.checkSuspect(insertLane, shardNumber, func(latencies *insertqueue.Latencies) bool {
				return latencies.IsStalled(time.Now(), shardNumber, time.Since(startTime), sizeBytes)
			}))
		}
	})
	return ctx, func(rowCount uint64, err error) bool {
		timer.Stop()
		unregister()
		defer cancel(nil)
		switch code := errcode.Get(err); {
		case err == nil && isHome:
			if minThroughput := monitor.checkSuspect(insertLane, shardNumber, func(latencies *insertqueue.Latencies) bool {
				return latencies.Record(time.Now(), shardNumber, time.Since(startTime), sizeBytes, rowCount)
			}); minThroughput > 0 {
				go monitor.examineShard(shardNumber, shardCount, minThroughput)
			}
		case err == nil:
		case errors.Is(context.Cause(ctx), errBypassed):
			return errcode.IsRetryable(err) || errors.Is(err, context.Canceled)
		case code == errcode.TooFewLiveReplicas || code == errcode.UnknownStatusOfInsert || replication.MayLackOnlyReplica(err):
			monitor.examineShard(shardNumber, shardCount, 0)
			return ctx.Err() == nil && monitor.isBypassed(shardNumber)
		}
		return false
	}
}

// writeOrQueue saves the rows in their home. If that is down or slow, it saves them in the queue of another shard.
func (i *Insert) writeOrQueue(ctx context.Context, target insertid.Request) outcome {
	if !i.canQueue() || !i.canQueuePartitions(target.Shard) { // No former home has a longer number.
		return i.writeRows(ctx, target)
	}
	result := i.writeDirectly(ctx, target)
	if result.bypassedShard == 0 {
		return result
	}
	monitor, home := i.getMonitor(), result.bypassedShard // It can be a former home. The delivery finds the homes again.
	isAdmitted, err := monitor.admitToQueue(home, i.admission.startTime)
	if err != nil {
		return outcome{err: err}
	}
	isAdmitted = isAdmitted && !i.hasKnownConflict(ctx, target)
	var refusal error
	queueShards := slices.DeleteFunc(insertqueue.ListQueueShards(target.BlockID, home, i.table.ShardCount), monitor.isBypassed)
	for index := 0; isAdmitted && index < min(len(queueShards), maxQueueAttempts); index++ {
		result := i.writeToQueue(ctx, target, home, queueShards[index])
		if result.err == nil {
			monitor.recordQueued(home)
			queuedInserts.Inc()
			i.result.IsQueued = true
		}
		if errors.Is(result.err, shard.ErrTokenConflict) { // The queued insert can be the one that the home rejects.
			return outcome{err: errcode.New(errcode.TooFewLiveReplicas, "the insert queue has the token with other values, and only shard %d, which is down or slow, "+
				"knows which values are right; retry the insert", home)}
		}
		if result.bypassedShard == 0 && !identity.MayChangeShard(result.err) {
			return result
		}
		refusal = result.err
	}
	result = i.writeRows(ctx, target)
	if errcode.Is(refusal, errcode.TooManyParts) && identity.MayChangeShard(result.err) {
		result.err = errcode.New(errcode.TooManyParts, "%w; the home of the insert: %v", refusal, result.err)
	}
	return result
}

// lookUpOrBypass returns the outcome of request.LookUp. If the insert would be queued for a home, that counts as not having the token.
func (i *Insert) lookUpOrBypass(ctx context.Context, request insertid.Request) error {
	for _, home := range append(slices.Clip(request.FormerShards), request.Shard) {
		single := request
		single.Shard, single.FormerShards = home, nil
		lookUp := func(ctx context.Context) error {
			result, _ := single.LookUp(ctx, i.service.config.Shards)
			return result.Err
		}
		result := outcome{bypassedShard: home}
		if !i.canQueue() || !i.getMonitor().isBypassed(home) {
			result = i.runWatchedLookup(ctx, home, lookUp)
		}
		switch {
		case result.bypassedShard == 0:
		case i.canQueuePartitions(home) && !i.hasKnownConflict(ctx, single):
			continue
		default:
			result.err = lookUp(ctx)
		}
		if !errors.Is(result.err, insertid.ErrAbsent) {
			return result.err
		}
	}
	return insertid.ErrAbsent
}

// hasKnownConflict reports whether a replica that answers, in any home of the token, has it with other values. Only the leader of
// that home can then decide the insert.
func (i *Insert) hasKnownConflict(ctx context.Context, target insertid.Request) bool {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	monitor, homes := i.getMonitor(), append(slices.Clip(target.FormerShards), target.Shard)
	return cmp.Or(wait.RunAll(len(homes), len(homes), func(index int) error {
		request := target
		request.Shard, request.FormerShards = homes[index], nil
		if !monitor.isBypassed(request.Shard) {
			if result, _ := request.LookUp(ctx, i.service.config.Shards); errors.Is(result.Err, shard.ErrTokenConflict) {
				return result.Err
			}
		} else if monitor.hasTokenConflict(ctx, request.Shard, request.GetBlock()) {
			return shard.ErrTokenConflict
		}
		return nil
	})...) != nil
}

// writeDirectly is writeRows, unless a home of the token is bypassed.
func (i *Insert) writeDirectly(ctx context.Context, target insertid.Request) outcome {
	homes := append(slices.Clip(target.FormerShards), target.Shard)
	if index := slices.IndexFunc(homes, i.getMonitor().isBypassed); index >= 0 {
		return outcome{bypassedShard: homes[index]}
	}
	write := func(ctx context.Context, target insertid.Request) outcome {
		return i.writeWatched(ctx, target, slices.Clone(i.partitions))
	}
	if target.FormerShards == nil {
		return write(ctx, target)
	}
	return i.writeMovedToken(ctx, target, i.runWatchedLookup, write)
}

func (i *Insert) runWatchedLookup(ctx context.Context, shardNumber int, lookUp func(context.Context) error) (result outcome) {
	ctx, finish := i.WatchShard(ctx, shardNumber)
	if result.err = lookUp(ctx); finish(0, cmp.Or(result.err, insertid.ErrAbsent)) { // Success would record its latency as that of an insert.
		result.bypassedShard = shardNumber
	}
	return result
}

func (i *Insert) writeToQueue(ctx context.Context, target insertid.Request, home, queueShard int) outcome {
	partitions := column.MapSlice(i.partitions, func(partition *partitionRows) *partitionRows {
		queued := *partition
		queued.id = manifest.MakeQueuedPartition(home, partition.id)
		return &queued
	})
	target.Shard, target.FormerShards, target.BlockID = queueShard, nil, insertqueue.MaskID(target.BlockID)
	return i.writeWatched(ctx, target, partitions)
}

// writeWatched is writeToShard for an attempt that ends when its shard is bypassed. Such an attempt can still read the IDs of partitions.
func (i *Insert) writeWatched(ctx context.Context, target insertid.Request, partitions []*partitionRows) outcome {
	ctx, finish := i.WatchShard(ctx, target.Shard)
	request := i.makeCommitRequest(ctx, target)
	request.partitions = partitions
	i.admission.dropEstimate()
	result := i.service.commitBuffered(request)
	if !finish(i.result.RowCount, result.err) {
		return result
	}
	if result.bypassedShard = target.Shard; request.abandon() || errcode.Is(result.err, errcode.UnknownStatusOfInsert) {
		i.otherAttemptError = cmp.Or(i.otherAttemptError, errBypassed)
	}
	return result
}

// abandon keeps the batch of the request from reading its rows, and from writing them under any later ticket. A drop that follows the
// acknowledgement of the queued copy would otherwise be undone. It reports whether the rows can have been written before.
func (r *commitRequest) abandon() (mayBeSaved bool) {
	r.rowsMutex.Lock()
	defer r.rowsMutex.Unlock()
	r.isAbandoned = true
	return r.isSelected
}

// isQueued reports whether the request writes to the insert queue.
func (r *commitRequest) isQueued() bool {
	return len(r.partitions) > 0 && manifest.IsQueuePartition(r.partitions[0].id)
}
