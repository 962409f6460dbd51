package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/storage/part"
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

// backupLoad holds the requested files of a backup, and a snapshot of the shard.
type backupLoad struct {
	*replayer
	backups     *Backups
	snapshot    *part.Snapshot
	files       []*replay.File
	wasDetached map[*replay.File]bool // At the FREEZE.
	// earlierExpiries holds the expiries of a TTL that has since been changed or removed. It can be nil.
	earlierExpiries *part.Deletes
}

// openLoad opens the requested parts of list with openFile. The caller closes the result.
func (g *Backups) openLoad(ctx context.Context, request BackupRequest, directory backupDirectory, list backupList,
	openFile func(*replayer, context.Context, string) (*replay.File, error),
) (_ *backupLoad, err error) {
	load := &backupLoad{replayer: &replayer{}, backups: g, wasDetached: map[*replay.File]bool{}}
	if load.snapshot, err = g.openBackupSnapshot(ctx, request); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			load.close()
		}
	}()
	var table *manifest.Table
	err = g.Group.WaitUntil(ctx, func() bool {
		load.replayer, table = g.createReplayer(), g.Machine.GetTable()
		// A backup is the remedy for a wrong TTL. Its rows expire again if the present one says so.
		load.setDeletes(g.Group.CreateDeletes(func(d schema.Delete) bool { return d.Expiry == nil && !request.AllowsDeletedRows }))
		load.earlierExpiries = g.Group.CreateDeletes(func(d schema.Delete) bool { return d.Expiry != nil && d.Expiry.TTL != load.table.TTL })
		return table != nil && table.Version >= request.TableVersion
	})
	if err != nil {
		return nil, err
	}
	r := load.replayer
	r.isVersionExact, r.allowsNewerRows = true, request.AllowsNewerRows
	r.droppedFiles, r.unindexedFiles = map[*replay.File]bool{}, map[*replay.File]bool{}
	if r.table == nil || r.table.Version != request.TableVersion || table.Version != request.TableVersion {
		return nil, errLoadInterrupted
	}
	r.mergeOptions.Throttle = createProgressReporter(ctx, request)
	r.mergeOptions.Progress = func(int) { _ = r.mergeOptions.Throttle(0) } // The end of the statement also cancels ctx.
	for _, fileName := range list.Parts {
		if source, _ := parseBackupFileName(fileName); !request.loadsPartition(source.Partition) {
			continue
		}
		file, err := openFile(r, ctx, directory.getPath(fileName))
		if err != nil {
			return nil, fmt.Errorf("load %s: %w", file.Name, err)
		}
		if summary, _ := r.handles[file].Summary(); summary.Shard != g.ID.Shard {
			return nil, errcode.New(errcode.BadArguments, "%s belongs to shard %d, and this node to shard %d", file.Name, summary.Shard, g.ID.Shard)
		}
		if file.LacksDelete {
			return nil, r.newErasedConditionError(file)
		}
		load.files = append(load.files, file)
		r.droppedFiles[file] = file.GetVisibility(table) == manifest.Dropped || g.hasDropped(fileName)
		r.unindexedFiles[file] = !g.hasIndexed(fileName)
		_, load.wasDetached[file] = slices.BinarySearch(list.Detached, fileName)
	}
	return load, nil
}

func (l *backupLoad) close() {
	l.snapshot.Release()
	l.replayer.close()
}

func (l *backupLoad) listFiles(wasDetached bool) []*replay.File {
	return slices.DeleteFunc(slices.Clone(l.files), func(file *replay.File) bool { return l.wasDetached[file] != wasDetached })
}

// AttachBackup inserts the parts of a backup into this node's shard, under their block IDs. It skips the inserts that
// the shard has, so it can be repeated. The caller has checked the result of InspectBackup for all shards.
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
	r, err := g.openLoad(ctx, request, directory, *list, (*replayer).openFile)
	if err != nil {
		return err
	}
	defer r.close()
	var withheldIDs []string
	files := r.files
	if !request.AllowsNewerRows {
		if withheldIDs, err = r.listLackingPartitions(ctx, r.listFiles(true)); err != nil {
			return err
		}
		files = r.listFiles(false)
	}
	var unchangedIDs []string
	if request.AllowsDeletedRows {
		unchangedIDs, err = r.listPartitionsWithLaterDeletes()
	} else {
		unchangedIDs, err = r.listPartitionsWithExpiredRows(ctx, files)
	}
	if err != nil {
		return err
	}
	r.snapshot.Release()
	r.isCommanded = true
	hasRetriedInsert, err := r.excludeRetriedInserts(ctx, files)
	if err != nil {
		return err
	}
	if len(r.table.Deduplication.DroppedColumns) > 0 || r.table.Growths != nil {
		r.role, r.checkSelections = reservation.SalvageWrite, r.checkNotRetried
	}
	var refused *replay.Candidate
	r.observeRefusal = func(candidate replay.Candidate) { refused = &candidate }
	conflicting, err := r.replayFiles(ctx, files)
	if err == nil && conflicting == nil {
		err = g.checkSkippedInserts(ctx, r.files)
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
			"or an equal one without a token, beside which allow_non_empty_tables = 1 loads it unless that can be its retry; all other inserts were loaded. "+
			"If a default such as now() selects the partition, an insert of 9e569eb or earlier loads only whole, once all its partitions are dropped",
			conflicting[0].Name)
	case err == nil && refused != nil:
		return errcode.New(errcode.IncorrectData, "%s holds %s from before a forced restore, which the table has consumed with other batches, or which "+
			"belong to a paused or moved stream; all other inserts were loaded", refused.Shares[0].File.Name, refused.Block.Stream)
	case err == nil && len(hasRetriedInsert) > 0:
		return errcode.New(errcode.IncorrectData, "%d files hold an insert that a client has sent again with the same token, after ADD SHARDS or a DROP COLUMN; "+
			"the table has that retry, and all other inserts were loaded. The node's log names each file", len(hasRetriedInsert))
	case err == nil && withheldIDs != nil:
		return errcode.New(errcode.BadArguments, "the backup also has rows that were detached at its FREEZE, and that the table lacks; all others were loaded. "+
			"Add them as visible rows with SETTINGS allow_non_empty_tables = 1. Their partition IDs: %s", replay.FormatPartitionIDs(withheldIDs))
	case err == nil && len(unchangedIDs) > 0:
		return errcode.New(errcode.BadArguments, "no row that a DELETE or the TTL has removed returns to an insert that the table still has; all other inserts "+
			"were loaded. To return those rows, FREEZE the table under another name, drop these partitions, and load first this backup and then that one "+
			"with allow_non_empty_tables = 1. Their partition IDs: %s", replay.FormatPartitionIDs(unchangedIDs))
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
