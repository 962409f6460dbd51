package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

const (
	// insertTimeout bounds the wait for admission plus the time from the last row to the outcome, failovers included. It
	// stays below the 30 s after which the least tolerant client gives up. It grows with the size of the rows.
	insertTimeout        = 20 * time.Second
	insertTimeoutPerByte = 100 * time.Nanosecond
	// Inserts of up to maxTinyInsertBytes share the queue of the live lane, because a second queue would double their parts and entries.
	maxTinyInsertBytes = 32 << 10
)

// Commit saves the rows and ends the insert. The code of an error says whether the insert was refused, or
// its outcome is unknown (UnknownStatusOfInsert). An insert without rows succeeds and writes nothing, except the offsets of a stream.
// Nothing is saved once the client connection of ctx has closed.
func (i *Insert) Commit(ctx context.Context) (Result, error) {
	defer i.Abort()
	if i.relayOutcome != nil {
		return i.finishCommit(*i.relayOutcome)
	}
	if i.deferredError != nil {
		result, err := i.settleInputError(ctx)
		return result, i.ExplainRefusal(err)
	}
	if i.options.Sink != nil {
		return i.commitSink(ctx)
	}
	if i.result.RowCount == 0 && i.input.Kind != identity.Stream {
		return Result{}, nil
	}
	if err := i.admitOnce(0); err != nil {
		return Result{}, err
	}
	timeout := insertTimeout + time.Duration(max(i.totalChargedBytes, i.result.RowCount*sortBytesPerRow))*insertTimeoutPerByte
	ctx, cancel := context.WithTimeout(ctx, timeout-i.admission.waitTime)
	defer cancel()
	i.isHashComplete = true
	i.admission.estimateTimer.Stop()
	result := i.saveRows(ctx)
	if errcode.Is(result.err, errcode.TimeoutExceeded) {
		result.err = refuseForOverload("it was not saved within %v", timeout.Round(time.Second))
	}
	return i.finishCommit(i.reconcileRelay(result))
}

func (i *Insert) finishCommit(result outcome) (Result, error) {
	if i.admission.recordOutcome(result); i.options.Origin == nil {
		insertDuration.WithLabelValues(i.admission.lane.getName(), result.String()).Observe(time.Since(i.admission.startTime).Seconds())
	}
	if result.err != nil {
		i.recordOtherSeed(result.err)
		return Result{}, result.err
	}
	i.result.Duplicate = result.isDuplicate
	if !result.isDuplicate && i.options.Origin == nil {
		insertedRows.Add(float64(i.result.RowCount))
	}
	return i.result, nil
}

// saveRows selects the identity of the insert.
func (i *Insert) saveRows(ctx context.Context) outcome {
	switch {
	case i.input.Kind == identity.Random:
		return i.saveInAnyShard(ctx)
	case i.options.Source != nil:
		return i.saveDerived(ctx)
	case i.input.Kind == identity.Stream:
		return i.saveStreamBatch(ctx, i.makeStreamIdentity())
	case i.content != nil && !i.content.IsIdentifiedByToken():
		i.content.ComputeIdentities()
		return i.followDefinition(ctx, func() outcome {
			result := i.content.Save(ctx, func(request insertid.Request) shard.Outcome {
				written := i.writeRows(ctx, request)
				return shard.Outcome{Duplicate: written.isDuplicate, Err: written.err}
			})
			return outcome{isDuplicate: result.Duplicate, err: result.Err}
		})
	}
	if err := i.checkPredecessors(ctx); err != nil {
		return outcome{err: err}
	}
	for candidate := range i.hasher.ListTokenIdentities() {
		if candidate.Refusal != nil && i.canQueue() {
			continue // Such a table has no record of an earlier release.
		}
		if result := i.saveIdentity(ctx, candidate); !errors.Is(result.err, shard.ErrTokenConflict) {
			return result
		}
	}
	return outcome{err: shard.ErrTokenConflict}
}

