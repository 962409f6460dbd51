package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// excludeRetriedInserts removes from the scans of files each insert from before a change of the columns whose retry is saved
// where the replay would miss it: in another shard, or under other IDs. It returns the files that have such an insert.
func (r *replayer) excludeRetriedInserts(ctx context.Context, files []*replay.File) (map[*replay.File]bool, error) {
	g, table := r.group, r.table
	hasExcludedInsert := map[*replay.File]bool{}
	if files == nil || !table.Deduplication.HasChangedColumns() && table.Growths == nil {
		return hasExcludedInsert, nil
	}
	insertsByLookup, isExcluded := map[retryLookup][]equalInsert{}, map[manifest.Block]bool{}
	err := replay.ScanChunks(files, func(file *replay.File, insert replay.Insert) {
		for _, lookup := range r.listRetryLookups(insert.Block, insert.TableVersion) {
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
					g.Logger.Warn("the table has an insert with the input of a replayed one", "path", insert.file.Name,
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

// retryLookup is a block ID that the retry of a replayed insert has after a change of the columns.
type retryLookup struct {
	blockID          schema.BlockID
	tokenID          schema.BlockID // See manifest.Block.
	includesOwnShard bool           // The replay itself does not look up blockID.
	// home, if not 0, replaces the other fields by a lookup of block in that shard. See listHomeLookups.
	home  int
	block manifest.Block
}

// listRetryLookups returns the lookups for block, which was saved at insertVersion.
func (r *replayer) listRetryLookups(block manifest.Block, insertVersion uint64) []retryLookup {
	return append(r.listColumnLookups(block, insertVersion), r.listHomeLookups(block)...)
}

func (r *replayer) listColumnLookups(block manifest.Block, insertVersion uint64) []retryLookup {
	deduplication := &r.table.Deduplication
	switch {
	case insertVersion >= r.table.FenceVersion:
	case block.HasAlias:
		// A backup needs none: the retry of its dropped rows is written in their shard.
		if r.droppedFiles == nil && r.table.ShardCount > 1 && deduplication.HasChangedColumns() {
			return []retryLookup{{blockID: schema.BlockID(block.ContentHash)}}
		}
	case identity.MayHaveFallbackTokenID(block) && len(deduplication.DroppedColumns) > 0:
		return listFallbackLookups(block)
	}
	return nil
}

// listFallbackLookups returns the IDs of a retry of block, if an insert_fallback_token can have identified that because of a default such as now().
func listFallbackLookups(block manifest.Block) []retryLookup {
	valueHash, inputHash := block.ContentHash, schema.ContentHash{}
	if block.Keys.RequestID != (schema.BlockID{}) {
		valueHash, inputHash = block.ContentHash.RestoreHashes(schema.ContentHash(block.Keys.RequestID))
	}
	lookups := []retryLookup{
		{blockID: manifest.MakeOriginBlockID(window.MakeOriginID(block.ID, valueHash)), includesOwnShard: true},
		{blockID: schema.MakeContentID(valueHash), tokenID: block.ID, includesOwnShard: true},
	}
	for _, hash := range []schema.ContentHash{valueHash, inputHash} {
		if hash != (schema.ContentHash{}) {
			lookups = append(lookups, retryLookup{blockID: window.MakeRequestID(block.ID, schema.MakeContentID(hash)), includesOwnShard: true})
		}
	}
	return lookups
}

// checkNotRetried repeats the lookups of excludeRetriedInserts under the ticket of batch, which excludes later retries.
// It fails if one was saved in between. The next attempt of the replay leaves that insert out.
func (r *replayer) checkNotRetried(ctx context.Context, table *schema.Table, batch replay.Batch, selections []shard.Selection) error {
	isRequested := map[retryLookup]bool{}
	for _, selection := range selections {
		block := batch.Blocks[selection.Block]
		for _, lookup := range r.listRetryLookups(block, batch.MinTableVersions[block]) {
			if len(selection.SavedPartitions) == 0 {
				isRequested[lookup] = true
			}
		}
	}
	lookups := slices.Collect(maps.Keys(isRequested))
	if err := r.group.checkLaterHomes(ctx, lookups); err != nil {
		return err
	}
	matches, err := r.group.findRetries(ctx, table, lookups)
	if len(matches) > 0 {
		return fmt.Errorf("the retries of %d inserts were saved during their replay", len(matches))
	}
	return err
}

// findRetries returns those of the distinct lookups of which a shard has rows, of any age.
func (g *groupClient) findRetries(ctx context.Context, table *schema.Table, lookups []retryLookup) (matches []retryLookup, err error) {
	for shardNumber := 1; shardNumber <= table.ShardCount; shardNumber++ {
		hasOtherHome := func(lookup retryLookup) bool { return lookup.home != shardNumber }
		for chunk := range slices.Chunk(slices.DeleteFunc(slices.Clone(lookups), hasOtherHome), shard.MaxBlockCount) {
			found, err := g.findInHome(ctx, table, chunk)
			if err != nil {
				return nil, fmt.Errorf("look for moved tokens in shard %d: %w", shardNumber, err)
			}
			matches = append(matches, found...)
		}
		isSkipped := func(lookup retryLookup) bool {
			return lookup.home != 0 || shardNumber == g.ID.Shard && !lookup.includesOwnShard
		}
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
func (g *groupClient) findIDsInShard(ctx context.Context, table *schema.Table, shardNumber int, lookups []retryLookup) (matches []retryLookup, err error) {
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	blocks := make([]shard.Block, len(lookups))
	for index, lookup := range lookups {
		blocks[index] = shard.Block{ID: lookup.blockID, TokenID: lookup.tokenID, Window: manifest.Window{Seconds: math.MaxUint32}}
		blocks[index].Generation = uint32(index) // Equal IDs and generations would share one verdict. With a Window, the leader ignores it.
	}
	outcomes := g.Shards.Insert(ctx, shard.InsertRequest{
		Table: table, Shard: shardNumber, Role: reservation.SalvageLookup, Blocks: blocks,
		Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) { return nil, nil, nil },
	})
	for index, outcome := range outcomes {
		verdicts := []error{nil, shard.ErrDetached, shard.ErrMovedPartitions, shard.ErrTokenConflict, shard.ErrOtherSeed}
		if !slices.ContainsFunc(verdicts, func(verdict error) bool { return errors.Is(outcome.Err, verdict) }) {
			return nil, outcome.Err
		}
		if outcome.Duplicate || outcome.Err != nil {
			matches = append(matches, lookups[index])
		}
	}
	return matches, nil
}
