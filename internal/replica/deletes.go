package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file applies the deletes of a table to the files of one replica. The log has no entry for that: a file with a deleted row is
// rewritten, any other is linked, and both get a name with the version of the last delete, which the inventory prefers.

const (
	deleteRetryDelay = 2 * time.Second
	// conditionCheckInterval is how often the conditions that a backup or a failed statement has left are examined.
	conditionCheckInterval = 10 * time.Second
	// maxLinkedFiles share one sync of the parts directory.
	maxLinkedFiles = 256
)

// passWork also stands for the reads that fail for a delete, because a pass applies every delete that a read does.
var passWork = Work{Effect: "a delete or an expiry cannot advance", Action: DeleteAction}

var conditionErasureWork = Work{Effect: "the conditions of finished deletes cannot be erased", Action: DeleteAction}

// DeleteAction is the Work.Action of the steps of deletes and expiries.
const DeleteAction = `See "A delete or an expiry cannot advance" in docs/runbook.md.`

// deleteWorker is the state of runDeletes.
type deleteWorker struct {
	wakeup       chan struct{}
	isPassDue    atomic.Bool
	lastFailure  atomic.Pointer[failure]
	outsideFiles outsideFiles
	// The mutex of the group guards the signal for the end of a pass, and the start time and the result of the last one.
	passEnded     chan struct{}
	passStartTime time.Time
	passError     error
}

// requestPass leaves a pass that has failed to its retry, which follows a delay.
func (w *deleteWorker) requestPass() {
	if cmp.Or(w.lastFailure.Load(), &failure{}).count == 0 && !w.isPassDue.Swap(true) {
		wait.Wake(w.wakeup)
	}
}

// runDeletes makes a pass after each new delete, after the start, and when a reader has met a file that precedes a finished one, or has an abandoned one.
func (g *group) runDeletes(ctx context.Context) {
	w, passedVersion := &g.deletes, uint64(0)
	ticker := time.NewTicker(conditionCheckInterval)
	defer ticker.Stop()
	var retry <-chan time.Time // Set after a failure.
	for {
		select {
		case <-ctx.Done():
			return
		case <-retry:
		case <-w.wakeup:
		case <-ticker.C: // A fetch can have brought a file that lacks an unfinished delete, or has an abandoned one.
			if table, _ := g.getTable(); table != nil && (table.Deletes.Pending != nil || len(table.SkippedColumnIDs) > 0) {
				w.isPassDue.Store(true)
			}
		}
		var err error
		if version := g.getLastDeleteVersion(); w.isPassDue.Swap(false) || version != passedVersion || retry != nil {
			startTime := time.Now()
			if err = cmp.Or(g.setAsideAbandonedFiles(), g.applyDeletes(ctx, version), g.saveFailedRows()); err == nil {
				passedVersion = version
			}
			w.lastFailure.Store(new(failure{}.record(err)))
			g.workFailures.record(passWork, err)
			g.readState(func() {
				w.passStartTime, w.passError = startTime, err
				closeSignal(&w.passEnded)
			})
		}
		eraseError := g.eraseConditions(ctx)
		g.files.LogFailure("erase the conditions of finished deletes", eraseError)
		g.workFailures.record(conditionErasureWork, eraseError)
		if retry = nil; err != nil {
			retry = time.After(deleteRetryDelay)
		}
	}
}

func (g *group) getLastDeleteVersion() (version uint64) {
	if table, _ := g.getTable(); table != nil {
		return table.Deletes.GetLastVersion()
	}
	return 0
}

// pinServedFiles selects those whose names have a delete version below endVersion. It runs under the mutex.
func (g *group) pinServedFiles(endVersion uint64) (files []inventory.File, handles []*part.File) {
	for _, id := range g.machine.Inventory().ListPartitions() {
		served, _ := g.machine.Inventory().GetServed(id)
		for _, file := range served {
			if file.DeleteVersion < endVersion {
				files = append(files, file)
			}
		}
	}
	return files, g.files.Pin(files)
}

// setAsideAbandonedFiles moves the files that fail part.Deletes.CheckFile to salvage, so that the replica fetches their rows.
func (g *group) setAsideAbandonedFiles() (result error) {
	var files []inventory.File
	var handles []*part.File
	var deletes *part.Deletes
	g.runLocked(func() {
		if deletes = g.createDeletes(g.table); deletes != nil && deletes.CheckVersion != nil {
			files, handles = g.pinServedFiles(math.MaxUint64)
		}
	})
	defer g.files.Unpin(files)
	for index, handle := range handles {
		result = cmp.Or(result, g.reportUnreadable(files[index], handle, deletes.CheckFile(handle)))
	}
	return result
}

