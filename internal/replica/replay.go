package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// The limits of one replayed log entry.
const (
	maxReplayFiles = 1000
	maxReplayRows  = 20_000_000
)

// replayFile is a part file whose inserts are offered to the group again.
type replayFile struct {
	handle      *part.File
	partition   string
	dropFloor   uint64 // 0 if drops do not forbid the replay.
	hasConflict bool
}

// replayBlock is one client insert, with one file for each partition that it wrote.
type replayBlock struct {
	shard.Block
	files    map[string]*replayFile
	rowCount uint64
}

// replay inserts the rows of files under their original block IDs, so that those that the group has are
// skipped. Each insert stays whole across its partitions. It returns the rows of the inserts that were new.
func (g *group) replay(ctx context.Context, table *schema.Table, defaults schema.Defaults, files []*replayFile) (rowCount uint64, err error) {
	blocks, err := collectBlocks(files)
	if err != nil {
		return 0, err
	}
	for len(blocks) > 0 {
		batch := takeReplayBatch(blocks)
		blocks = blocks[len(batch):]
		request := shard.InsertRequest{Table: table, Shard: g.id.Shard}
		for _, block := range batch {
			request.Blocks = append(request.Blocks, block.Block)
		}
		request.Build = func(ctx context.Context, selections []shard.Selection) ([]shard.Part, func(), error) {
			return g.buildReplayParts(ctx, merge.Options{Table: table, Defaults: defaults, Shard: g.id.Shard}, batch, selections)
		}
		for index, outcome := range g.host.config.Shards.Insert(ctx, request) {
			switch {
			case errcode.Is(outcome.Err, errcode.IncorrectData):
				for _, file := range batch[index].files {
					file.hasConflict = true
				}
			case outcome.Err != nil:
				return rowCount, outcome.Err
			case !outcome.Duplicate:
				rowCount += batch[index].rowCount
			}
		}
	}
	return rowCount, nil
}

func getBlock(insert part.Insert) shard.Block {
	return shard.Block{ID: insert.BlockID, ContentHash: insert.ContentHash, PartitionCount: insert.PartitionCount}
}

func collectBlocks(files []*replayFile) ([]*replayBlock, error) {
	var blocks []*replayBlock
	known := map[shard.Block]*replayBlock{}
	for _, file := range files {
		err := file.handle.ScanInserts(func(insert part.Insert) error {
			key := getBlock(insert)
			block := known[key]
			if block == nil {
				block = &replayBlock{Block: key, files: map[string]*replayFile{}}
				known[key], blocks = block, append(blocks, block)
			}
			// A merged part and its source can both be here, and so can two attempts with different partitions.
			if block.files[file.partition] == nil && len(block.files) < int(insert.PartitionCount) {
				block.files[file.partition] = file
				block.rowCount += insert.RowCount
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func takeReplayBatch(blocks []*replayBlock) []*replayBlock {
	files := map[*replayFile]bool{}
	var rowCount uint64
	shareCount := 0
	for count, block := range blocks {
		for _, file := range block.files {
			files[file] = true
		}
		rowCount, shareCount = rowCount+block.rowCount, shareCount+len(block.files)
		if count > 0 && (shareCount > shard.MaxBlockCount || len(files) > maxReplayFiles || rowCount > maxReplayRows) {
			return blocks[:count]
		}
	}
	return blocks
}

// replayPartition is the content of one part to build.
type replayPartition struct {
	blocks  []int
	sources []*replayFile
	// unwritten maps each selected insert to the file that supplies it.
	unwritten map[shard.Block]*replayFile
}

func (g *group) buildReplayParts(ctx context.Context, options merge.Options, batch []*replayBlock, selections []shard.Selection) ([]shard.Part, func(), error) {
	partitions := map[string]*replayPartition{}
	for _, selection := range selections {
		block := batch[selection.Block]
		for id, file := range block.files {
			if slices.Contains(selection.SavedPartitions, id) {
				continue
			}
			if partitions[id] == nil {
				partitions[id] = &replayPartition{unwritten: map[shard.Block]*replayFile{}}
			}
			partition := partitions[id]
			partition.blocks, partition.unwritten[block.Block] = append(partition.blocks, selection.Block), file
			if !slices.Contains(partition.sources, file) {
				partition.sources = append(partition.sources, file)
			}
		}
	}
	options.CreateScratchFile, options.Budget = g.createScratchFile, g.host.merges.memory
	var parts []shard.Part
	var cleanups []func()
	release := func() {
		for _, cleanup := range cleanups {
			cleanup()
		}
	}
	for _, id := range slices.Sorted(maps.Keys(partitions)) {
		path := g.files.createTemporaryPath()
		output, err := g.files.fs.Create(path, vfs.WriteCategoryUnspecified)
		if err == nil {
			cleanups = append(cleanups, func() {
				g.files.logFailure("remove a replayed part", errors.Join(output.Close(), g.files.fs.Remove(path)))
			})
			var built shard.Part
			built, err = partitions[id].build(ctx, output, options)
			parts = append(parts, built)
		}
		if err != nil {
			release()
			return nil, nil, fmt.Errorf("rebuild the rows of partition %s: %w", id, err)
		}
	}
	return parts, release, nil
}

func (p *replayPartition) build(ctx context.Context, output vfs.File, options merge.Options) (shard.Part, error) {
	handles := make([]*part.File, len(p.sources))
	dropFloor := p.sources[0].dropFloor
	for index, source := range p.sources {
		handles[index], dropFloor = source.handle, min(dropFloor, source.dropFloor)
	}
	options.KeepInsert = func(sourceIndex int, insert part.Insert) bool {
		key := getBlock(insert)
		isKept := p.unwritten[key] == p.sources[sourceIndex]
		if isKept {
			delete(p.unwritten, key)
		}
		return isKept
	}
	summary, err := merge.Run(ctx, output, handles, options)
	return shard.Part{
		PartitionID: summary.PartitionID, RowCount: summary.RowCount, AttemptIDSum: summary.AttemptIDSum, Blocks: p.blocks,
		File: output, SizeBytes: int64(summary.SizeBytes), DropFloor: dropFloor,
	}, err
}
