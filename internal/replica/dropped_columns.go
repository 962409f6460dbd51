package replica

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// RemoveDroppedColumns rewrites this replica's parts of a partition, or of all if partitionID is empty, that store a column
// which was dropped by tableVersion. It returns once their former files are deleted.
func (h *Host) RemoveDroppedColumns(ctx context.Context, tableUUID string, tableVersion uint64, partitionID string) error {
	return h.rewriteOutdatedFiles(ctx, tableUUID, tableVersion, partitionID, "OPTIMIZE leaves a dropped column", (*part.File).HasDroppedColumn)
}

// AddMissingFilters is like RemoveDroppedColumns, for the parts that lack a bloom filter.
func (h *Host) AddMissingFilters(ctx context.Context, tableUUID string, tableVersion uint64, partitionID string) error {
	return h.rewriteOutdatedFiles(ctx, tableUUID, tableVersion, partitionID, "MATERIALIZE INDEX leaves a part without the index", (*part.File).LacksFilter)
}

// fileTest reports whether a file differs from what table would write.
type fileTest func(*part.File, *schema.Table) (bool, error)

// rewriteOutdatedFiles writes no log entry. A new file has the same rows and the next level, so the inventory serves it in place of the former.
func (h *Host) rewriteOutdatedFiles(ctx context.Context, tableUUID string, tableVersion uint64, partitionID, failure string, isOutdated fileTest) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	return g.tasks.run(ctx, func(ctx context.Context) error {
		for {
			files, err := g.listFilesToRewrite(ctx, tableVersion, partitionID, isOutdated)
			if err != nil {
				return err
			} else if files == nil {
				return g.waitForReplacedFiles(ctx, partitionID)
			}
			for _, file := range files {
				if err := g.rewriteFile(ctx, file, failure, func(target *inventory.File, _ *schema.Table) { target.Level++ }); err != nil {
					return err
				}
			}
		}
	})
}

func (g *group) listFilesToRewrite(ctx context.Context, tableVersion uint64, partitionID string, isOutdated fileTest) (files []inventory.File, err error) {
	options := part.ReadOptions{WaitForLeader: true, IncludeDetached: true, MinimumVersion: tableVersion}
	snapshot, err := g.waitForSnapshot(ctx, options)
	if err != nil {
		return nil, err
	}
	snapshot.Release()
	// A merge that began under an earlier version of the table can still publish the column.
	for start := time.Now(); g.hasMergeFromBefore(start, partitionID); {
		if !wait.Sleep(ctx, removalPollInterval) {
			return nil, ctx.Err()
		}
	}
	if snapshot, err = g.host.OpenSnapshot(ctx, g.id.Table, options); err != nil {
		return nil, err
	}
	defer snapshot.Release()
	table := snapshot.Table
	for _, partition := range selectPartitions(snapshot, partitionID) {
		for _, handle := range partition.Files {
			needsRewrite, err := isOutdated(handle, table)
			if err != nil {
				return nil, err
			} else if needsRewrite {
				file, _ := inventory.ParseFileName(g.files.FS.PathBase(handle.Path()))
				files = append(files, file)
			}
		}
	}
	return files, nil
}

// selectPartitions returns the partition of snapshot with partitionID, or all if that is empty.
func selectPartitions(snapshot *part.Snapshot, partitionID string) []*part.Partition {
	return slices.DeleteFunc(slices.Clone(snapshot.Partitions), func(partition *part.Partition) bool { return !manifest.SelectsPartition(partitionID, partition.ID) })
}

func (g *group) hasMergeFromBefore(start time.Time, partitionID string) (isRunning bool) {
	g.runLocked(func() {
		for target, running := range g.activities.merges {
			isRunning = isRunning || running.startedAt.Before(start) && manifest.SelectsPartition(partitionID, target.Partition)
		}
	})
	return isRunning
}
