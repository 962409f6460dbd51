package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	salvageRetryDelay = 500 * time.Millisecond
	// salvagePrefix gives the names in the salvage directory the form of those in the detached directory.
	salvagePrefix = "abandoned_"
	// reasonPending is the DetachedPart.Reason of the files in the salvage directory.
	reasonPending = "salvage-pending"
)

// moveToSalvage durably moves the files of an abandoned branch.
func (s *fileSet) moveToSalvage(names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		s.closeHandle(name)
		if err := s.fs.Rename(s.getPartPath(name), s.getPath(salvageDirectory, salvagePrefix+name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("salvage a part: %w", err)
		}
	}
	s.logger.Warn("salvaging parts that the adopted history lacks", "count", len(names))
	return errors.Join(durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)), s.syncParts())
}

// startSalvage begins one attempt to empty the salvage directory, in which fileCount files are pending. It runs under the mutex.
func (g *group) startSalvage(table *manifest.Table, fileCount int) {
	if g.stopSalvageCopies != nil {
		g.stopSalvageCopies()
	}
	names, err := g.files.fs.List(g.files.getPath(salvageDirectory))
	slices.Sort(names)
	recordedNames := slices.Collect(maps.Keys(g.deferredFiles))
	r := g.createReplayer()
	r.isVersionExact = true // The visibility of the files holds for this version only.
	r.role, r.checkSelections = replication.SalvageWrite, g.checkNotRetried
	copyContext, stopCopies := context.WithCancel(g.tasks.ctx)
	g.isSalvaging, g.stopSalvageCopies = true, stopCopies
	g.tasks.start(func(ctx context.Context) {
		deferred := salvageCopyRequest{Table: g.id.Table, Version: table.Version}
		if err == nil {
			if deferred.Names, err = g.salvageFiles(ctx, r, table, names); err == nil {
				err = g.releaseDeferredFiles(ctx, subtractNames(recordedNames, deferred.Names))
			}
			err = errors.Join(err, g.copySalvageFiles(ctx, deferred))
		}
		if err != nil {
			g.logger.Warn("salvage failed, and will be tried again", "error", err)
			wait.Sleep(ctx, salvageRetryDelay)
		}
		g.enqueueEvent(func() {
			g.isSalvaging, g.salvageError = false, err
			if err == nil {
				g.machine.FinishSalvage(fileCount, len(deferred.Names), table.Version)
			}
		})
		if err == nil {
			g.repeatSalvageCopies(copyContext, deferred)
		}
	})
}

// salvageFiles replays or sets aside the given files, and returns those that remain because their rows are detached.
func (g *group) salvageFiles(ctx context.Context, r *replayer, table *manifest.Table, names []string) (deferredNames []string, err error) {
	defer r.close()
	s := r.files
	var files []*replay.File
	isUnsaved := map[*replay.File]bool{}
	for _, name := range names {
		path := s.getPath(salvageDirectory, name)
		file, err := r.openFile(ctx, path)
		staged, _ := inventory.ParseStagedFileName(strings.TrimPrefix(name, salvagePrefix))
		switch visibility, reason := g.judgeSalvagedFile(file, name, table); {
		case isDamagedContent(err):
			err = g.quarantineUnreplayedFile(name, reasonSalvageBroken)
		case err != nil:
		case s.incompleteTickets[staged.Ticket] != "":
			err = g.quarantineUnreplayedFile(name, reasonIncomplete)
		case visibility == manifest.Dropped:
			err = g.quarantineUnreplayedFile(name, reason)
		case visibility == manifest.Detached:
			deferredNames = append(deferredNames, name)
			g.recordDeferredFile(name, deferredFile{file: file, tableVersion: table.Version, wasDetached: true}, r.handles[file])
		case r.handles[file].CheckTable(r.table) != nil:
			err = g.quarantineUnreplayedFile(name, reasonSchema)
		default:
			g.recordDeferredFile(name, deferredFile{file: file, tableVersion: file.GetVersion()}, r.handles[file])
			files, err = append(files, file), s.keepAbandonedColumns(r.table, r.handles[file])
			g.runLocked(func() { isUnsaved[file] = !g.machine.MayHaveSaved(strings.TrimPrefix(name, salvagePrefix)) })
		}
		if err != nil {
			return deferredNames, err
		}
	}
	hasExcludedInsert, err := g.excludeRetriedInserts(ctx, r.table, files)
	if err != nil {
		return deferredNames, err
	}
	hasDroppedRetry, err := g.excludeDroppedRetries(table, files)
	if err != nil {
		return deferredNames, err
	}
	conflicting, err := r.replayFiles(ctx, files)
	if err != nil {
		return deferredNames, err
	}
	hasEqualInsert, err := g.findEqualInserts(ctx, slices.DeleteFunc(slices.Clone(files), func(file *replay.File) bool { return isUnsaved[file] }))
	if err != nil {
		return deferredNames, err
	}
	s.logger.Info("salvage is complete", "replayed_files", len(files), "files_of_detached_partitions", len(deferredNames))
	for _, file := range files {
		switch isConflicting := slices.Contains(conflicting, file); {
		case isConflicting && isUnsaved[file]:
			err = errors.Join(err, s.quarantineSalvage(file.Name, reasonUnsaved))
		case isConflicting:
			err = errors.Join(err, s.quarantineSalvage(file.Name, reasonConflict))
		case hasDroppedRetry[file] && isUnsaved[file]:
			err = errors.Join(err, s.quarantineSalvage(file.Name, reasonDropped))
		case hasDroppedRetry[file]:
			err = errors.Join(err, s.quarantineSalvage(file.Name, reasonRetried))
		case hasEqualInsert[file], hasExcludedInsert[file] && !isUnsaved[file]:
			err = errors.Join(err, s.quarantineSalvage(file.Name, reasonEqual))
		default:
			err = errors.Join(err, s.fs.Remove(file.Name))
		}
	}
	return deferredNames, errors.Join(err, durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)))
}

func (s *fileSet) quarantineSalvage(path, reason string) error {
	_, name, _ := strings.Cut(s.fs.PathBase(path), "_")
	return s.detach(path, name, reason)
}