// checkSnapshotDeletes fails if a file of snapshot has an abandoned delete. Its statistics could exclude it from a scan that needs its deleted rows.
func checkSnapshotDeletes(snapshot *part.Snapshot) error {
	if snapshot.Deletes == nil || snapshot.Deletes.CheckVersion == nil {
		return nil
	}
	for _, partition := range snapshot.Partitions {
		for _, file := range partition.Files {
			if err := snapshot.Deletes.CheckFile(file); errcode.Is(err, errcode.AllReplicasAreStale) { // A scan reports any damage.
				return err
			}
		}
	}
	return nil
}

// outdatedFile is a served file that lacks a delete.
type outdatedFile struct {
	inventory.File
	appliedVersion uint64
}

// listOutdatedFiles returns the files whose applied version is below version, also those of detached partitions.
func (g *group) listOutdatedFiles(version uint64) (outdated []outdatedFile, result error) {
	var files []inventory.File
	var handles []*part.File
	g.runLocked(func() { files, handles = g.pinServedFiles(version) })
	defer g.files.Unpin(files)
	for index, handle := range handles {
		appliedVersion, err := handle.GetAppliedVersion(version)
		if errors.Is(err, part.ErrCorrupt) {
			g.reportCorrupt(handle, err)
		}
		if result = cmp.Or(result, err); err == nil && appliedVersion < version {
			outdated = append(outdated, outdatedFile{files[index], appliedVersion})
		}
	}
	return outdated, result
}

// applyDeletes returns once no served file lacks a delete up to version. Unaffected files come first, because each outdated
// file slows scans, and among the others those that lack the oldest delete. A failure of one file does not keep the others waiting.
func (g *group) applyDeletes(ctx context.Context, version uint64) error {
	for version != 0 {
		outdated, listError := g.listOutdatedFiles(version)
		if outdated == nil {
			return listError
		}
		slices.SortStableFunc(outdated, func(a, b outdatedFile) int { return cmp.Compare(a.appliedVersion, b.appliedVersion) })
		var affected []inventory.File
		for chunk := range slices.Chunk(outdated, maxLinkedFiles) {
			remaining, err := g.linkUnaffectedFiles(ctx, chunk)
			affected, listError = append(affected, remaining...), cmp.Or(listError, err)
		}
		errs := wait.RunAll(cap(g.host.deleteSlots), len(affected), func(index int) error { return g.removeDeletedRows(ctx, affected[index]) })
		if err := cmp.Or(listError, cmp.Or(errs...), ctx.Err()); err != nil {
			return err
		}
		if wait.Sleep(ctx, removalPollInterval); g.getLastDeleteVersion() < version { // A fork has returned to an earlier definition.
			return errcode.New(errcode.AllReplicasAreStale, "replica %s has not logged the delete at version %d", g.host.node.Name, version)
		}
	}
	return nil
}

// linkUnaffectedFiles gives the files without a deleted row their new name, and returns the others.
func (g *group) linkUnaffectedFiles(ctx context.Context, outdated []outdatedFile) (affected []inventory.File, result error) {
	var files []inventory.File
	var handles []*part.File
	var options merge.Options
	g.runLocked(func() {
		options = g.createMergeOptions()
		for _, file := range outdated {
			if options.Deletes != nil && g.isServed(file.File) {
				files = append(files, file.File)
			}
		}
		handles = g.files.Pin(files)
	})
	defer g.files.Unpin(files)
	paths := make([]string, len(files))
	errs := wait.RunAll(cap(g.host.deleteSlots), len(files), func(index int) error {
		worker, hasDeletedRow := scheduler.Default.NewTask(scheduler.Merge, time.Now()).NewWorker(), false
		err := options.Deletes.VisitDeletedRows(ctx, part.NewReader(options.Table, options.Defaults), handles[index],
			func() error { return worker.Acquire(ctx) }, func(uint64) bool { hasDeletedRow = true; return false })
		if worker.Release(); err != nil || hasDeletedRow {
			return g.reportUnreadable(files[index], handles[index], err)
		}
		paths[index] = g.files.CreateTemporaryPath()
		return g.files.FS.Link(handles[index].Path(), paths[index])
	})
	var linkedPaths []string
	var linked []inventory.File
	for index, file := range files {
		switch result = cmp.Or(result, errs[index]); {
		case errs[index] != nil:
		case paths[index] == "":
			affected = append(affected, file)
		default:
			file.DeleteVersion = max(file.DeleteVersion, options.Deletes.Version)
			linkedPaths, linked = append(linkedPaths, paths[index]), append(linked, file)
		}
	}
	if linked != nil {
		result = cmp.Or(g.publishFiles(ctx, linkedPaths, linked), result)
	}
	return affected, result
}

// reportUnreadable stops the use of a file that err shows to be corrupt, or for which deletion.IsUnusable holds. It returns err.
func (g *group) reportUnreadable(file inventory.File, handle *part.File, err error) error {
	if errors.Is(err, part.ErrCorrupt) {
		g.reportCorrupt(handle, err)
	} else if deletion.IsUnusable(err) {
		g.enqueueEvent(func() { g.machine.SalvageFile(file) })
	}
	return err
}

