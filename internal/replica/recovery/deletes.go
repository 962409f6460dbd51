package recovery

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"syscall"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// StoredFile is a part file of the table outside the parts directory.
type StoredFile struct {
	Path     string
	Identity inventory.File // What its name says.
	// CanReturn says that a salvage or a load can write its rows to the table.
	CanReturn bool
}

// ListStoredFiles returns the files that await salvage, the detached ones, and those of the backups.
func (g *Backups) ListStoredFiles() (files []StoredFile, result error) {
	list := func(path string) []string {
		names, err := g.FS.List(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			result = err
		}
		return names
	}
	// A file moves from the first directory to the second.
	for _, directory := range []string{g.SalvageDirectory, g.DetachedDirectory} {
		for _, name := range list(directory) {
			reason, _ := splitName(name)
			files = append(files, StoredFile{g.FS.PathJoin(directory, name), parseSalvageName(name), directory == g.SalvageDirectory || reason.IsHeld()})
		}
	}
	for _, backupName := range list(g.ShadowDirectory) {
		directory := g.FS.PathJoin(g.ShadowDirectory, backupName, g.ID.Table)
		for _, name := range list(directory) {
			if identity, isPart := parseBackupFileName(name); isPart {
				files = append(files, StoredFile{g.FS.PathJoin(directory, name), identity, true})
			}
		}
	}
	return files, result
}

// setDeletes makes the replay apply deletes, which can be nil. It omits those whose conditions are erased, so the caller
// must check replay.File.LacksDelete.
func (r *replayer) setDeletes(deletes *part.Deletes) {
	if r.deletes, r.mergeOptions.Deletes = deletes, nil; deletes == nil {
		return
	}
	r.mergeOptions.Deletes = &part.Deletes{Version: deletes.Version, List: func(ctx context.Context, file *part.File, appliedVersion uint64) ([]part.Delete, error) {
		known, err := deletes.List(ctx, file, appliedVersion)
		if _, isExpected := r.erasedErrors[file]; isExpected && errors.Is(err, deletion.ErrConditionErased) {
			err = nil
		}
		return known, err
	}}
}

// checkDeletes sets file.LacksDelete and file.MayHaveAbandonedDelete.
func (r *replayer) checkDeletes(ctx context.Context, file *replay.File) error {
	handle := r.handles[file]
	file.MayHaveAbandonedDelete = r.deletes.CheckFile(handle) != nil
	if isApplied, err := r.deletes.IsApplied(handle); isApplied || err != nil || handle.CheckTable(r.table) != nil {
		return err
	}
	appliedVersion, err := handle.GetAppliedVersion(r.deletes.Version)
	if err == nil {
		_, err = r.deletes.List(ctx, handle, appliedVersion)
	}
	if file.LacksDelete = errors.Is(err, deletion.ErrConditionErased); file.LacksDelete {
		r.erasedErrors[handle], err = err, nil
	}
	return err
}

// newErasedConditionError refuses the load of a backup with file, for which LacksDelete holds.
func (r *replayer) newErasedConditionError(file *replay.File) error {
	return errcode.New(errcode.BadArguments, "nothing was loaded, because the backup can have deleted rows: %v. A condition is kept only while a backup that "+
		"needs it is in shadow/. To load the rows as they were frozen, use SETTINGS allow_deleted_rows = 1, and then repeat the DELETE statements since the backup",
		r.erasedErrors[r.handles[file]])
}

// listPartitionsWithLaterDeletes returns the partitions in which the shard can lack more deleted rows than the backup.
func (l *backupLoad) listPartitionsWithLaterDeletes() (ids []string, _ error) {
	backedUp := groupByPartition(l.files)
	for _, partition := range l.snapshot.Partitions {
		var backupCount, shardCount uint64
		for _, file := range backedUp[partition.ID] {
			summary, _ := l.handles[file].Summary() // openLoad has read it.
			backupCount += summary.DeletedRowCount
		}
		hasHiddenRows := false
		for _, file := range partition.Files {
			summary, err := file.Summary()
			isApplied, appliedError := l.snapshot.Deletes.IsApplied(file)
			if err := errors.Join(err, appliedError); err != nil {
				return nil, err
			}
			shardCount, hasHiddenRows = shardCount+summary.DeletedRowCount, hasHiddenRows || !isApplied
		}
		if backedUp[partition.ID] != nil && (hasHiddenRows || shardCount > backupCount) {
			ids = append(ids, partition.ID)
		}
	}
	return ids, nil
}

// listPartitionsWithExpiredRows is listPartitionsWithLaterDeletes for the partitions in which l.earlierExpiries removes a row of files.
func (l *backupLoad) listPartitionsWithExpiredRows(ctx context.Context, files []*replay.File) ([]string, error) {
	if l.earlierExpiries == nil {
		return nil, nil
	}
	l.earlierExpiries.CheckVersion = nil // A load accepts a file with an abandoned delete.
	hasExpiredRow, reader := map[string]bool{}, part.NewReader(l.table, l.mergeOptions.Defaults)
	for _, file := range files {
		if hasExpiredRow[file.Partition] {
			continue
		}
		if err := l.earlierExpiries.VisitDeletedRows(ctx, reader, l.handles[file], func() error { return l.reportProgress(ctx) },
			func(uint64) bool { hasExpiredRow[file.Partition] = true; return false }); err != nil {
			return nil, err
		}
	}
	if len(hasExpiredRow) == 0 {
		return nil, nil
	}
	ids, err := l.listPartitionsWithLaterDeletes()
	return slices.DeleteFunc(ids, func(id string) bool { return !hasExpiredRow[id] }), err
}

func (p *salvagePass) canJudge(file *replay.File) (canJudge bool) {
	p.Group.RunLocked(func() { canJudge = replay.CanJudge(p.Machine, file) })
	return canJudge
}
