package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// excludeRetriedInserts removes from the scans of files each insert from before a change of the columns whose retry is saved
// where the replay would miss it: in another shard, or under other IDs. It returns the files that have such an insert.
func (g *Salvager) excludeRetriedInserts(ctx context.Context, table *schema.Table, files []*replay.File) (map[*replay.File]bool, error) {
	hasExcludedInsert := map[*replay.File]bool{}
	if files == nil || !canMissRetry(table) {
		return hasExcludedInsert, nil
	}
	insertsByLookup, isExcluded := map[retryLookup][]equalInsert{}, map[manifest.Block]bool{}
	err := replay.ScanChunks(files, func(file *replay.File, insert replay.Insert) {
		for _, lookup := range listRetryLookups(table, insert.Block, insert.TableVersion) {
			insertsByLookup[lookup] = append(insertsByLookup[lookup], equalInsert{insert, file})
		}
	}, func() error {
		defer clear(insertsByLookup)
		matches, err := g.findRetries(ctx, table, slices.Collect(maps.Keys(insertsByLookup)))
		for _, lookup := range matches {
			for _, insert := range insertsByLookup[lookup] {
				var existing []manifest.Range
				if g.Group.RunLocked(func() { existing, err = g.findExistingRows(insert) }); err != nil {
					return err
				}
				if existing == nil {
					isExcluded[insert.Block], hasExcludedInsert[insert.file] = true, true
					g.Logger.Warn("the table has an insert with the input of a salvaged one", "path", insert.file.Name,
						"block_id", fmt.Sprintf("%x", insert.Block.ID[:]), "rows", insert.RowCount)
				}
			}
		}
		return err
	})
	for file := range hasExcludedInsert {
		filterInserts(file, func(insert replay.Insert) bool { return !isExcluded[insert.Block] })
	}
	return hasExcludedInsert, err
}

func canRetryInOtherShard(table *schema.Table) bool {
	return table.ShardCount > 1 && (table.Deduplication.FirstAddedColumnID != 0 || len(table.Deduplication.DroppedColumns) > 0)
}

func canMissRetry(table *schema.Table) bool {
	return canRetryInOtherShard(table) || len(table.Deduplication.DroppedColumns) > 0
}

// retryLookup is a block ID that the retry of a salvaged insert has after a change of the columns.
type retryLookup struct {
	blockID          schema.BlockID
	tokenID          schema.BlockID // See manifest.Block.
	includesOwnShard bool           // The replay itself does not look up blockID.
}

// listRetryLookups returns the lookups for block, which was saved at insertVersion.
func listRetryLookups(table *schema.Table, block manifest.Block, insertVersion uint64) []retryLookup {
	switch {
	case insertVersion >= table.FenceVersion:
	case block.HasAlias && canRetryInOtherShard(table):
		return []retryLookup{{blockID: schema.BlockID(block.ContentHash)}}
	case !block.HasAlias && block.Keys.RequestID != schema.BlockID{} && len(table.Deduplication.DroppedColumns) > 0:
		valueHash, inputHash := block.ContentHash.RestoreHashes(schema.ContentHash(block.Keys.RequestID))
		return []retryLookup{
			{blockID: window.MakeRequestID(block.ID, schema.MakeContentID(cmp.Or(inputHash, valueHash))), includesOwnShard: true},
			{blockID: schema.MakeContentID(valueHash), tokenID: block.ID, includesOwnShard: true},
		}
	}
	return nil
}

// checkNotRetried repeats the lookups of excludeRetriedInserts under the ticket of batch, which excludes later retries.
// It fails if one was saved in between. The next attempt of the salvage leaves that insert out.
func (g *Salvager) checkNotRetried(ctx context.Context, table *schema.Table, batch replay.Batch, selections []shard.Selection) error {
	isRequested := map[retryLookup]bool{}
	for _, selection := range selections {
		block := batch.Blocks[selection.Block]
		for _, lookup := range listRetryLookups(table, block, batch.MinTableVersions[block]) {
			if len(selection.SavedPartitions) == 0 {
				isRequested[lookup] = true
			}
		}
	}
	matches, err := g.findRetries(ctx, table, slices.Collect(maps.Keys(isRequested)))
	if len(matches) > 0 {
		return fmt.Errorf("the retries of %d inserts were saved during their salvage", len(matches))
	}
	return err
}

// findRetries returns those of the distinct lookups of which a shard has rows, of any age.
func (g *Salvager) findRetries(ctx context.Context, table *schema.Table, lookups []retryLookup) (matches []retryLookup, err error) {
	for shardNumber := 1; shardNumber <= table.ShardCount; shardNumber++ {
		isSkipped := func(lookup retryLookup) bool { return shardNumber == g.ID.Shard && !lookup.includesOwnShard }
		for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(lookups), isSkipped), shard.MaxBlockCount) {
			found, err := g.findIDsInShard(ctx, table, shardNumber, chunk)
			if err != nil {
				return nil, fmt.Errorf("look for retries in shard %d: %w", shardNumber, err)
			}
			matches = append(matches, found...)
		}
	}
	return matches, nil
}

// findIDsInShard commits an entry without rows, so that a deposed leader cannot answer.
func (g *Salvager) findIDsInShard(ctx context.Context, table *schema.Table, shardNumber int, lookups []retryLookup) (matches []retryLookup, err error) {
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	blocks := make([]shard.Block, len(lookups))
	for index, lookup := range lookups {
		blocks[index] = shard.Block{ID: lookup.blockID, TokenID: lookup.tokenID, Window: manifest.Window{Seconds: math.MaxUint32}}
		blocks[index].Generation = uint32(index) // Equal IDs and generations would share one verdict. With a Window, the leader ignores it.
	}
	outcomes := g.Shards.Insert(ctx, shard.InsertRequest{
		Table: table, Shard: shardNumber, Role: replication.SalvageLookup, Blocks: blocks,
		Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) { return nil, nil, nil },
	})
	for index, outcome := range outcomes {
		verdicts := []error{nil, shard.ErrDetached, shard.ErrMovedPartitions, shard.ErrTokenConflict}
		if !slices.ContainsFunc(verdicts, func(verdict error) bool { return errors.Is(outcome.Err, verdict) }) {
			return nil, outcome.Err
		}
		if outcome.Duplicate || outcome.Err != nil {
			matches = append(matches, lookups[index])
		}
	}
	return matches, nil
}
