package replica

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	preloadInterval = time.Second
	// Below minPreloadedPartCount, the first query reads the footers of a table in a few milliseconds.
	minPreloadedPartCount = 1000
	// Above maxPreloadedUnmergedCount, most new parts are merged before a query needs them.
	maxPreloadedUnmergedCount = 1000
)

// runPreload keeps the footers of large tables in the cache. Otherwise the first query after a start reads
// those of all parts, to prune partitions, which takes seconds on every core. It pauses while the process is short of CPU time.
func (h *Host) runPreload(ctx context.Context) {
	for wait.Sleep(ctx, preloadInterval) {
		for _, g := range *h.groups.Load() {
			if !h.isShortOfCPU() {
				g.preloadFooters(ctx)
			}
		}
	}
}

func (g *group) preloadFooters(ctx context.Context) {
	snapshot := g.openPreloadSnapshot()
	if snapshot == nil {
		return
	}
	defer snapshot.Release()
	worker := scheduler.Default.NewTask(scheduler.Background, time.Now()).NewWorker()
	defer worker.Release()
	// Tables are usually partitioned by time, and most queries read the newest partitions.
	for _, partition := range slices.Backward(snapshot.Partitions) {
		if g.host.isShortOfCPU() {
			g.runLocked(func() { g.preloadedIndex = 0 }) // The next call continues.
			return
		}
		if worker.Acquire(ctx) == nil {
			partition.PreloadFooters(ctx)
		}
	}
}

// openPreloadSnapshot returns nil if the group is small, has many unmerged parts, is unchanged since the last call, or cannot be read.
func (g *group) openPreloadSnapshot() (snapshot *part.Snapshot) {
	g.runLocked(func() {
		state, totals := g.machine.Manifest(), g.machine.Inventory().GetTotals()
		if state.Index() == g.preloadedIndex || totals.UnmergedCount > maxPreloadedUnmergedCount {
			return
		}
		var err error
		if totals.FileCount >= minPreloadedPartCount {
			snapshot, err = g.createSnapshot(manifest.Position{}, part.ReadOptions{}, nil, true)
		}
		if err == nil {
			g.preloadedIndex = state.Index()
		}
	})
	return snapshot
}
