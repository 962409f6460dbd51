package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// excludeRetriedInserts removes from the scans of files each insert from before a change of the columns whose input another
// shard has. The change can have sent its retry there. It returns the files that have such an insert.
func (g *group) excludeRetriedInserts(ctx context.Context, table *schema.Table, files []*replay.File) (map[*replay.File]bool, error) {
	hasExcludedInsert := map[*replay.File]bool{}
	if files == nil || !canRetryInOtherShard(table) {
		return hasExcludedInsert, nil
	}
	insertsByAlias, isExcluded := map[schema.BlockID][]equalInsert{}, map[manifest.Block]bool{}
	err := replay.ScanChunks(files, func(file *replay.File, insert replay.Insert) {
		if aliasID := schema.BlockID(insert.Block.ContentHash); insert.Block.HasAlias && insert.TableVersion < table.FenceVersion {
			insertsByAlias[aliasID] = append(insertsByAlias[aliasID], equalInsert{insert, file})
		}
	}, func() error {
		defer clear(insertsByAlias)
		foundIDs, err := g.findIDsInOtherShards(ctx, table, slices.Collect(maps.Keys(insertsByAlias)))
		for _, aliasID := range foundIDs {
			for _, insert := range insertsByAlias[aliasID] {
				var existing []manifest.Range
				if g.runLocked(func() { existing, err = g.findExistingRows(insert) }); err != nil {
					return err
				}
				if existing == nil {
					isExcluded[insert.Block], hasExcludedInsert[insert.file] = true, true
					g.logger.Warn("another shard has an insert with the input of a salvaged one", "path", insert.file.Name,
						"block_id", fmt.Sprintf("%x", insert.Block.ID[:]), "rows", insert.RowCount)
				}
			}
		}
		return err
	})
	for file := range hasExcludedInsert {
		scanInserts := file.ScanInserts
		file.ScanInserts = func(visit func(replay.Insert) error) error {
			return scanInserts(func(insert replay.Insert) error {
				if isExcluded[insert.Block] {
					return nil
				}
				return visit(insert)
			})
		}
	}
	return hasExcludedInsert, err
}

func canRetryInOtherShard(table *schema.Table) bool {
	return table.ShardCount > 1 && (table.Deduplication.FirstAddedColumnID != 0 || len(table.Deduplication.DroppedColumns) > 0)
}

// checkNotRetried repeats the lookups of excludeRetriedInserts under the ticket of batch, which excludes later retries.
// It fails if one was saved in between. The next attempt of the salvage leaves that insert out.
func (g *group) checkNotRetried(ctx context.Context, table *schema.Table, batch replay.Batch, selections []shard.Selection) error {
	if !canRetryInOtherShard(table) {
		return nil
	}
	isAlias := map[schema.BlockID]bool{}
	for _, selection := range selections {
		if block := batch.Blocks[selection.Block]; block.HasAlias && len(selection.SavedPartitions) == 0 && batch.MinTableVersions[block] < table.FenceVersion {
			isAlias[schema.BlockID(block.ContentHash)] = true
		}
	}
	foundIDs, err := g.findIDsInOtherShards(ctx, table, slices.Collect(maps.Keys(isAlias)))
	if len(foundIDs) > 0 {
		return fmt.Errorf("other shards have saved the input of %d inserts during their salvage", len(foundIDs))
	}
	return err
}

// findIDsInOtherShards returns those of the distinct blockIDs of which another shard has rows, of any age.
func (g *group) findIDsInOtherShards(ctx context.Context, table *schema.Table, blockIDs []schema.BlockID) (foundIDs []schema.BlockID, err error) {
	for chunk := range slices.Chunk(blockIDs, shard.MaxBlockCount) {
		for shardNumber := 1; shardNumber <= table.ShardCount; shardNumber++ {
			if shardNumber == g.id.Shard {
				continue
			}
			found, err := g.findIDsInShard(ctx, table, shardNumber, chunk)
			if err != nil {
				return nil, fmt.Errorf("look for retries in shard %d: %w", shardNumber, err)
			}
			foundIDs = append(foundIDs, found...)
		}
	}
	return foundIDs, nil
}

// findIDsInShard commits an entry without rows, so that a deposed leader cannot answer.
func (g *group) findIDsInShard(ctx context.Context, table *schema.Table, shardNumber int, blockIDs []schema.BlockID) (foundIDs []schema.BlockID, err error) {
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	outcomes := g.host.config.Shards.Insert(ctx, shard.InsertRequest{
		Table: table, Shard: shardNumber, Role: replication.SalvageLookup,
		Blocks: column.MapSlice(blockIDs, func(id schema.BlockID) shard.Block {
			return shard.Block{ID: id, Window: manifest.Window{Seconds: math.MaxUint32}}
		}),
		Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) { return nil, nil, nil },
	})
	for index, outcome := range outcomes {
		verdicts := []error{nil, shard.ErrDetached, shard.ErrMovedPartitions, shard.ErrTokenConflict}
		if !slices.ContainsFunc(verdicts, func(verdict error) bool { return errors.Is(outcome.Err, verdict) }) {
			return nil, outcome.Err
		}
		if outcome.Duplicate || outcome.Err != nil {
			foundIDs = append(foundIDs, blockIDs[index])
		}
	}
	return foundIDs, nil
}
