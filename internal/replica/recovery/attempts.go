package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/identity"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// equalRowsTimeout bounds the wait for the rows that a salvage is compared with.
const equalRowsTimeout = 30 * time.Second

// equalInsert is an insert without a token in a replayed file.
type equalInsert struct {
	replay.Insert
	file *replay.File
}

type attemptKey struct {
	partition string
	attemptID uint64
}

// rowFinder returns the rows that must have the attempt ID of an insert, or nil. It runs under the mutex.
type rowFinder func(equalInsert) ([]manifest.Range, error)

// findOtherAttempts returns those of files that have a selected insert for which findRows returns only rows of other attempts.
func (g *groupClient) findOtherAttempts(ctx context.Context, files []*replay.File, isSelected func(manifest.Block) bool, findRows rowFinder) (map[*replay.File]bool, error) {
	var inserts []equalInsert
	hasEqualInsert := map[*replay.File]bool{}
	err := replay.ScanChunks(files, func(file *replay.File, insert replay.Insert) {
		if isSelected(insert.Block) {
			inserts = append(inserts, equalInsert{insert, file})
		}
	}, func() error {
		defer func() { inserts = inserts[:0] }()
		return g.markEqualInserts(ctx, inserts, findRows, hasEqualInsert)
	})
	for file := range hasEqualInsert {
		g.Logger.Warn("the shard has another insert with the values of a replayed one", "path", file.Name)
	}
	return hasEqualInsert, err
}

// markEqualInserts is findOtherAttempts for one chunk of inserts.
func (g *groupClient) markEqualInserts(ctx context.Context, inserts []equalInsert, findRows rowFinder, hasEqualInsert map[*replay.File]bool) error {
	if len(inserts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	err := g.waitForCommittedEntries(ctx)
	existing := make([][]manifest.Range, len(inserts))
	for index := 0; index < len(inserts) && err == nil; index++ {
		release := g.Blocks.GetCachedIndex().Prefetch(inserts[index].Block.ListIDs())
		g.Group.RunLocked(func() { existing[index], err = findRows(inserts[index]) })
		release()
	}
	if err != nil {
		return err
	}
	hasAttempt, err := g.readAttemptIDs(ctx, inserts, slices.Concat(existing...))
	if err != nil {
		return err
	}
	for index, insert := range inserts {
		if existing[index] != nil && !hasAttempt[attemptKey{insert.file.Partition, insert.AttemptID}] {
			hasEqualInsert[insert.file] = true
		}
	}
	return nil
}

// waitForCommittedEntries returns once the block ID index has every insert that was committed before the call.
func (g *groupClient) waitForCommittedEntries(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	position, err := g.Shards.ReadCommittedPosition(ctx, g.ID)
	if err != nil {
		return err
	}
	if err := g.Group.WaitUntil(ctx, func() bool { return g.Machine.IsIndexedThrough(position) }); err != nil {
		return fmt.Errorf("wait for position %s: %w", position, err)
	}
	return nil
}

// findExistingRows returns where the group has the block ID of insert, unless its rows have expired. It runs under the mutex.
func (g *groupClient) findExistingRows(insert equalInsert) ([]manifest.Range, error) {
	verdict, existing, err := g.deduplicateLocked(insert.Block)
	if err != nil || slices.Contains(verdict.ExpiredPartitions, insert.file.Partition) {
		return nil, err
	}
	return existing, nil
}

// deduplicateLocally classifies block with this replica's index.
func (g *groupClient) deduplicateLocally(block manifest.Block) (verdict manifest.Verdict, existing []manifest.Range, err error) {
	defer g.Blocks.GetCachedIndex().Prefetch(block.ListIDs())()
	g.Group.RunLocked(func() { verdict, existing, err = g.deduplicateLocked(block) })
	return verdict, existing, err
}

// deduplicateLocked is deduplicateLocally under the mutex.
func (g *groupClient) deduplicateLocked(block manifest.Block) (manifest.Verdict, []manifest.Range, error) {
	indexed, err := g.findBlockWrites(block)
	if err != nil {
		return manifest.Verdict{}, nil, err
	}
	verdict, existing := identity.Decide(g.Machine.Manifest(), block, indexed)
	if block.IsFromFile {
		verdict = g.Machine.GetStreamShard().Decide(block, verdict, indexed)
	}
	return verdict, existing, nil
}

// findBlockWrites returns the records of this replica's index for the IDs of block.
func (g *groupClient) findBlockWrites(block manifest.Block) (indexed []manifest.BlockWrite, err error) {
	for _, id := range block.ListIDs() {
		writes, err := g.Blocks.GetCachedIndex().FindBlockWrites(id)
		if err != nil {
			return nil, err
		}
		indexed = append(indexed, writes...)
	}
	return indexed, nil
}

// readAttemptIDs waits until the replica has the rows of ranges, and returns which attempts of inserts their files have.
func (g *groupClient) readAttemptIDs(ctx context.Context, inserts []equalInsert, ranges []manifest.Range) (map[attemptKey]bool, error) {
	hasAttempt, isRead := map[attemptKey]bool{}, map[inventory.File]bool{}
	for _, insert := range inserts {
		hasAttempt[attemptKey{insert.file.Partition, insert.AttemptID}] = false
	}
	for _, rows := range ranges {
		var files []inventory.File
		var handles []*part.File
		err := g.Group.WaitUntil(ctx, func() bool {
			for missing := range g.Machine.Inventory().IterateMissing {
				if rows.Overlaps(missing.Partition, missing.Min, missing.Max) {
					return false
				}
			}
			served, _ := g.Machine.Inventory().GetServed(rows.Partition)
			for _, file := range served {
				if rows.Overlaps(file.Partition, file.Min, file.Max) && !isRead[file] {
					files, isRead[file] = append(files, file), true
				}
			}
			handles = g.Files.Pin(files)
			return true
		})
		for index := 0; index < len(handles) && err == nil; index++ {
			err = handles[index].ScanInserts(func(insert part.Insert) error {
				key := attemptKey{rows.Partition, insert.AttemptIDSum}
				if _, isRequested := hasAttempt[key]; isRequested {
					hasAttempt[key] = true
				}
				return nil
			})
		}
		g.Files.Unpin(files)
		if err != nil {
			return nil, fmt.Errorf("read the inserts of partition %s: %w", rows.Partition, err)
		}
	}
	return hasAttempt, nil
}
