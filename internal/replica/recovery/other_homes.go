package recovery

import (
	"context"
	"errors"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/growth"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/protocol/stream"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// listHomeLookups returns the lookups of block in the other homes of its token. Only the command of an operator makes them,
// because salvage holds an insert whose token has moved.
func (r *replayer) listHomeLookups(block manifest.Block) (lookups []retryLookup) {
	if !r.isCommanded {
		return nil
	}
	for _, home := range growth.ListOtherHomes(r.table, r.group.ID.Shard, block) {
		lookups = append(lookups, retryLookup{home: home, block: block})
	}
	return lookups
}

// checkLaterHomes fails if a later home of lookups can still get rows back. A further forced restore could adopt a retry that the home lacks now.
func (g *groupClient) checkLaterHomes(ctx context.Context, lookups []retryLookup) error {
	var homes []int
	for _, lookup := range lookups {
		if lookup.home > g.ID.Shard && !slices.Contains(homes, lookup.home) {
			homes = append(homes, lookup.home)
		}
	}
	snapshots, err := g.Shards.ReadStreamsOfShards(ctx, g.ID.Table, homes, stream.Selector{})
	for home, snapshot := range snapshots {
		if snapshot.MayLackRows {
			return errcode.New(errcode.TableIsReadOnly, "shard %d can have retries of these inserts, but has salvage pending, or a replica that has not rejoined since a forced restore", home)
		}
	}
	return err
}

// findInHome returns those of lookups whose insert their home has, wholly or partly. It commits an entry without rows, so that a deposed leader
// cannot answer. Other values under a token are no match, because inserts that name their shards can share one.
func (g *groupClient) findInHome(ctx context.Context, table *schema.Table, lookups []retryLookup) (matches []retryLookup, err error) {
	// Two attempts with one token can differ in their hashes. In one request, the second would be a duplicate of the first, although that is absent.
	var distinct, repeated []retryLookup
	hasID := map[schema.BlockID]bool{}
	for _, lookup := range lookups {
		if hasID[lookup.block.ID] {
			repeated = append(repeated, lookup)
		} else {
			distinct, hasID[lookup.block.ID] = append(distinct, lookup), true
		}
	}
	if lookups = distinct; repeated != nil {
		if matches, err = g.findInHome(ctx, table, repeated); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	blocks, isPartial := make([]shard.Block, len(lookups)), make([]bool, len(lookups))
	for index, lookup := range lookups {
		blocks[index] = lookup.block
	}
	outcomes := g.Shards.Insert(ctx, shard.InsertRequest{
		Table: table, Shard: lookups[0].home, Role: reservation.SalvageLookup, Blocks: blocks,
		Build: func(_ context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
			for _, selection := range selections {
				isPartial[selection.Block] = len(selection.SavedPartitions) > 0
			}
			return nil, nil, nil
		},
	})
	for index, outcome := range outcomes {
		hasRows := slices.ContainsFunc([]error{shard.ErrDetached, shard.ErrMovedPartitions, shard.ErrOtherSeed}, func(verdict error) bool { return errors.Is(outcome.Err, verdict) })
		if hasRows || outcome.Duplicate || isPartial[index] {
			matches = append(matches, lookups[index])
		} else if outcome.Err != nil && !errors.Is(outcome.Err, shard.ErrTokenConflict) {
			return nil, outcome.Err
		}
	}
	return matches, nil
}
