package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	insertidentity "lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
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
	if i.input.deferredError != nil {
		return i.settleInputError(ctx)
	}
	if i.result.RowCount == 0 {
		return Result{}, nil
	}
	timeout := insertTimeout + time.Duration(max(i.totalChargedBytes, i.result.RowCount*sortBytesPerRow))*insertTimeoutPerByte
	ctx, cancel := context.WithTimeout(ctx, timeout-i.admission.waitTime)
	defer cancel()
	i.isHashComplete = true
	i.admission.estimateTimer.Stop()
	var result outcome
	var lookups []identity
	for identity := range i.listIdentities() {
		if identity.isLookup {
			lookups = append(lookups, identity)
			continue
		}
		result = i.commitIdentity(ctx, identity, lookups)
		if errors.Is(result.err, shard.ErrTokenConflict) && i.options.FallbackToken != "" && !i.hasTokenIdentity() {
			// Only the lookups recognize an attempt with other derived defaults, and one can have been saved after them.
			result = i.commitIdentity(ctx, identity, lookups)
		}
		if !errors.Is(result.err, shard.ErrTokenConflict) {
			break
		}
	}
	if errors.Is(result.err, shard.ErrTokenConflict) && !i.hasTokenIdentity() {
		result.err = errAmbiguousInput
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

// commitIdentity saves the rows under identity, or the one of lookups that has some, with the definition that the shard expects.
func (i *Insert) commitIdentity(ctx context.Context, identity identity, lookups []identity) (result outcome) {
	for {
		if request := i.makeCommitRequest(ctx, identity); identity.omitsAddedColumns {
			result = outcome{err: i.service.explainTokenConflict(request)}
		} else {
			result = i.submitRequest(request, lookups)
		}
		if errors.Is(result.err, errLookupsOutdated) && !errcode.Is(result.err, errcode.UnknownStatusOfInsert) {
			continue
		}
		if !errcode.Is(result.err, shard.VersionPassed) {
			return result
		}
		if err := i.replan(ctx, result.err); err != nil {
			return outcome{err: err}
		}
	}
}

func (i *Insert) submitRequest(request *commitRequest, lookups []identity) outcome {
	i.admission.releaseCPU()
	lookupRequests := i.listLookups(request, lookups)
	i.guardLookups(request, lookupRequests)
	switch earlier, result := i.service.findEarlierAttempt(request.ctx, lookupRequests); {
	case errors.Is(result.err, errBlockPartial):
		if earlier.isRequest {
			earlier.addContentIDs(request)
		}
		request = earlier
	case errors.Is(result.err, shard.ErrTokenConflict) && earlier.isEarlierToken:
		return outcome{err: errFallbackTokenConflict}
	case !errors.Is(result.err, errBlockAbsent):
		return result
	case earlier != nil: // Only in that shard can a backup of the dropped rows find their retry.
		request = earlier
	}
	if request.hasOutdatedLookups(i.service.getSalvageLookupTicket(request)) {
		return outcome{err: errLookupsOutdated}
	}
	if i.spill != nil {
		return i.settleRefusal(request, i.commitSpilled(request))
	}
	i.admission.dropEstimate()
	return i.settleRefusal(request, i.service.commitBuffered(request))
}

// addContentIDs makes the lookup of a FallbackToken write its absent partitions under the IDs of content too. Its generation
// and origin replace its unlimited window, in which those IDs would match every equal insert.
func (r *commitRequest) addContentIDs(content *commitRequest) {
	if r.tokenID != (schema.BlockID{}) {
		r.blockID, r.tokenID = cmp.Or(content.keys.RequestID, content.aliasID), schema.BlockID{}
	}
	if content.aliasID != r.blockID {
		r.addID(content.aliasID)
	}
	r.addID(content.blockID)
	r.window, r.precedesFence = manifest.Window{}, r.shard != content.shard
}

var (
	errBlockAbsent  = errors.New("the shard has no rows of the block ID")
	errBlockDropped = fmt.Errorf("%w, but had some within the window", errBlockAbsent)
	errBlockPartial = errors.New("the shard lacks some partitions of the block ID")

	errFallbackTokenConflict = errcode.New(errcode.IncorrectData, "insert_fallback_token was used for other values before a column of the table was dropped")

	errAmbiguousInput = errcode.New(errcode.IncorrectData, "the same input without column names was saved before the columns of the table changed, "+
		"and now has other values; if this is a new insert and not a retry, list its columns or give it an insert_deduplication_token")
	errAmbiguousToken = errcode.New(errcode.IncorrectData, "insert_deduplication_token was used before the upgrade for these rows without their values of "+
		"added columns, and those values are not stored; if this is a retry, do not send it under a new token, because its other values are saved")
)

// explainTokenConflict returns the error for a conflicting token. request has omitsAddedColumns.
func (s *Service) explainTokenConflict(request *commitRequest) error {
	switch found, result := s.findEarlierAttempt(request.ctx, []*commitRequest{request}); {
	case errors.Is(result.err, errBlockAbsent), errors.Is(result.err, shard.ErrTokenConflict):
		return shard.ErrTokenConflict
	case found == nil:
		return result.err
	}
	return errAmbiguousToken
}

// lookUpBlock writes nothing. Its outcome is a duplicate, errBlockAbsent, errBlockPartial or a refusal. It updates passedFences,
// and gives the lookup of a FallbackToken the generation and the origin of a partial insert.
func (s *Service) lookUpBlock(ctx context.Context, request *commitRequest) outcome {
	result := s.config.Shards.Insert(ctx, shard.InsertRequest{
		Table: request.table, Shard: request.shard, Blocks: []shard.Block{request.getBlock()}, Role: request.getLookupRole(),
		Build: func(_ context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
			s.salvageLookupTickets.Store(request.getGroup(), selections[0].SalvageLookupTicket)
			if len(selections[0].SavedPartitions)+len(selections[0].ExpiredPartitions) > 0 {
				if request.isRequest {
					request.generation, request.keys.OriginID = selections[0].Generation, selections[0].OriginID
				}
				return nil, nil, errBlockPartial
			}
			if !selections[0].IsFenceInWindow {
				s.passedFences.Store(request.getFence())
			}
			originID := selections[0].OriginID // It is 0 if the dropped attempt is from before the upgrade.
			if originID != request.keys.OriginID && (!request.isLookup || request.isLegacy && originID == 0) {
				return nil, nil, errBlockDropped
			}
			return nil, nil, errBlockAbsent
		},
	})[0]
	return outcome{isDuplicate: result.Duplicate, err: result.Err}
}

func (i *Insert) makeCommitRequest(ctx context.Context, identity identity) *commitRequest {
	return &commitRequest{
		ctx: ctx, table: i.table, identity: identity, partitions: i.partitions, statementID: i.getStatementID(), assignmentHash: i.computeAssignmentHash(),
		shard:     cmp.Or(i.options.ShardID, insertidentity.SelectShard(identity.routingID, i.table.ShardCount)),
		sizeBytes: i.admission.bufferedBytes, lane: i.admission.lane, deadline: i.admission.deadline, priority: i.options.Priority,
	}
}
