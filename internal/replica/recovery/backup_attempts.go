package recovery

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

// checkSkippedInserts follows the replay of a backup's files. It fails if the replay has skipped an insert without a token and an
// origin ID because the group has another attempt, unless that attempt is known to be a retry.
func (g *Backups) checkSkippedInserts(ctx context.Context, files []*replay.File) error {
	lacksOrigin := func(block manifest.Block) bool { return block.Keys.OriginID == 0 && block.HasContentID() }
	for range 2 { // The first pass also reports loaded rows that expire between their lookup and the read of their attempt IDs.
		hasEqualInsert, err := g.findOtherAttempts(ctx, files, lacksOrigin, g.findAmbiguousRows)
		if err != nil || len(hasEqualInsert) == 0 {
			return err
		}
		files = slices.DeleteFunc(slices.Clone(files), func(file *replay.File) bool { return !hasEqualInsert[file] })
	}
	return errcode.New(errcode.IncorrectData, "%s holds an insert without a token from an earlier release, and the table has an equal one. "+
		"That release did not record whether one is a retry of the other, so the backup's was not loaded: if they are distinct, "+
		"insert those rows again with a token. The node's log names each such file", files[0].Name)
}

// findAmbiguousRows returns the rows that make insert a duplicate, unless the index shows that they are its own. It runs under the mutex.
func (g *Backups) findAmbiguousRows(insert equalInsert) ([]manifest.Range, error) {
	indexed, err := g.findBlockWrites(insert.Block)
	if err != nil {
		return nil, err
	}
	source, _ := parseBackupFileName(g.FS.PathBase(insert.file.Name))
	return window.ListAmbiguousRows(g.Machine.Manifest(), insert.Block, source.GetRange(), source.Epoch, indexed), nil
}

// findMixedBlocks returns the indexes of the blocks whose selections would complete an insert with rows of what can be another
// attempt: it has not recorded its assignment of rows to partitions, and a default can have changed that assignment.
func (g *groupClient) findMixedBlocks(batch replay.Batch, selections []shard.Selection) map[int]bool {
	isKeyFixed, isMixed := !CanKeyVary(g.getTable()), map[int]bool{}
	for _, selection := range selections {
		isAbsent := func(file *replay.File) bool { return !slices.Contains(selection.SavedPartitions, file.Partition) }
		completesInsert := len(selection.SavedPartitions) > 0 && slices.ContainsFunc(batch.Sources[selection.Block], isAbsent)
		// A renumbered generation is derived from the attempt ID.
		isMixed[selection.Block] = !isKeyFixed && completesInsert && !batch.IsRenumbered && !batch.Blocks[selection.Block].HasKnownAssignment()
	}
	return isMixed
}
