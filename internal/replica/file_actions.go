package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func (g *group) performFileActions(actions inventory.Actions) error {
	s := g.files
	for _, activation := range actions.Activate {
		g.insertedRowCount.Add(activation.File.RowCount)
		name := activation.File.FileName()
		s.cancelRetirement(name)
		if err := s.fs.Rename(s.getPartPath(activation.Staged.FileName()), s.getPartPath(name)); errors.Is(err, fs.ErrNotExist) {
			g.enqueueEvent(func() { g.machine.RemoveFile(activation.File) })
		} else if err != nil {
			return fmt.Errorf("activate a staged part: %w", err)
		}
	}
	if err := s.moveToSalvage(actions.Salvage); err != nil {
		return err
	}
	for _, file := range actions.Quarantine {
		s.closeHandle(file.FileName())
		s.logFailure("detach a part", s.detach(s.getPartPath(file.FileName()), file.FileName(), reasonUnexpected))
	}
	for _, name := range actions.Incomplete {
		s.logFailure("detach a part", s.detach(s.getPartPath(name), name, recovery.ReasonIncomplete))
	}
	for _, name := range actions.Unlogged {
		s.logFailure("detach a part", s.detach(s.getPartPath(name), name, recovery.ReasonUnlogged))
	}
	s.retireFiles(actions.Remove)
	return nil
}

// discardDamagedStagedFiles waits until the replica has every expected row in other files. A damaged staged file is
// usually a write that a crash has interrupted. It can also be what is left of a saved insert, so it is kept if the
// history has given up rows, or lacks journaled, the last position of the journal at the start.
func (g *group) discardDamagedStagedFiles(ctx context.Context, journaled manifest.Position) {
	s, mayHaveLostRows := g.files, false
	err := g.waitUntil(ctx, func() bool {
		state := g.machine.Manifest()
		mayHaveLostRows = state.VoidedAt != 0 || state.RebuiltIn != 0 || journaled.Index == 0 || !state.Contains(journaled)
		return g.machine.GetStatus().IsInSync && len(g.machine.Inventory().ListGaps()) == 0 && (state.Contains(journaled) || state.Excludes(journaled))
	})
	if err != nil {
		return
	}
	defer s.removeStagingMarkers(ctx)
	if !mayHaveLostRows {
		s.retireFiles(s.damagedStagedNames)
		return
	}
	for _, name := range s.damagedStagedNames {
		s.logFailure("detach a part", s.detach(s.getPartPath(name), name, reasonBroken))
	}
}

// publishFiles gives synced temporary files their names, makes those durable and adds them to the inventory.
func (g *group) publishFiles(ctx context.Context, temporaryPaths []string, files []inventory.File) error {
	// The files can lack a dropped column, so no crash may bring back the schema that has it.
	var waitForSchemaSync func(context.Context) error
	g.runLocked(func() { waitForSchemaSync = g.waitForSchemaSync })
	if err := waitForSchemaSync(g.tasks.ctx); err != nil {
		return err
	}
	s := g.files
	var err error
	for index, file := range files {
		err = errors.Join(err, s.installFile(temporaryPaths[index], file.FileName()))
	}
	if err := errors.Join(err, s.syncParts()); err != nil {
		return err
	}
	return g.postAndWait(ctx, func() {
		for _, file := range files {
			g.machine.AddFile(file)
		}
	})
}

// checkFiles removes from the inventory the files that are no longer on the disk.
func (g *group) checkFiles(ctx context.Context) {
	s := g.files
	var files []inventory.File
	g.runLocked(func() { files = g.machine.Inventory().ListFiles() })
	if len(files) == 0 {
		return
	}
	// If an operator has deleted the directory itself, it is needed again for the fetches.
	s.logFailure("create the parts directory", s.fs.MkdirAll(s.getPath(partsDirectory), durable.DirectoryMode))
	names, err := s.fs.List(s.getPath(partsDirectory))
	s.logFailure("list the parts", err)
	present := make(map[inventory.File]bool, len(names))
	for _, name := range names {
		if file, isPart := inventory.ParseFileName(name); isPart {
			present[file] = true
		}
	}
	if files = slices.DeleteFunc(files, func(file inventory.File) bool { return present[file] }); len(files) == 0 {
		return
	}
	// An error means that the group has stopped or the caller has left.
	_ = g.postAndWait(ctx, func() {
		for _, file := range files {
			if _, err := s.fs.Stat(s.getPartPath(file.FileName())); errors.Is(err, fs.ErrNotExist) {
				g.discardFile(file, err)
			}
		}
	})
}

// discardFile stops using a file that is corrupt or absent, so that its rows are fetched. It runs as an event.
func (g *group) discardFile(file inventory.File, cause error) {
	s, name := g.files, file.FileName()
	if g.machine.RemoveFile(file) {
		g.logger.Error("a part is lost on this replica", "part", file.PartName(), "error", cause)
		g.host.metrics.corruptParts.Inc()
		g.repairBackoff.recordLoss(file, time.Now())
		s.closeHandle(name)
		s.logFailure("detach a part", s.detach(s.getPartPath(name), name, reasonBroken))
	}
}

// reportCorrupt discards the file of handle, unless the file has been replaced since.
func (g *group) reportCorrupt(handle *part.File, cause error) {
	name := g.files.fs.PathBase(handle.Path())
	if file, isPart := inventory.ParseFileName(name); isPart {
		g.enqueueEvent(func() {
			if g.files.isCurrentHandle(file, handle) {
				g.discardFile(file, cause)
			}
		})
	}
}

// verifyFile checks every checksum of handle, and reports the file if it is corrupt.
func (g *group) verifyFile(ctx context.Context, handle *part.File, throttle func(int) error) error {
	err := handle.Verify(ctx, throttle)
	if errors.Is(err, part.ErrCorrupt) {
		g.reportCorrupt(handle, err)
	}
	return err
}

// Restart makes the replica look at its disk again, for part files that were removed or put back.
func (h *Host) Restart(ctx context.Context, tableUUID string) error {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return err
	}
	g.checkFiles(ctx)
	names, err := g.files.fs.List(g.files.getPath(partsDirectory))
	if err != nil {
		return err
	}
	return g.postAndWait(ctx, func() {
		known := map[inventory.File]bool{}
		for _, file := range g.machine.Inventory().ListFiles() {
			known[file] = true
		}
		for _, name := range names {
			file, isPart := inventory.ParseFileName(name)
			if isPart && !known[file] && !g.files.isRetired(name) {
				if _, err := g.files.fs.Stat(g.files.getPartPath(name)); err == nil {
					g.machine.AddFile(file)
				}
			}
		}
	})
}

// moveToSalvage durably moves the files of an abandoned branch.
func (s *fileSet) moveToSalvage(names []string) error {
	if len(names) == 0 {
		return nil
	}
	for _, name := range names {
		s.closeHandle(name)
		if err := s.fs.Rename(s.getPartPath(name), s.getPath(salvageDirectory, recovery.SalvagePrefix+name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("salvage a part: %w", err)
		}
	}
	s.logger.Warn("salvaging parts that the adopted history lacks", "count", len(names))
	return errors.Join(durable.SyncDirectory(s.fs, s.getPath(salvageDirectory)), s.syncParts())
}
