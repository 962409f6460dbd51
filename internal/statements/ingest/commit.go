package ingest

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const (
	// insertTimeout bounds the wait for admission plus the time from the last row to the outcome, failovers included. It
	// stays below the 30 s after which the least tolerant client gives up. It grows with the size of the rows.
	insertTimeout        = 20 * time.Second
	insertTimeoutPerByte = 100 * time.Nanosecond
)

// Commit saves the rows and ends the insert. The code of an error says whether the insert was refused, or
// its outcome is unknown (UnknownStatusOfInsert). An insert without rows succeeds and writes nothing.
// Nothing is saved once the client connection of ctx has closed.
func (i *Insert) Commit(ctx context.Context) (Result, error) {
	defer i.Abort()
	if i.result.RowCount == 0 {
		return Result{}, nil
	}
	timeout := insertTimeout + time.Duration(max(i.result.SizeBytes, i.result.RowCount*sortBytesPerRow))*insertTimeoutPerByte
	ctx, cancel := context.WithTimeout(ctx, timeout-i.admission.waitTime)
	defer cancel()
	i.isHashComplete = true
	var result outcome
	for identity := range i.listIdentities() {
		result = i.commitIdentity(ctx, identity)
		if !errors.Is(result.err, shard.ErrTokenConflict) {
			break
		}
	}
	if errcode.Is(result.err, errcode.TimeoutExceeded) {
		result.err = refuseForOverload("it was not saved within %v", timeout.Round(time.Second))
	}
	i.admission.recordOutcome(result)
	if result.err != nil {
		return Result{}, result.err
	}
	i.result.Duplicate = result.isDuplicate
	if !result.isDuplicate {
		insertedRows.Add(float64(i.result.RowCount))
	}
	return i.result, nil
}

// commitIdentity saves the rows under one identity, with the definition that the shard expects.
func (i *Insert) commitIdentity(ctx context.Context, identity identity) (result outcome) {
	for {
		if request := i.makeCommitRequest(ctx, identity); i.spill != nil {
			result = i.commitSpilled(request)
		} else {
			i.admission.releaseCPU()
			i.admission.dropEstimate()
			result = i.service.commitBuffered(request)
		}
		if !errcode.Is(result.err, shard.VersionPassed) {
			return result
		}
		if err := i.replan(ctx, result.err); err != nil {
			return outcome{err: err}
		}
	}
}

func (i *Insert) makeCommitRequest(ctx context.Context, identity identity) *commitRequest {
	return &commitRequest{
		ctx: ctx, table: i.table, identity: identity, partitions: i.partitions,
		shard:     cmp.Or(i.options.ShardID, selectShard(identity.blockID, i.table.ShardCount)),
		sizeBytes: i.admission.bufferedBytes, lane: i.admission.lane, deadline: i.admission.deadline, priority: i.options.Priority,
	}
}
