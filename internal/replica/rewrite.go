package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const removalPollInterval = 20 * time.Millisecond

// rewriteFile merges file by itself, unless a merge replaces it first. rename gives the result a name that the inventory prefers.
// effect says what follows if merges are stopped.
func (g *group) rewriteFile(ctx context.Context, file inventory.File, effect string, rename func(target *inventory.File, table *schema.Table)) error {
	job := &inventory.Merge{Target: file, Sources: []inventory.File{file}}
	var sources []*part.File
	var options merge.Options
	for isServed, areMergesStopped := true, false; sources == nil; {
		g.runLocked(func() {
			state := g.machine.Manifest()
			partition := state.Partitions[file.Partition]
			isServed, areMergesStopped = g.isServed(file) && g.table != nil, state.MergesStopped || partition != nil && partition.MergesStopped
			if isServed && !areMergesStopped && g.activities.mayStartMerge(file) {
				rename(&job.Target, g.table)
				sources, options = g.files.Pin(job.Sources), g.createMergeOptions()
				g.activities.beginMerge(*job, g.table.Deletes.GetLastVersion()).isTiny = false
			}
		})
		switch {
		case !isServed:
			return nil
		case areMergesStopped:
			return errcode.NewPermanent(errcode.Unfinished, "%s in partition ID %s, because its merges are stopped; run SYSTEM START MERGES", effect, file.Partition)
		case sources == nil && !wait.Sleep(ctx, removalPollInterval):
			return ctx.Err()
		}
	}
	defer g.host.merges.wake()
	defer g.readState(func() { g.activities.finishMerge(job.Target, nil) })
	defer g.files.Unpin(job.Sources)
	job.SizeBytes = sources[0].GetSize()
	return g.reportUnreadable(file, sources[0], g.runMerge(ctx, job, scheduler.Background, sources, options))
}

// waitForReplacedFiles waits for the deletion of the parts that have left the inventory so far. That follows a sync of
// the journal, and the end of the queries that read them.
func (g *group) waitForReplacedFiles(ctx context.Context, partitionID string) error {
	names, err := g.files.FS.List(g.files.GetPath(partstore.PartsDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		file, isPart := inventory.ParseFileName(name)
		for isPart && manifest.SelectsPartition(partitionID, file.Partition) && g.isAwaitingDeletion(file) {
			if !wait.Sleep(ctx, removalPollInterval) {
				return fmt.Errorf("a running statement or a slow disk keeps the replaced part %s: %w", file.PartName(), ctx.Err())
			}
		}
	}
	g.files.RemoveRecycledFiles()
	return errors.Join(g.files.CompactPacks(ctx), g.files.RetryCleanups())
}

func (g *group) isAwaitingDeletion(file inventory.File) bool {
	isInInventory := false
	if g.readState(func() { isInInventory = g.machine.Inventory().HasFile(file) }); isInInventory {
		return false
	}
	_, err := g.files.FS.Stat(g.files.GetPartPath(file.FileName()))
	return !errors.Is(err, fs.ErrNotExist)
}
