package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

const loadProgressInterval = 200 * time.Millisecond

// createProgressReporter returns a throttle that calls request.CheckStatement, which restarts the timeout of the statement.
func createProgressReporter(ctx context.Context, request BackupRequest) func(int) error {
	progressReports := rate.Sometimes{Interval: loadProgressInterval}
	return func(int) (err error) {
		progressReports.Do(func() { err = request.CheckStatement(ctx) })
		return err
	}
}

// AttachBackup inserts the parts of a backup into this node's shard, under their block IDs. It skips the inserts that
// the shard has, so it can be repeated.
func (g *Backups) AttachBackup(ctx context.Context, request BackupRequest) error {
	return g.runOnBackup(ctx, request, func(directory backupDirectory) error {
		return g.Group.RunTask(ctx, func(ctx context.Context) error { return g.loadBackup(ctx, request, directory) })
	})
}

func (g *Backups) loadBackup(ctx context.Context, request BackupRequest, directory backupDirectory) error {
	list, err := directory.readCompleteList()
	if err != nil {
		return err
	}
	snapshot, err := g.openBackupSnapshot(ctx, request)
	if err != nil {
		return err
	}
	defer snapshot.Release()
	if err := directory.checkRequiredList(snapshot.Table); err != nil {
		return err
	}
	var r *replayer
	var table *manifest.Table
	err = g.Group.WaitUntil(ctx, func() bool {
		r, table = g.createReplayer(), g.Machine.GetTable()
		return table != nil && table.Version >= request.TableVersion
	})
	if err != nil {
		return err
	}
	defer r.close()
	r.isVersionExact, r.droppedFiles, r.allowsNewerRows = true, map[*replay.File]bool{}, request.AllowsNewerRows
	r.unindexedFiles, r.expiredVersions = map[*replay.File]bool{}, map[*replay.File]uint64{}
	if r.table == nil || r.table.Version != request.TableVersion || table.Version != request.TableVersion {
		return errLoadInterrupted
	}
	r.mergeOptions.Throttle = createProgressReporter(ctx, request)
	r.mergeOptions.Progress = func(int) { _ = r.mergeOptions.Throttle(0) } // The end of the statement also cancels ctx.
	files, wasDetached := make([]*replay.File, len(list.Parts)), map[*replay.File]bool{}
	for index, fileName := range list.Parts {
		if files[index], err = r.openFile(ctx, directory.getPath(fileName)); err != nil {
			return fmt.Errorf("load %s: %w", files[index].Name, err)
		}
		if summary, _ := r.handles[files[index]].Summary(); summary.Shard != g.ID.Shard {
			return errcode.New(errcode.BadArguments, "%s belongs to shard %d, and this node to shard %d", files[index].Name, summary.Shard, g.ID.Shard)
		}
		r.droppedFiles[files[index]] = files[index].GetVisibility(table) == manifest.Dropped || g.hasDropped(fileName)
		r.unindexedFiles[files[index]] = !g.hasIndexed(fileName)
		source, _ := parseBackupFileName(fileName)
		r.expiredVersions[files[index]] = request.GetExpiredRows(g.ID).FindVersion(source.GetRange(), source.Epoch)
		_, wasDetached[files[index]] = slices.BinarySearch(list.Detached, fileName)
	}
	var withheldIDs []string
	allFiles := slices.Clone(files)
	if !request.AllowsNewerRows {
		if withheldIDs, err = r.checkNotRewritten(ctx, request, table, snapshot, files, r.droppedFiles, wasDetached, g.isRetried); err != nil {
			return err
		}
		files = slices.DeleteFunc(files, func(file *replay.File) bool { return wasDetached[file] })
	}
	snapshot.Release()
	conflicting, err := r.replayFiles(ctx, files)
	if err == nil {
		err = request.RecordLoad(ctx, g.ID, slices.Compact(column.MapSlice(files, func(file *replay.File) string { return file.Partition })))
	}
	if err == nil && conflicting == nil {
		err = g.checkSkippedInserts(ctx, allFiles)
	}
	switch {
	case errcode.Is(err, shard.VersionPassed):
		return errLoadInterrupted
	case conflicting != nil && r.unindexedFiles[conflicting[0]]:
		return errcode.New(errcode.IncorrectData, "%s holds an insert from before a forced restore that a client may have sent again: the table has one with "+
			"its token and other values or partitions, or an equal one without a token; all other inserts were loaded. If the two are distinct, "+
			"insert those rows again with a new token", conflicting[0].Name)
	case conflicting != nil:
		return errcode.New(errcode.IncorrectData, "%s holds an insert that a later one may have replaced: one with its token and other values or partitions, "+
			"or an equal one without a token, beside which allow_non_empty_tables = 1 loads it unless that can be its retry; all other inserts were loaded",
			conflicting[0].Name)
	case err == nil && withheldIDs != nil:
		return errcode.New(errcode.BadArguments, "the backup also has rows that were detached at its FREEZE, and that the table lacks; all others were loaded. "+
			"Add them as visible rows with SETTINGS allow_non_empty_tables = 1. Their partition IDs: %s", formatPartitionIDs(withheldIDs))
	}
	return err
}

// hasDropped reports whether DDL or the TTL has dropped the part that had fileName.
func (g *Backups) hasDropped(fileName string) (isDropped bool) {
	file, _ := parseBackupFileName(fileName)
	g.Group.RunLocked(func() {
		if partition := g.Machine.Manifest().Partitions[file.Partition]; partition != nil {
			tombstone, found := partition.FindTombstone(file.Min, file.Max)
			isDropped = found && !tombstone.Voided
		}
	})
	return isDropped
}

// hasIndexed reports whether the group's deduplication has known the inserts of the part that had fileName.
func (g *Backups) hasIndexed(fileName string) (isIndexed bool) {
	file, _ := parseBackupFileName(fileName)
	g.Group.RunLocked(func() { isIndexed = g.Machine.Manifest().HasIndexedHistory(file.Position()) })
	return isIndexed
}

var errLoadInterrupted = errcode.NewPermanent(errcode.Unfinished, "DDL changed the table during the load, so the backup is not loaded completely; "+
	"a repeat loads the rest, and also any of its rows that the DDL dropped")
