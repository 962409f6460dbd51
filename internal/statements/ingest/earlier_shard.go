package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// lookupCancelDelay is how long other lookups continue after one has found rows. A canceled one leaves its ticket open.
const lookupCancelDelay = time.Second

// windowFence names the last change of a table's columns, and the window that must pass after it.
type windowFence struct {
	fenceVersion uint64
	window       manifest.Window
}

// canChangeShard reports whether the values of the insert choose among several shards.
func (i *Insert) canChangeShard() bool {
	return i.identityKind == contentIdentity && i.options.ShardID == 0 && i.table.ShardCount > 1
}

// mayHaveEarlierShard reports whether a definition before the present one can have read the input as other values of the original columns.
func (i *Insert) mayHaveEarlierShard() bool {
	if !i.canChangeShard() || i.input.hasher == nil {
		return false
	}
	table := i.table
	droppedColumns, firstAddedID := table.Deduplication.DroppedColumns, table.Deduplication.FirstAddedColumnID
	hasDropped, hasAdded := len(droppedColumns) > 0, firstAddedID != 0
	isUnframed := i.isPositional() && i.input.framing != exactFraming
	if hasDropped {
		return hasAdded || isUnframed || i.hasSkippedField || i.convertsDroppedField || table.Deduplication.HasDroppedSessionDefault ||
			slices.ContainsFunc(droppedColumns, func(c schema.Column) bool { return format.CanShadowField(c.Name, i.fields) })
	}
	for _, added := range table.Columns {
		if !hasAdded || added.ID < firstAddedID {
			continue
		}
		otherFields := slices.DeleteFunc(slices.Clone(i.fields), func(field column.Field) bool { return field.Name == added.Name })
		if isUnframed && i.canMisalignRetry() || format.CanShadowField(added.Name, otherFields) {
			return true
		}
	}
	return false
}

func (r *commitRequest) getFence() (manifest.GroupID, windowFence) {
	return r.getGroup(), windowFence{r.table.FenceVersion, r.window}
}

// hasPassedFence reports whether every insert from before the fence is known to have left the window in the shard of request.
func (s *Service) hasPassedFence(request *commitRequest) bool {
	group, fence := request.getFence()
	passedFence, _ := s.passedFences.Load(group)
	return passedFence == fence || s.isFenceRecorded(request.table)
}

// listLookups returns the requests that can find an earlier attempt which request itself would miss.
func (i *Insert) listLookups(request *commitRequest, identities []identity) (lookups []*commitRequest) {
	for _, identity := range identities {
		lookup := i.makeCommitRequest(request.ctx, identity)
		lookup.isLookup = !identity.hasEarlierScope && !identity.isEarlierToken // Its conflicts and dropped rows count like those of request.
		findsRequestByInput := identity.isRequest && identity.tokenID == schema.BlockID{} && i.mayRepeatRequest()
		if (identity.hasEarlierScope || findsRequestByInput) && i.mayHaveEarlierShard() {
			lookups = append(lookups, i.copyToShards(lookup)...)
		} else {
			lookups = append(lookups, lookup)
		}
	}
	if request.aliasID != (schema.BlockID{}) && i.mayHaveEarlierShard() {
		for _, lookup := range i.copyToShards(request) {
			if lookup.precedesFence = true; lookup.shard != request.shard {
				lookups = append(lookups, lookup)
			}
		}
	}
	lookups = slices.DeleteFunc(lookups, func(lookup *commitRequest) bool { return lookup.precedesFence && i.service.hasPassedFence(lookup) })
	if slices.ContainsFunc(lookups, func(lookup *commitRequest) bool { return lookup.shard != request.shard }) {
		lookups = append(lookups, request) // The failure of another shard must not hide a duplicate in this one.
	}
	return lookups
}

// copyToShards returns a copy of request for each shard that an attempt of the insert can have selected.
func (i *Insert) copyToShards(request *commitRequest) (copies []*commitRequest) {
	for index := range request.table.ShardCount {
		lookup := *request
		if lookup.shard = index + 1; i.options.ShardID == 0 || i.options.ShardID == lookup.shard {
			copies = append(copies, &lookup)
		}
	}
	return copies
}

// findEarlierAttempt returns the first of lookups that finds rows, and its outcome. Otherwise the outcome is a failure, or
// errBlockAbsent with the lookup that has found a dropped attempt, if any.
// No lookup depends on another, because the window of a healthy shard passes during the outage of any other.
func (s *Service) findEarlierAttempt(ctx context.Context, lookups []*commitRequest) (*commitRequest, outcome) {
	result := outcome{err: errBlockAbsent}
	if len(lookups) == 0 {
		return nil, result
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, hasRows := make([]outcome, len(lookups)), make([]bool, len(lookups))
	var running sync.WaitGroup
	for index, lookup := range lookups {
		running.Go(func() {
			outcomes[index] = s.lookUpBlock(ctx, lookup)
			isCause := func(cause error) bool { return errors.Is(outcomes[index].err, cause) }
			if lookup.isLookup && isCause(shard.ErrTokenConflict) { // The alias has found rows of another identity, which decides.
				outcomes[index].err = errBlockAbsent
			}
			if slices.ContainsFunc([]error{nil, errBlockPartial, shard.ErrTokenConflict, shard.ErrDetached, shard.ErrMovedPartitions}, isCause) {
				hasRows[index] = true
				time.AfterFunc(lookupCancelDelay, cancel)
			}
		})
	}
	running.Wait()
	var dropped *commitRequest
	for index, lookup := range lookups {
		if errors.Is(outcomes[index].err, errBlockDropped) {
			dropped = lookup
		}
		if hasRows[index] {
			return lookup, outcomes[index]
		}
		if !errors.Is(outcomes[index].err, errBlockAbsent) {
			result = outcomes[index]
		}
	}
	return dropped, result
}
