package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// enqueueFileActions runs under the mutex.
func (g *group) enqueueFileActions(actions inventory.Actions) {
	for _, activation := range actions.Activate {
		g.insertedRowCount.Add(activation.File.RowCount)
		g.enqueueFileCall(func() error {
			if err := g.files.Activate(activation); errors.Is(err, fs.ErrNotExist) {
				g.enqueueEvent(func() { g.machine.RemoveFile(activation.File) })
			} else if err != nil {
				return fmt.Errorf("activate a staged part: %w", err)
			}
			return nil
		})
	}
	if len(actions.Salvage) > 0 {
		g.enqueueFileCall(g.files.PrepareSalvage(actions.Salvage, partstore.SalvagePrefix))
	}
	if len(actions.OnlyStaged) > 0 {
		g.enqueueFileCall(g.files.PrepareSalvage(actions.OnlyStaged, partstore.OnlyStagedPrefix))
	}
	for _, file := range actions.Quarantine {
		g.enqueueDetach(file.FileName(), partstore.ReasonUnexpected)
	}
	for _, name := range actions.Unlogged {
		g.enqueueDetach(name, recovery.FormatReason(replay.Unlogged))
		g.salvager.ScheduleReview()
	}
	if len(actions.Remove) > 0 {
		g.enqueueDiskCall(func() error { g.files.RetireFiles(actions.Remove); return nil })
	}
}

func (g *group) enqueueDetach(name, reason string) {
	detach := g.files.PrepareDetach(name, reason)
	g.enqueueDiskCall(func() error { detach(); return nil })
}

// discardDamagedStagedFiles waits until the replica has every expected row in other files. A damaged staged file is
// usually a write that a crash has interrupted. It can also be what is left of a saved insert, so it is kept if the
// history has given up rows, or lacks journaled, the last position of the journal at the start.
func (g *group) discardDamagedStagedFiles(ctx context.Context, journaled manifest.Position) {
	mayHaveLostRows := false
	err := g.waitUntil(ctx, func() bool {
		state := g.machine.Manifest()
		mayHaveLostRows = state.VoidedAt != 0 || state.RebuiltIn != 0 || journaled.Index == 0 || !state.Contains(journaled)
		return g.machine.GetStatus().IsInSync && len(g.machine.Inventory().ListGaps()) == 0 && (state.Contains(journaled) || state.Excludes(journaled))
	})
	if err != nil {
		return
	}
	g.files.DiscardDamagedStagedFiles(ctx, mayHaveLostRows)
}

// publishFiles gives synced temporary files their names, makes those durable and adds them to the inventory. It owns the files: it
// deletes a temporary one that it cannot rename, and it does not return before a renamed one is on its way into the inventory.
func (g *group) publishFiles(ctx context.Context, temporaryPaths []string, files []inventory.File) error {
	// The files can lack a dropped column, so no crash may bring back the schema that has it.
	var waitForSchemaSync func(context.Context) error
	g.runLocked(func() { waitForSchemaSync = g.waitForSchemaSync })
	if err := waitForSchemaSync(g.tasks.ctx); err != nil {
		return err // The group has stopped, and the next start deletes the files.
	}
	var installed []inventory.File
	var installError error
	for index, file := range files {
		if err := g.files.InstallFile(temporaryPaths[index], file.FileName()); err != nil {
			installError = cmp.Or(installError, err)
			g.files.DiscardTemporaryFile(temporaryPaths[index])
		} else {
			installed = append(installed, file)
		}
	}
	if installed == nil {
		return installError
	}
	if err := g.syncParts(); err != nil {
		return err // The files are gone with their directory, or the next start lists them.
	}
	return cmp.Or(installError, g.postAndWait(ctx, func() {
		for _, file := range installed {
			g.machine.AddFile(file)
		}
	}))
}

// scheduleFileCheck starts checkFiles. It can be called under any lock, and before the group runs.
func (g *group) scheduleFileCheck() { g.enqueueEvent(func() { g.tasks.start(g.checkFiles) }) }

// checkFiles removes from the inventory the files that are no longer on the disk.
func (g *group) checkFiles(ctx context.Context) {
	s := g.files
	var files []inventory.File
	g.runLocked(func() { files = g.machine.Inventory().ListFiles() })
	if len(files) == 0 {
		return
	}
	// If an operator has deleted the directory itself, it is needed again for the fetches.
	s.LogFailure("create the parts directory", s.FS.MkdirAll(s.GetPath(partstore.PartsDirectory), durable.DirectoryMode))
	names, err := s.FS.List(s.GetPath(partstore.PartsDirectory))
	s.LogFailure("list the parts", err)
	present := make(map[string]bool, len(names))
	for _, name := range names {
		present[name] = true
	}
	if files = slices.DeleteFunc(files, func(file inventory.File) bool { return present[file.FileName()] }); len(files) == 0 {
		return
	}
	// A file can have been merged or fetched again since it was listed.
	var handles []*part.File
	g.runLocked(func() {
		files = slices.DeleteFunc(files, func(file inventory.File) bool { return !g.machine.Inventory().HasFile(file) })
		handles = s.Pin(files)
	})
	defer s.Unpin(files)
	for _, handle := range handles {
		if _, err := s.FS.Stat(handle.Path()); errors.Is(err, fs.ErrNotExist) {
			g.reportCorrupt(handle, err)
		}
	}
	_ = g.postAndWait(ctx, func() {}) // An error means that the group has stopped or the caller has left.
}

// discardFile stops using a file that is corrupt or absent, so that its rows are fetched. It runs as an event.
func (g *group) discardFile(file inventory.File, cause error) {
	if g.machine.RemoveFile(file) {
		g.logger.Error("a part is lost on this replica", "part", file.PartName(), "error", cause)
		g.host.metrics.corruptParts.Inc()
		g.repairBackoff.recordLoss(file, time.Now())
		g.enqueueDetach(file.FileName(), partstore.ReasonBroken)
	}
}

// reportCorrupt discards the file of handle, unless the file has been replaced since.
func (g *group) reportCorrupt(handle *part.File, cause error) {
	name := g.files.FS.PathBase(handle.Path())
	if file, isPart := inventory.ParseFileName(name); isPart {
		g.enqueueEvent(func() {
			if g.files.IsCurrentHandle(file, handle) {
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
	names, err := g.files.FS.List(g.files.GetPath(partstore.PartsDirectory))
	if err != nil {
		return err
	}
	var files []inventory.File
	for _, name := range names {
		if file, isPart := inventory.ParseFileName(name); isPart {
			files = append(files, file)
		}
	}
	g.runLocked(func() { files = slices.DeleteFunc(files, g.machine.Inventory().HasFile) })
	files = slices.DeleteFunc(files, func(file inventory.File) bool {
		if g.files.IsRetired(file) {
			return true
		}
		_, err := g.files.FS.Stat(g.files.GetPartPath(file.FileName()))
		return err != nil
	})
	return g.postAndWait(ctx, func() {
		for _, file := range files {
			g.machine.AddFile(file)
		}
	})
}
