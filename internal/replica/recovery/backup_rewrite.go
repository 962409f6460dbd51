package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// checkNotRewritten fails if files would return dropped rows to a partition that has received others since, in any shard,
// because those may replace them. withheldIDs are the partitions that lack rows of the files in wasDetached.
func (r *replayer) checkNotRewritten(ctx context.Context, request BackupRequest, table *manifest.Table, snapshot *part.Snapshot, files []*replay.File,
	isDropped, wasDetached map[*replay.File]bool, isRetried func(manifest.Block) (bool, error),
) (withheldIDs []string, err error) {
	backedUp, handles := map[string][]*replay.File{}, map[string][]*part.File{}
	for _, file := range files {
		backedUp[file.Partition] = append(backedUp[file.Partition], file)
	}
	for _, partition := range snapshot.Partitions {
		handles[partition.ID] = partition.Files
	}
	var lackingIDs, rewrittenIDs []string
	for id, files := range backedUp {
		if !slices.ContainsFunc(files, func(file *replay.File) bool { return isDropped[file] || wasDetached[file] }) {
			continue
		}
		present := make([]*replay.File, len(handles[id]))
		for index, handle := range handles[id] {
			if present[index], err = r.describeFile(ctx, handle); err != nil {
				return nil, err
			}
		}
		containsInserts := func(files, required []*replay.File) (isContained bool) {
			if err == nil {
				isContained, err = replay.ContainsInserts(files, required, isRetried)
			}
			return isContained
		}
		lacksRows := func(isSelected func(*replay.File) bool) bool {
			return !containsInserts(present, slices.DeleteFunc(slices.Clone(files), func(file *replay.File) bool { return !isSelected(file) }))
		}
		if lacksRows(func(file *replay.File) bool { return wasDetached[file] }) {
			withheldIDs = append(withheldIDs, id)
		}
		switch {
		case !lacksRows(func(file *replay.File) bool { return isDropped[file] && !wasDetached[file] }):
		case containsInserts(files, present):
			lackingIDs = append(lackingIDs, id)
		default:
			rewrittenIDs = append(rewrittenIDs, id)
		}
		if err != nil {
			return nil, err
		}
	}
	if lackingIDs != nil {
		writes, err := request.SelectWrittenInOtherShards(ctx, lackingIDs)
		if err != nil {
			return nil, fmt.Errorf("without allow_non_empty_tables = 1, every shard must show that the dropped partitions were not rewritten: %w", err)
		}
		for _, write := range writes {
			if write.SourceVersion == 0 || slices.ContainsFunc(backedUp[write.PartitionID], func(file *replay.File) bool {
				hasExpiryBetween := followsExpiry(write.SourceVersion, r.expiredVersions[file]) || followsExpiry(file.GetVersion(), write.ExpiredVersion)
				return !wasDetached[file] && (hasExpiryBetween || table.HasDropBetween(file.Partition, file.GetVersion(), write.SourceVersion))
			}) {
				rewrittenIDs = append(rewrittenIDs, write.PartitionID)
			}
		}
		slices.Sort(rewrittenIDs)
		rewrittenIDs = slices.Compact(rewrittenIDs)
	}
	if len(rewrittenIDs) == 0 {
		return withheldIDs, nil
	}
	return nil, errcode.New(errcode.BadArguments, "%d partitions were dropped since the backup and have other rows now, so a load could double "+
		"rewritten rows, and this node loaded nothing. Leave each out with UNFREEZE PARTITION ID, or add the backup's rows to the present ones with "+
		"SETTINGS allow_non_empty_tables = 1. Their IDs: %s", len(rewrittenIDs), formatPartitionIDs(rewrittenIDs))
}

// followsExpiry reports whether rows of insertVersion were written after others had expired. See manifest.Block.ExpiredVersion.
func followsExpiry(insertVersion, expiredVersion uint64) bool {
	return expiredVersion != 0 && expiredVersion <= insertVersion
}

// isRetried reports whether the rows that the group has under the generation of block were sent within the window of its dropped ones.
func (g *Backups) isRetried(block manifest.Block) (isRetried bool, err error) {
	block.IsReloaded = true
	var existing []manifest.Range
	g.Group.RunLocked(func() { _, existing, err = g.deduplicateLocally(block) })
	return existing != nil, err
}

func formatPartitionIDs(ids []string) string {
	return fmt.Sprintf("'%.2000s'", strings.Join(slices.Sorted(slices.Values(ids)), "', '"))
}

// PartitionWrite describes rows that a shard has in a partition.
type PartitionWrite struct {
	PartitionID string
	// SourceVersion is the table version that the rows had in the backup which returned them, or 0 if a client has written them.
	SourceVersion uint64
	// ExpiredVersion is the manifest.Block.ExpiredVersion of that load.
	ExpiredVersion uint64
}

// SelectWrittenPartitions describes the rows of this node's shard in each of partitionIDs, up to the first that a client has written.
func (g *Backups) SelectWrittenPartitions(ctx context.Context, tableVersion uint64, partitionIDs []string) ([]PartitionWrite, error) {
	snapshot, err := g.Group.OpenSnapshot(ctx, getBackupReadOptions(tableVersion))
	if err != nil {
		return nil, err
	}
	defer snapshot.Release()
	errWritten, sortedIDs := errors.New("a client has written the insert"), slices.Sorted(slices.Values(partitionIDs))
	isWritten := map[PartitionWrite]bool{}
	err = g.Group.RunTask(ctx, func(ctx context.Context) error {
		checkInsert := func(insert part.Insert, partitionID string) error {
			writes, err := g.Blocks.FindBlockWrites(insert.BlockID)
			writes = slices.DeleteFunc(writes, func(write manifest.BlockWrite) bool {
				return write.Generation != insert.Generation || !slices.Contains(write.Partitions, partitionID)
			})
			isVoided := false // Rows that return from a void at their own table version are still those of a client.
			if insert.SourceVersion == 0 {
				g.Group.RunLocked(func() { isVoided = window.IsVoidedInsert(g.Machine.Manifest(), GetBlock(insert).BlockIdentity, writes) })
			}
			if err == nil && (len(writes) == 0 || isVoided || !slices.MaxFunc(writes, compareWriteIndexes).IsReloaded) {
				return errWritten
			}
			if err == nil && insert.SourceVersion != 0 {
				isWritten[PartitionWrite{partitionID, insert.SourceVersion, slices.MaxFunc(writes, compareWriteIndexes).ExpiredVersion}] = true
			}
			return errors.Join(err, ctx.Err())
		}
		for _, partition := range snapshot.Partitions {
			_, isUndecided := slices.BinarySearch(sortedIDs, partition.ID)
			for index := len(partition.Files) - 1; isUndecided && index >= 0; index-- {
				err := partition.Files[index].ScanInserts(func(insert part.Insert) error { return checkInsert(insert, partition.ID) })
				if errors.Is(err, errWritten) {
					isWritten[PartitionWrite{PartitionID: partition.ID}], isUndecided = true, false
				} else if err != nil {
					return err
				}
			}
		}
		return nil
	})
	return slices.Collect(maps.Keys(isWritten)), err
}

func compareWriteIndexes(a, b manifest.BlockWrite) int {
	return cmp.Compare(a.Position.Index, b.Position.Index)
}
