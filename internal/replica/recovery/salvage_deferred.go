package recovery

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// deferredFile is a file in the salvage directory whose rows an operation after tableVersion can attach.
type deferredFile struct {
	file         *replay.File // It has only its Partition unless isOpened.
	tableVersion uint64
	isOpened     bool
	wasDetached  bool // A salvage of this process has found the rows detached at tableVersion.
	keyRanges    part.PendingRows
}

// isPending reports whether state can have attached the rows. table can be nil.
func (d deferredFile) isPending(state *manifest.Manifest, table *manifest.Table) bool {
	if state.Version <= d.tableVersion || d.isOpened && state.IsAt(table) && d.file.GetVisibility(table) != manifest.Visible {
		return false
	}
	isAttach := func(operation manifest.PartitionOperation) bool {
		return operation.Kind == manifest.AttachPartition && operation.AffectsRows(d.file.Partition)
	}
	return d.wasDetached || table == nil || table.Version < state.Version || slices.ContainsFunc(table.ListOperationsAfter(d.tableVersion), isAttach)
}

// recordUnopenedFile records a file that an earlier process or a peer can have deferred. It runs under the mutex.
func (g *Salvager) recordUnopenedFile(formerName string, tableVersion uint64) {
	name := SalvagePrefix + formerName
	g.deferredFiles[name] = deferredFile{file: &replay.File{Partition: parseSalvageName(name).Partition}, tableVersion: tableVersion}
}

// recordDeferredFile records an opened file. Without deferred.wasDetached, it only replaces the record of recordUnopenedFile.
func (g *Salvager) recordDeferredFile(name string, deferred deferredFile, handle *part.File) {
	deferred.isOpened, deferred.keyRanges = true, part.PendingRows{}
	if table, layout := g.getTable(); table != nil && handle.CheckTable(table) == nil {
		for _, id := range layout.GetPartitionKeyColumns() {
			if ranges, err := handle.GetRanges(id); err == nil { // An absent range matches every filter.
				deferred.keyRanges[id] = ranges
			}
		}
	}
	g.Group.RunLocked(func() {
		if previous, isRecorded := g.deferredFiles[name]; deferred.wasDetached || isRecorded && !previous.isOpened {
			g.deferredFiles[name] = deferred
		}
	})
}

// quarantineUnreplayedFile also deletes the record of name, because no salvage will replay its rows.
func (g *Salvager) quarantineUnreplayedFile(name, reason string) error {
	err := g.quarantineSalvage(g.getSalvagePath(name), reason)
	if err == nil {
		g.Group.RunLocked(func() { delete(g.deferredFiles, name) })
	}
	return err
}

// CheckDeferredFiles returns the rows of the pending files, or fails for one unless allowsPendingRows. It runs under the mutex.
func (g *Salvager) CheckDeferredFiles(allowsPendingRows bool) (pendingRows []part.PendingRows, err error) {
	state, table := g.Machine.Manifest(), g.Machine.GetTable()
	for name, deferred := range g.deferredFiles {
		if !deferred.isPending(state, table) {
			continue
		}
		if !allowsPendingRows {
			return nil, errcode.New(errcode.AllReplicasAreStale, "replica %s has not salvaged file %s of partition %s at table version %d",
				g.NodeNames[g.Replica], name, deferred.file.Partition, state.Version)
		}
		pendingRows = append(pendingRows, deferred.keyRanges)
	}
	return pendingRows, nil
}

// releaseDeferredFiles follows a salvage that has removed the files with names. It deletes their records, for pending
// files once reads include their rows.
func (g *Salvager) releaseDeferredFiles(ctx context.Context, names []string) error {
	var pendingNames []string
	g.Group.RunLocked(func() {
		for _, name := range names {
			if deferred, isRecorded := g.deferredFiles[name]; isRecorded && deferred.isPending(g.Machine.Manifest(), g.Machine.GetTable()) {
				pendingNames = append(pendingNames, name)
			} else {
				delete(g.deferredFiles, name)
			}
		}
	})
	if pendingNames == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	position, err := g.Shards.ReadCommittedPosition(ctx, g.ID)
	if err != nil {
		return err
	}
	if err := g.Group.WaitUntil(ctx, func() bool {
		_, err := g.Group.GetReadableIndex(position)
		return err == nil
	}); err != nil {
		return fmt.Errorf("wait for the salvaged rows at position %s: %w", position, err)
	}
	g.Group.RunLocked(func() {
		for _, name := range pendingNames {
			delete(g.deferredFiles, name)
		}
	})
	return nil
}
