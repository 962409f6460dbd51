package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replay"
)

// deferredFile is a file in the salvage directory whose rows are detached at tableVersion.
type deferredFile struct {
	file         *replay.File
	tableVersion uint64
}

func (g *group) recordDeferredFile(name string, deferred deferredFile) {
	g.runLocked(func() {
		if g.deferredFiles == nil {
			g.deferredFiles = map[string]deferredFile{}
		}
		g.deferredFiles[name] = deferred
	})
}

// checkDeferredFiles fails if the log can have attached the partition of a deferred file. It runs under the mutex.
func (g *group) checkDeferredFiles() error {
	state, table := g.machine.Manifest(), g.machine.GetTable()
	for name, deferred := range g.deferredFiles {
		if state.Version > deferred.tableVersion && (!state.IsAt(table) || deferred.file.GetVisibility(table) == manifest.Visible) {
			return errcode.New(errcode.AllReplicasAreStale, "replica %s has not salvaged file %s of partition %s at table version %d",
				g.host.node.Name, name, deferred.file.Partition, state.Version)
		}
	}
	return nil
}

// releaseDeferredFiles follows a salvage that has left the sorted remainingNames. It deletes the records of
// the other files once reads include their rows.
func (g *group) releaseDeferredFiles(ctx context.Context, remainingNames []string) error {
	var recordCount int
	if g.runLocked(func() { recordCount = len(g.deferredFiles) }); recordCount == len(remainingNames) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, equalRowsTimeout)
	defer cancel()
	position, err := g.host.config.Shards.ReadCommittedPosition(ctx, g.id)
	if err != nil {
		return err
	}
	if err := g.waitUntil(ctx, func() bool {
		_, err := g.getReadableIndex(position)
		return err == nil
	}); err != nil {
		return fmt.Errorf("wait for the salvaged rows at position %s: %w", position, err)
	}
	g.runLocked(func() {
		maps.DeleteFunc(g.deferredFiles, func(name string, _ deferredFile) bool {
			_, isRemaining := slices.BinarySearch(remainingNames, name)
			return !isRemaining
		})
	})
	return nil
}
