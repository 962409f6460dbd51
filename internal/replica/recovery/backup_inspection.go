package recovery

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// InspectBackup compares this node's backup with its shard, and changes nothing. An empty request.Name describes the shard alone.
func (g *Backups) InspectBackup(ctx context.Context, request BackupRequest) (inspection replay.BackupInspection, err error) {
	inspect := func(directory backupDirectory, list backupList) error {
		return g.Group.RunTask(ctx, func(ctx context.Context) error { return g.compareWithShard(ctx, request, directory, list, &inspection) })
	}
	if request.Name == "" {
		err = inspect(backupDirectory{}, backupList{})
		return inspection, err
	}
	err = g.runOnBackup(ctx, request, func(directory backupDirectory) error {
		list, err := directory.readCompleteList()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		inspection = replay.BackupInspection{HasBackup: true, HasList: list.FormatVersion != 0, Contents: map[string]replay.PartitionContent{}}
		inspection.GrownShardCount = list.GrownShardCount
		for _, name := range list.Parts {
			file, _ := parseBackupFileName(name) // The load fails unless the file has the content that its name states.
			inspection.RowCount += file.RowCount
			id := manifest.TrimCopyPrefix(file.Partition)
			if content := inspection.Contents[id]; request.loadsPartition(id) {
				inspection.Contents[id] = replay.PartitionContent{RowCount: content.RowCount + file.RowCount, AttemptIDSum: content.AttemptIDSum + file.AttemptIDSum}
			}
		}
		if request.AllowsNewerRows {
			return nil
		}
		return inspect(directory, *list)
	})
	return inspection, err
}

func (r BackupRequest) loadsPartition(partitionID string) bool {
	return len(r.LoadedPartitionIDs) == 0 || slices.Contains(r.LoadedPartitionIDs, manifest.TrimCopyPrefix(partitionID))
}

// compareWithShard sets the fields of inspection that describe the shard.
func (g *Backups) compareWithShard(ctx context.Context, request BackupRequest, directory backupDirectory, list backupList, inspection *replay.BackupInspection) error {
	load, err := g.openLoad(ctx, request, directory, list, (*replayer).openUnverifiedFile)
	if err != nil {
		return err
	}
	defer load.close()
	if inspection.LackingIDs, err = load.listLackingPartitions(ctx, load.listFiles(false)); err != nil {
		return err
	}
	inspection.LackingIDs = column.MapSlice(inspection.LackingIDs, manifest.TrimCopyPrefix)
	backedUp := groupByPartition(load.files)
	for _, partition := range load.snapshot.Partitions {
		isFromBackup := false
		if files := backedUp[partition.ID]; files != nil {
			present, err := load.describeFiles(ctx, partition.Files)
			if err == nil {
				isFromBackup, err = replay.ContainsInserts(files, present, g.isRetried)
			}
			if err != nil {
				return err
			}
		}
		if !isFromBackup {
			inspection.OccupiedIDs, inspection.HasRows = append(inspection.OccupiedIDs, manifest.TrimCopyPrefix(partition.ID)), true
		}
		for index := 0; index < len(partition.Files) && !inspection.HasRows; index++ {
			// A load gives its rows the present table version. No drop has followed those that still have it.
			if err := partition.Files[index].ScanInserts(func(insert part.Insert) error {
				inspection.HasRows = inspection.HasRows || insert.SourceVersion == 0 || insert.TableVersion != request.TableVersion
				return load.reportProgress(ctx)
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

// listLackingPartitions returns the sorted IDs of the partitions in which the shard lacks an insert of files.
func (l *backupLoad) listLackingPartitions(ctx context.Context, files []*replay.File) ([]string, error) {
	lacking := groupByPartition(files)
	for _, partition := range l.snapshot.Partitions {
		if lacking[partition.ID] == nil {
			continue
		}
		present, err := l.describeFiles(ctx, partition.Files)
		if err != nil {
			return nil, err
		}
		if isContained, err := replay.ContainsInserts(present, lacking[partition.ID], l.backups.isRetried); err != nil {
			return nil, err
		} else if isContained {
			delete(lacking, partition.ID)
		}
	}
	return slices.Sorted(maps.Keys(lacking)), nil
}

func (l *backupLoad) describeFiles(ctx context.Context, handles []*part.File) (files []*replay.File, err error) {
	files = make([]*replay.File, len(handles))
	for index, handle := range handles {
		if files[index], err = l.describeFile(ctx, handle); err != nil {
			return nil, err
		}
	}
	return files, nil
}

func groupByPartition(files []*replay.File) map[string][]*replay.File {
	partitions := map[string][]*replay.File{}
	for _, file := range files {
		partitions[file.Partition] = append(partitions[file.Partition], file)
	}
	return partitions
}

// isRetried reports whether the rows that the group has under the generation of block were sent within the window of its dropped ones.
func (g *Backups) isRetried(block manifest.Block) (isRetried bool, err error) {
	block.IsReloaded = true
	_, existing, err := g.deduplicateLocally(block)
	return existing != nil, err
}

// openUnverifiedFile is openFile for a caller that reads only the insert records of a backup's part.
func (r *replayer) openUnverifiedFile(ctx context.Context, path string) (*replay.File, error) {
	expected, _ := parseBackupFileName(r.group.FS.PathBase(path))
	handle := r.group.Files.CreateHandle(path, expected)
	file, err := r.describeFile(ctx, handle)
	r.handles[file] = handle
	return file, err
}