// saveIdentity returns shard.ErrTokenConflict if the next identity of a token decides.
func (i *Insert) saveIdentity(ctx context.Context, candidate insertid.Identity) outcome {
	return i.followDefinition(ctx, func() outcome {
		request := i.makeRequest(candidate)
		if candidate.Refusal == nil {
			return i.writeOrQueue(ctx, request)
		}
		switch result, _ := request.LookUp(ctx, i.service.config.Shards); {
		case insertid.HasRows(result.Err):
			return outcome{err: candidate.Refusal}
		case errors.Is(result.Err, insertid.ErrAbsent):
			return outcome{err: shard.ErrTokenConflict}
		default:
			return outcome{err: result.Err}
		}
	})
}

// followDefinition repeats attempt with the definition that the shard expects.
func (i *Insert) followDefinition(ctx context.Context, attempt func() outcome) outcome {
	for {
		i.admission.releaseCPU()
		result := attempt()
		if !errcode.Is(result.err, shard.VersionPassed) || i.hasOtherAttempt() {
			return result
		}
		if err := i.replan(ctx, result.err); err != nil {
			return outcome{err: err}
		}
	}
}

func (i *Insert) writeRows(ctx context.Context, target insertid.Request) outcome {
	if target.FormerShards != nil {
		return i.writeMovedToken(ctx, target, runLookup, i.writeToShard)
	}
	return i.writeToShard(ctx, target)
}

func (i *Insert) writeToShard(ctx context.Context, target insertid.Request) outcome {
	request := i.makeCommitRequest(ctx, target)
	if err := i.admission.assignShard(i.getShareKey(request.Shard)); err != nil {
		return i.settleRefusal(request, outcome{err: err})
	}
	if i.spill != nil {
		return i.settleRefusal(request, i.commitSpilled(request))
	}
	i.admission.dropEstimate()
	return i.settleRefusal(request, i.service.commitBuffered(request))
}

func (i *Insert) selectShard(target insertid.Identity) int { return i.findHomes(target).Present }

func (i *Insert) findHomes(target insertid.Identity) growth.Homes {
	switch chosenShard := cmp.Or(i.options.ShardID, target.ChosenShard); {
	case !target.Stream.IsZero():
		return growth.Homes{Present: stream.FindShard(i.table, target.Stream.Name, target.Stream.From)}
	case chosenShard == 0 && target.IsToken:
		return growth.FindHomes(i.table, target.RoutingID)
	default:
		return growth.Homes{Present: cmp.Or(chosenShard, identity.SelectShard(target.RoutingID, i.table.GetOriginalShardCount()))}
	}
}

func (i *Insert) makeRequest(target insertid.Identity) insertid.Request {
	homes, assignmentHash := i.findHomes(target), i.assignment.ComputeHash(&i.input, len(i.partitions))
	if target.IsDerived {
		assignmentHash = i.derivedAssignment.ComputeHash(len(i.partitions))
	}
	return insertid.Request{
		Identity: target, Table: i.table, Shard: homes.Present, FormerShards: homes.Former,
		PartitionIDs:   column.MapSlice(i.partitions, func(partition *partitionRows) string { return partition.id }),
		AssignmentHash: assignmentHash,
	}
}

func (i *Insert) makeCommitRequest(ctx context.Context, request insertid.Request) *commitRequest {
	queueLane := i.admission.lane
	if i.admission.isBusy && len(i.partitions) >= scatteredPartitionCount && i.admission.bufferedBytes > maxForwardedBytes {
		queueLane = &i.service.bulkLane // Such a backfill is too slow to be known by its volume.
	} else if i.admission.bufferedBytes <= maxTinyInsertBytes && i.spill == nil && i.options.Priority == 0 {
		queueLane = &i.service.liveLane
	}
	return &commitRequest{
		ctx: ctx, Request: request, partitions: i.partitions,
		sizeBytes: i.admission.bufferedBytes, lane: queueLane, deadline: i.admission.deadline, priority: i.options.Priority,
		isForwarded: i.hasOtherAttempt(), isThrottled: i.spill != nil || i.admission.bufferedBytes > maxForwardedBytes,
		isCounted: i.options.IsCounted, usesMergeReserve: i.options.UsesMergeReserve,
		newRowsError: i.newRowsError, isVersionChecked: i.checkVersion != nil, interval: i.interval,
	}
}
