package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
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
	names, r := g.files.listDirectory(salvageDirectory), g.createReplayer()
	r.isVersionExact = true // The visibility of the files holds for this version only.
	g.isSalvaging = true
	g.tasks.start(func(ctx context.Context) {
		deferredCount, err := r.salvageFiles(ctx, table, names)
		if err != nil {
			g.logger.Warn("salvage failed, and will be tried again", "error", err)
			wait.Sleep(ctx, salvageRetryDelay)
		}
		g.enqueueEvent(func() {
			g.isSalvaging, g.salvageError = false, err
			if err == nil {
				g.machine.FinishSalvage(fileCount, deferredCount, table.Version)
			}
		})
	})
}

// salvageFiles replays or sets aside the given files, and returns how many remain because their rows are detached.
func (r *replayer) salvageFiles(ctx context.Context, table *manifest.Table, names []string) (deferredCount int, err error) {
	defer r.close()
	s := r.files
	var files []*replay.File
	for _, name := range names {
		path := s.getPath(salvageDirectory, name)
		file, err := r.openFile(ctx, path)
		switch {
		case errors.Is(err, part.ErrCorrupt):
			err = s.quarantineSalvage(path, reasonBroken)
		case err != nil:
		case file.GetVisibility(table) == manifest.Dropped:
			err = s.quarantineSalvage(path, reasonDropped)
		case file.GetVisibility(table) == manifest.Detached:
			deferredCount++
		case r.handles[file].CheckTable(r.table) != nil:
			err = s.quarantineSalvage(path, reasonSchema)
		default:
			files, err = append(files, file), s.keepAbandonedColumns(r.table, r.handles[file])
		}
		if err != nil {
			return 0, err
		}
	}
	conflicting, err := r.replayFiles(ctx, files)
	if err != nil {
		return 0, err
	}
	s.logger.Info("salvage is complete", "replayed_files", len(files), "files_of_detached_partitions", deferredCount)
	for _, file := range files {
		if slices.Contains(conflicting, file) {
			err = errors.Join(err, s.quarantineSalvage(file.Name, reasonConflict))
		} else {
			err = errors.Join(err, s.fs.Remove(file.Name))
		}
	}
	return deferredCount, errors.Join(err, durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)))
}

func (s *fileSet) quarantineSalvage(path, reason string) error {
	_, name, _ := strings.Cut(s.fs.PathBase(path), "_")
	return s.detach(path, name, reason)
}
