package ingest

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// A retry across RENAME or EXCHANGE reaches a table that lacks its token, and can have a copy of its rows. The table that had the name
// before, its predecessor, has the token. Nothing shows whether the rows were copied, so such an insert is neither new nor a duplicate.

// checkPredecessors refuses a complete insert whose token only a predecessor of its table has. See ddl.State.ListPredecessors.
func (i *Insert) checkPredecessors(ctx context.Context) error {
	predecessors := i.listPredecessors()
	if predecessors == nil {
		return nil
	}
	i.admission.releaseCPU()
	request := i.makeRequest(i.hasher.MakeTokenIdentity())
	refusal := cmp.Or(wait.RunAll(len(predecessors), len(predecessors), func(index int) error {
		return i.checkPredecessor(ctx, request, predecessors[index])
	})...)
	if refusal == nil {
		return nil
	}
	switch result, _ := request.LookUp(ctx, i.service.config.Shards); {
	case insertid.HasRows(result.Err) || errors.Is(result.Err, shard.ErrTokenConflict) || errors.Is(result.Err, shard.ErrOtherSeed):
		return nil // The record of the table itself decides.
	case errcode.IsRetryable(refusal):
		return refusal
	case errcode.Is(result.Err, shard.VersionPassed):
		_, err := i.resolveAgain(ctx, result.Err)
		return cmp.Or(err, i.createOutdatedError())
	case !errors.Is(result.Err, insertid.ErrAbsent):
		return result.Err
	}
	// This node can have missed a TRUNCATE, or the drop of the predecessor.
	if _, err := i.resolveAgain(ctx, refusal); err != nil {
		return err
	}
	if !slices.EqualFunc(predecessors, i.listPredecessors(), func(a, b *schema.Table) bool { return a.UUID == b.UUID }) {
		return i.checkPredecessors(ctx)
	}
	return refusal
}

func (i *Insert) listPredecessors() []*schema.Table {
	if i.service.config.ListPredecessors == nil || i.options.IsFallbackTokenUnused {
		return nil
	}
	return i.service.config.ListPredecessors(i.table, func() []string {
		return column.MapSlice(i.partitions, func(partition *partitionRows) string { return partition.id })
	}, time.Now().Unix())
}

// checkPredecessor returns nil unless predecessor can have an attempt of request. It only reads the insert.
func (i *Insert) checkPredecessor(ctx context.Context, request insertid.Request, predecessor *schema.Table) error {
	homes := growth.FindHomes(predecessor, request.RoutingID)
	if i.options.ShardID != 0 {
		homes = growth.Homes{Present: i.options.ShardID}
	}
	request.Table, request.FormerShards = predecessor, nil
	for _, request.Shard = range append(slices.Clip(homes.Former), homes.Present) {
		if request.Shard > predecessor.ShardCount {
			continue
		}
		switch err := i.lookUpInPredecessor(ctx, request); {
		case errors.Is(err, insertid.ErrAbsent):
		case errors.Is(err, shard.ErrTokenConflict) && hasComparableHashes(predecessor, i.table): // The token was used for other values.
		case insertid.HasRows(err) || errors.Is(err, shard.ErrTokenConflict) || errors.Is(err, shard.ErrOtherSeed):
			return errcode.New(errcode.BadArguments, "the token of this insert is saved in table %s, which had the name %s until a recent RENAME or EXCHANGE; "+
				"nothing was stored, and %[2]s lacks these rows unless they were copied; to store them there, use a new token or set insert_is_first_attempt = 1",
				predecessor.GetQualifiedName(), i.table.GetQualifiedName())
		default:
			return errcode.New(errcode.TableIsReadOnly, "table %s had the name %s until a recent RENAME or EXCHANGE, and the lookup of the token in it has failed; "+
				"retry the insert: %v", predecessor.GetQualifiedName(), i.table.GetQualifiedName(), err)
		}
	}
	return nil
}

// lookUpInPredecessor returns the outcome of request.LookUp. A shard that the insert queue bypasses counts as not having the token.
func (i *Insert) lookUpInPredecessor(ctx context.Context, request insertid.Request) error {
	lookUp := func(ctx context.Context) error {
		result, _ := request.LookUp(ctx, i.service.config.Shards)
		return result.Err
	}
	if !i.canQueue() || request.Shard > i.table.ShardCount {
		return lookUp(ctx)
	}
	if !i.getMonitor().isBypassed(request.Shard) {
		if result := i.runWatchedLookup(ctx, request.Shard, lookUp); result.bypassedShard == 0 {
			return result.err
		}
	}
	return insertid.ErrAbsent
}

// hasComparableHashes reports whether the same values have the same hashes in both tables.
func hasComparableHashes(a, b *schema.Table) bool {
	return !a.Deduplication.HasChangedColumns() && !b.Deduplication.HasChangedColumns() && slices.EqualFunc(a.Columns, b.Columns, func(a, b schema.Column) bool {
		return a.ID == b.ID && a.Name == b.Name && a.Type.Equal(b.Type) && a.DefaultKind == b.DefaultKind
	})
}
