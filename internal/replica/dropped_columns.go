package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const removalPollInterval = 20 * time.Millisecond

// RemoveDroppedColumns rewrites this replica's parts of a partition, or of all if partitionID is empty, that store a column
// which was dropped by tableVersion. It returns once their former files are deleted.
//
// The log has no entry for that. The new file has the same rows and the next level, so the inventory serves it in place of the former.
func (h *Host) RemoveDroppedColumns(ctx context.Context, tableUUID string, tableVersion uint64, partitionID string) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	return g.tasks.run(ctx, func(ctx context.Context) error {
		for {
			files, err := g.listFilesWithDroppedColumns(ctx, tableVersion, partitionID)
			if err != nil {
				return err
			} else if files == nil {
				return g.waitForReplacedFiles(ctx, partitionID)
			}
			for _, file := range files {
				if err := g.rewriteFile(ctx, file); err != nil {
					return err
				}
			}
		}
	})
}

func (g *group) listFilesWithDroppedColumns(ctx context.Context, tableVersion uint64, partitionID string) (files []inventory.File, err error) {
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
			hasDroppedColumn, err := handle.HasDroppedColumn(table)
			if err != nil {
				return nil, err
			} else if hasDroppedColumn {
				file, _ := inventory.ParseFileName(g.files.FS.PathBase(handle.Path()))
				files = append(files, file)
			}
		}
	}
	return files, nil
}

// selectPartitions returns the partition of snapshot with partitionID, or all if that is empty.
func selectPartitions(snapshot *part.Snapshot, partitionID string) []*part.Partition {
	return slices.DeleteFunc(slices.Clone(snapshot.Partitions), func(partition *part.Partition) bool { return partitionID != "" && partition.ID != partitionID })
}

func (g *group) hasMergeFromBefore(start time.Time, partitionID string) (isRunning bool) {
	g.runLocked(func() {
		for target, running := range g.activities.merges {
			isRunning = isRunning || running.startedAt.Before(start) && (partitionID == "" || target.Partition == partitionID)
		}
	})
	return isRunning
}

// rewriteFile merges file by itself, unless it is no longer served.
func (g *group) rewriteFile(ctx context.Context, file inventory.File) error {
	job := &inventory.Merge{Target: file, Sources: []inventory.File{file}}
	job.Target.Level++
	var sources []*part.File
	var options merge.Options
	var areMergesStopped bool
	g.runLocked(func() {
		state := g.machine.Manifest()
		partition := state.Partitions[file.Partition]
		if areMergesStopped = state.MergesStopped || partition != nil && partition.MergesStopped; !areMergesStopped && g.isServed(file) {
			sources = g.files.Pin(job.Sources)
			options = merge.Options{Table: g.table, Defaults: g.layout, Shard: g.id.Shard, Compression: g.host.config.MergeCompression}
		}
	})
	if areMergesStopped {
		return errcode.NewPermanent(errcode.Unfinished, "OPTIMIZE leaves a dropped column in partition ID %s, because its merges are stopped; run SYSTEM START MERGES", file.Partition)
	} else if sources == nil {
		return nil
	}
	defer g.files.Unpin(job.Sources)
	job.SizeBytes = sources[0].GetSize()
	err := g.runMerge(ctx, job, scheduler.Background, sources, options)
	if errors.Is(err, part.ErrCorrupt) {
		g.reportCorrupt(sources[0], err)
	}
	return err
}

// waitForReplacedFiles waits for the deletion of the parts that have left the inventory so far. That follows a sync of
// the journal, and the end of the queries that read them.
func (g *group) waitForReplacedFiles(ctx context.Context, partitionID string) error {
	for _, name := range g.files.ListDirectory(partstore.PartsDirectory) {
		file, isPart := inventory.ParseFileName(name)
		for isPart && (partitionID == "" || file.Partition == partitionID) && g.isAwaitingDeletion(file) {
			if !wait.Sleep(ctx, removalPollInterval) {
				return fmt.Errorf("a running statement or a slow disk keeps the replaced part %s: %w", file.PartName(), ctx.Err())
			}
		}
	}
	g.files.RemoveRecycledFiles()
	return g.files.CompactPacks(ctx)
}

func (g *group) isAwaitingDeletion(file inventory.File) bool {
	isInInventory := false
	if g.readState(func() { isInInventory = g.machine.Inventory().HasFile(file) }); isInInventory {
		return false
	}
	_, err := g.files.FS.Stat(g.files.GetPartPath(file.FileName()))
	return !errors.Is(err, fs.ErrNotExist)
}