func (g *group) removeDeletedRows(ctx context.Context, file inventory.File) error {
	select {
	case g.host.deleteSlots <- struct{}{}:
		defer func() { <-g.host.deleteSlots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	return g.rewriteFile(ctx, file, "a delete leaves its rows", func(target *inventory.File, table *schema.Table) {
		target.DeleteVersion = max(target.DeleteVersion, table.Deletes.GetLastVersion())
	})
}

// checkFetchedFile fails for a file that precedes an erased condition, or has an abandoned delete. It would go from replica to replica.
func (g *group) checkFetchedFile(ctx context.Context, file inventory.File, handle *part.File, table *schema.Table, deletes *part.Deletes) error {
	if deletes == nil {
		return nil
	}
	if err := deletes.CheckFile(handle); err != nil {
		return g.reportUnreadable(file, handle, err)
	}
	endedVersion := table.Deletes.GetEndedVersion()
	appliedVersion, err := handle.GetAppliedVersion(endedVersion)
	if err == nil && appliedVersion < endedVersion {
		_, err = deletes.List(ctx, handle, appliedVersion)
	}
	return g.reportUnreadable(file, handle, err)
}

// WaitForDeletes returns once this replica has every saved insert, and no file in its parts directory has a row of the deletes up
// to version. It does not wait for later deletes.
func (h *Host) WaitForDeletes(ctx context.Context, tableUUID string, version uint64) error {
	g, err := h.getGroup(tableUUID)
	if err == nil {
		err = h.Sync(ctx, tableUUID)
	}
	if err != nil {
		return err
	}
	return g.tasks.run(ctx, func(ctx context.Context) error {
		if err := g.checkDeleteLogged(version); err != nil {
			return err
		}
		for start := time.Now(); g.hasTransferFromBefore(start, version); {
			if !wait.Sleep(ctx, removalPollInterval) {
				return ctx.Err()
			}
		}
		if err := g.waitForAppliedDeletes(ctx, version); err != nil {
			return err
		}
		return g.waitForReplacedFiles(ctx, "")
	})
}

// checkDeleteLogged fails unless the log of this replica has the delete at version.
func (g *group) checkDeleteLogged(version uint64) error {
	var isSameGeneration bool // A later delete of another generation says nothing about this one.
	g.readState(func() {
		isSameGeneration = g.machine.GetTable() != nil && g.machine.GetTable().GetGenerationID() == g.machine.Manifest().GenerationID
	})
	if !isSameGeneration || g.getLastDeleteVersion() < version {
		return errcode.New(errcode.AllReplicasAreStale, "replica %s has not logged the delete at version %d", g.host.node.Name, version)
	}
	return nil
}

// hasTransferFromBefore reports whether a fetch from before start, or a merge from before the delete at version, can still publish its rows.
func (g *group) hasTransferFromBefore(start time.Time, version uint64) (isRunning bool) {
	g.runLocked(func() {
		for _, running := range g.activities.fetches {
			isRunning = isRunning || running.startedAt.Before(start)
		}
		for _, running := range g.activities.merges {
			isRunning = isRunning || running.deleteVersion < version
		}
	})
	return isRunning
}

// waitForAppliedDeletes returns once no served file lacks a delete up to version. The files are the only record of the progress, so
// a pass that is running or has failed for a later delete does not matter.
func (g *group) waitForAppliedDeletes(ctx context.Context, version uint64) error {
	for w, startTime := &g.deletes, time.Now(); ; {
		var passEnded <-chan struct{}
		var passError error
		g.readState(func() {
			if passEnded = getSignal(&w.passEnded); w.passStartTime.After(startTime) {
				passError = w.passError
			}
		})
		outdated, listError := g.listOutdatedFiles(version)
		if err := g.checkDeleteLogged(version); err != nil {
			return err
		}
		if outdated == nil {
			return cmp.Or(g.setAsideAbandonedFiles(), listError, g.saveFailedRows())
		}
		if passError != nil {
			return passError
		}
		w.isPassDue.Store(true)
		wait.Wake(w.wakeup)
		select {
		case <-passEnded:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// FindAppliedDeleteVersion returns the version up to which no served file of this replica lacks a delete. It proves nothing about
// the other files, which WaitForDeletes does.
func (h *Host) FindAppliedDeleteVersion(tableUUID string) (uint64, error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return 0, err
	}
	version := g.getLastDeleteVersion()
	outdated, err := g.listOutdatedFiles(version)
	for _, file := range outdated {
		version = min(version, file.appliedVersion)
	}
	return version, err
}

// EraseConditions erases the conditions of the finished deletes, once this replica has a catalog of at least tableVersion.
func (h *Host) EraseConditions(ctx context.Context, tableUUID string, tableVersion uint64) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	if err := g.waitForState(ctx, func() bool { return g.machine.GetTable() != nil && g.machine.GetTable().Version >= tableVersion }); err != nil {
		return err
	}
	return g.tasks.run(ctx, g.eraseConditions)
}
