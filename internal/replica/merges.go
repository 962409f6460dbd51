package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// Merges run in two lanes, so that a long one never keeps fresh parts waiting.
const (
	smallLane = iota
	largeLane
	laneCount
)

const (
	mergeRetryDelay = 2 * time.Second
	maxMergeWorkers = 8
	// mergeWorkerBytes is the memory of a merge of ordinary rows.
	mergeWorkerBytes = 128 << 20
)

type mergeScheduler struct {
	wakeups [laneCount]chan struct{}
	memory  *merge.Budget
}

func (m *mergeScheduler) wake() {
	for _, channel := range m.wakeups {
		wait.Wake(channel)
	}
}

func getLane(job inventory.Merge) int {
	if job.SizeBytes <= mergeplan.SmallMergeBytes {
		return smallLane
	}
	return largeLane
}

func (h *Host) startMergeWorkers() {
	smallCount := min(cores.Count(), max(int(h.config.MergeMemoryBytes/mergeWorkerBytes), 2))
	for lane, workerCount := range [laneCount]int{smallLane: smallCount, largeLane: smallCount / 2} {
		for range min(max(workerCount, 1), maxMergeWorkers) {
			h.tasks.start(func(ctx context.Context) { h.runMergeWorker(ctx, lane) })
		}
	}
}

func (h *Host) runMergeWorker(ctx context.Context, lane int) {
	for {
		select {
		case <-h.merges.wakeups[lane]:
		case <-ctx.Done():
			return
		}
		// The order of a map is random, which shares the workers among the tables.
		for _, g := range *h.groups.Load() {
			if g.hasMerges.Load() && g.runNextMerge(ctx, lane) {
				wait.Wake(h.merges.wakeups[lane])
			}
		}
	}
}

// runNextMerge runs the first merge of lane that can start, and reports whether there was one. The
// merge is chosen only now, so a replica that is behind skips the merges that a later one includes.
func (g *group) runNextMerge(ctx context.Context, lane int) bool {
	var job *inventory.Merge
	var sources []*part.File
	var running *activity
	var options merge.Options
	var partCount int
	g.readState(func() {
		if job = g.selectMerge(lane); job != nil {
			sources, running = g.files.Pin(job.Sources), g.activities.beginMerge(job.Target)
			options = merge.Options{Table: g.table, Defaults: g.layout, Shard: g.id.Shard, Compression: g.host.config.MergeCompression}
			served, _ := g.machine.Inventory().GetServed(job.Target.Partition)
			partCount = len(served)
		}
	})
	if job == nil {
		return false
	}
	g.waitForDisk()
	class := scheduler.Background
	if lane == smallLane {
		class = scheduler.Merge
		defer scheduler.Default.ReportMergeBacklog(partCount)()
	}
	wait.Wake(g.host.merges.wakeups[lane])
	options.Progress = func(rows int) { running.doneRowCount.Add(uint64(rows)) }
	err := g.tasks.run(ctx, func(ctx context.Context) error { return g.runMerge(ctx, job, class, sources, options) })
	if corruption, isCorrupt := errors.AsType[*part.CorruptionError](err); isCorrupt {
		if index := slices.IndexFunc(sources, func(source *part.File) bool { return source.Path() == corruption.Path }); index >= 0 {
			g.reportCorrupt(sources[index], err)
		}
	}
	if err != nil && g.tasks.ctx.Err() == nil {
		g.logger.Warn("a merge failed, and will be tried again", "part", job.Target.PartName(), "error", err)
		g.enqueueEvent(func() { g.machine.HandleMergeFailed(job.Target) })
	}
	g.files.Unpin(job.Sources)
	g.readState(func() { g.activities.finishMerge(job.Target, err) })
	return true
}

func (g *group) selectMerge(lane int) *inventory.Merge {
	pending := g.machine.Inventory().ListMerges()
	g.hasMerges.Store(len(pending) > 0)
	g.activities.forgetFailures(pending)
	var best *inventory.Merge
	for index, job := range pending {
		if g.table != nil && getLane(job) == lane && g.activities.mayStartMerge(job.Target) && (best == nil || g.activities.compareMerges(job, *best) < 0) {
			best = &pending[index]
		}
	}
	return best
}

// runMerge publishes the merged part only when it is durable and has been read back whole, because its
// sources are deleted next.
func (g *group) runMerge(ctx context.Context, job *inventory.Merge, class scheduler.Class, sources []*part.File, options merge.Options) error {
	if err := g.files.KeepAbandonedColumns(options.Table, sources...); err != nil {
		return err
	}
	reservation, err := g.host.budget.Reserve(job.SizeBytes, false)
	if err != nil {
		return err
	}
	defer reservation.Release()
	path := g.files.CreateTemporaryPath()
	isBulkIngestActive, usage := g.host.budget.IsBulkIngestActive(), writecache.Uncached
	if isBulkIngestActive {
		usage = writecache.ReadLater
	}
	file, err := g.files.CreateFile(path, job.SizeBytes, usage, reservation)
	if err != nil {
		return err
	}
	worker := scheduler.Default.NewTask(class, time.Now()).NewWorker()
	options.Throttle = func(int) error { return worker.Acquire(ctx) }
	// In a flood, merged parts would fill the page cache with columns that nobody reads. Without them, each segment
	// reuses the pages of the previous one. journal/page-cache.md has the measurements.
	if options.ReadBack = file; isBulkIngestActive {
		options.FinishSegment = func() error {
			defer releasePages(file)
			worker.Release()
			return cmp.Or(file.SyncData(), worker.Acquire(ctx))
		}
	}
	options.CreateScratchFile, options.Budget = g.createScratchFile, g.host.merges.memory
	var summary part.Summary
	if err = worker.Acquire(ctx); err == nil {
		summary, err = merge.Run(ctx, file, sources, options)
	}
	worker.Release()
	if err == nil {
		err = errors.Join(partstore.CheckSummary(summary, job.Target.RowCount, job.Target.AttemptIDSum), file.Sync())
	}
	if isBulkIngestActive || g.host.budget.IsBulkIngestActive() {
		releasePages(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		g.files.LogFailure("remove an incomplete merge", g.files.FS.Remove(path))
		return err
	}
	g.host.metrics.mergedRows.Add(float64(summary.RowCount))
	g.host.metrics.mergedBytes.Add(float64(summary.SizeBytes))
	return g.publishFiles(ctx, []string{path}, []inventory.File{job.Target})
}

func (g *group) createScratchFile(sizeBytes uint64) (merge.ScratchFile, error) {
	reservation, err := g.host.budget.Reserve(sizeBytes, false)
	if err != nil {
		return merge.ScratchFile{}, err
	}
	path := g.files.CreateTemporaryPath()
	output, err := g.files.CreateFile(path, sizeBytes, writecache.Uncached, reservation)
	if err != nil {
		reservation.Release()
		return merge.ScratchFile{}, err
	}
	handle := g.files.Cache.NewFile(path, 0)
	return merge.ScratchFile{Output: output, Part: handle, Remove: func() {
		reservation.Release()
		g.files.LogFailure("remove a scratch file", errors.Join(handle.Close(), g.files.FS.Remove(path)))
	}}, nil
}
