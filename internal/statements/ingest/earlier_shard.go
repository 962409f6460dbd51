package ingest

import (
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const maxConcurrentLookups = 32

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
		return hasAdded || isUnframed || i.hasSkippedField ||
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

// lookUpBeforeFence is lookUpBlock for an attempt from before the shard's fence. It omits a shard that has answered that
// every such insert has left the window.
func (s *Service) lookUpBeforeFence(request *commitRequest) outcome {
	group, fence := manifest.GroupID{Table: request.table.UUID, Shard: request.shard}, windowFence{request.table.FenceVersion, request.window}
	if passedFence, _ := s.passedFences.Load(group); passedFence == fence {
		return outcome{err: errFencePassed}
	}
	result := s.lookUpBlock(request)
	if errors.Is(result.err, errFencePassed) {
		s.passedFences.Store(group, fence)
	}
	return result
}

// findEarlierShard returns the shard, besides that of request, that has an attempt with its alias, or 0.
func (s *Service) findEarlierShard(request *commitRequest) (shardNumber int, err error) {
	lookupErrors := wait.RunAll(maxConcurrentLookups, request.table.ShardCount, func(index int) error {
		lookup := *request
		if lookup.shard = index + 1; lookup.shard == request.shard {
			return errBlockAbsent
		}
		return s.lookUpBeforeFence(&lookup).err
	})
	for index, lookupErr := range lookupErrors {
		isCause := func(cause error) bool { return errors.Is(lookupErr, cause) }
		if slices.ContainsFunc([]error{nil, errBlockPartial, shard.ErrTokenConflict, shard.ErrDetached, shard.ErrMovedPartitions}, isCause) {
			return index + 1, nil
		}
		if !isCause(errBlockAbsent) {
			err = lookupErr
		}
	}
	return 0, err
}
