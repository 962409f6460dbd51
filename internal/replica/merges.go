package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// Merges run in lanes with separate workers, so that a long one never keeps fresh parts waiting.
const (
	smallLane = iota
	mediumLane
	largeLane
	laneCount
)

const (
	// A merge that is not small is medium if its sources average at most freshPartBytes, as the combined inserts of a
	// backfill do. It has the CPU share of a small one.
	freshPartBytes  = 32 << 20
	mergeRetryDelay = 2 * time.Second
	maxMergeWorkers = 8
	// mergeWorkerBytes is the memory of a merge of ordinary rows.
	mergeWorkerBytes = 128 << 20
)

type mergeScheduler struct {
	wakeups [laneCount]chan struct{}
	memory  *merge.Budget
}

func newMergeScheduler(memoryBytes int64) mergeScheduler {
	m := mergeScheduler{memory: merge.NewBudget(max(memoryBytes/2, mergeWorkerBytes))}
	for lane := range m.wakeups {
		m.wakeups[lane] = make(chan struct{}, 1)
	}
	return m
}

func (m *mergeScheduler) wake() {
	for _, channel := range m.wakeups {
		wake(channel)
	}
}

func getLane(job inventory.Merge) int {
	switch {
	case job.SizeBytes <= mergeplan.SmallMergeBytes:
		return smallLane
	case job.SizeBytes <= uint64(len(job.Sources))*freshPartBytes:
		return mediumLane
	}
	return largeLane
}

func (h *Host) startMergeWorkers() {
	smallCount := min(cores.Count(), max(int(h.config.MergeMemoryBytes/mergeWorkerBytes), 2))
	for lane, workerCount := range [laneCount]int{smallLane: smallCount, mediumLane: smallCount / 2, largeLane: smallCount / 2} {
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
				wake(h.merges.wakeups[lane])
			}
		}
	}
}

// runNextMerge runs the smallest merge of lane that can start, and reports whether there was one. The
// merge is chosen only now, so a replica that is behind skips the merges that a later one includes.
func (g *group) runNextMerge(ctx context.Context, lane int) bool {
	var job *inventory.Merge
	var sources []*part.File
	var running *activity
	var options merge.Options
	var partCount int
	g.runLocked(func() {
		if job = g.selectMerge(lane); job != nil {
			sources, running = g.files.pin(job.Sources), g.activities.beginMerge(job.Target)
			options = merge.Options{Table: g.table, Defaults: g.layout, Shard: g.id.Shard, Compression: g.host.config.MergeCompression}
			served := g.machine.Inventory().GetServed(job.Target.Partition)
			partCount = len(served)
		}
	})
	if job == nil {
		return false
	}
	class := scheduler.Background
	if lane != largeLane {
		class = scheduler.Merge
		defer scheduler.Default.ReportMergeBacklog(partCount)()
	}
	wake(g.host.merges.wakeups[lane])
	options.Progress = func(rows int) { running.doneRowCount.Add(uint64(rows)) }
	err := g.tasks.run(ctx, func(ctx context.Context) error { return g.runMerge(ctx, job, class, sources, options) })
	if corruption, isCorrupt := errors.AsType[*part.CorruptionError](err); isCorrupt {
		if index := slices.IndexFunc(sources, func(source *part.File) bool { return source.Path() == corruption.Path }); index >= 0 {
			g.reportCorrupt(sources[index], err)
		}
	}
	if err != nil && g.tasks.ctx.Err() == nil {
		g.logger.Warn("a merge failed, and will be tried again", "part", job.Target.PartName(), "error", err)
	}
	g.files.unpin(job.Sources)
	g.runLocked(func() { g.activities.finishMerge(job.Target, err) })
	return true
}

func (g *group) selectMerge(lane int) *inventory.Merge {
	pending := g.machine.Inventory().ListMerges()
	g.hasMerges.Store(len(pending) > 0)
	g.activities.forgetFailures(pending)
	if lane == largeLane {
		pending = g.machine.Inventory().ListMergesAbove(mergeplan.SmallMergeBytes)
	}
	for _, job := range pending {
		if g.table != nil && getLane(*job) == lane && g.activities.mayStartMerge(job.Target) {
			return job
		}
	}
	return nil
}

// runMerge publishes the merged part only when it is durable and has been read back whole, because its
// sources are deleted next.
func (g *group) runMerge(ctx context.Context, job *inventory.Merge, class scheduler.Class, sources []*part.File, options merge.Options) error {
	reservation, err := g.host.budget.reserve(job.SizeBytes, false)
	if err != nil {
		return err
	}
	defer reservation.release()
	path := g.files.createTemporaryPath()
	isBulkIngestActive, usage := g.host.budget.isBulkIngestActive(), writecache.Uncached
	if isBulkIngestActive {
		usage = writecache.ReadLater
	}
	file, err := g.files.createFile(path, job.SizeBytes, usage, reservation)
	if err != nil {
		return err
	}
	task := scheduler.Default.NewTask(class, time.Now())
	options.Throttle = func(int) error { return task.Yield(ctx) }
	// In a flood, merged parts would fill the page cache with columns that nobody reads. If the write cache has no
	// room, each segment therefore reuses the pages of the previous one. journal/page-cache.md has the measurements.
	if options.ReadBack = file; isBulkIngestActive {
		options.FinishSegment = func() error {
			defer releasePages(file)
			defer task.Suspend()()
			return file.SyncData()
		}
	}
	options.CreateScratchFile, options.Budget, options.Suspend = g.createScratchFile, g.host.merges.memory, task.Suspend
	var summary part.Summary
	err = task.Run(ctx, func() (err error) {
		summary, err = merge.Run(ctx, file, sources, options)
		return err
	})
	if err == nil {
		err = errors.Join(checkSummary(summary, job.Target.RowCount, job.Target.AttemptIDSum), file.Sync())
	}
	if isBulkIngestActive || g.host.budget.isBulkIngestActive() {
		releasePages(file)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		g.files.logFailure("remove an incomplete merge", g.files.fs.Remove(path))
		return err
	}
	g.host.metrics.mergedRows.Add(float64(summary.RowCount))
	g.host.metrics.mergedBytes.Add(float64(summary.SizeBytes))
	return g.publishFiles(ctx, []string{path}, []inventory.File{job.Target})
}

func (g *group) createScratchFile(sizeBytes uint64) (merge.ScratchFile, error) {
	reservation, err := g.host.budget.reserve(sizeBytes, false)
	if err != nil {
		return merge.ScratchFile{}, err
	}
	path := g.files.createTemporaryPath()
	output, err := g.files.createFile(path, sizeBytes, writecache.Uncached, reservation)
	if err != nil {
		reservation.release()
		return merge.ScratchFile{}, err
	}
	handle := g.files.cache.NewFile(path, 0)
	return merge.ScratchFile{Output: output, Part: handle, Remove: func() {
		reservation.release()
		g.files.logFailure("remove a scratch file", errors.Join(handle.Close(), g.files.fs.Remove(path)))
	}}, nil
}
