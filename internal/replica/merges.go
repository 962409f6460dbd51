package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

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
	// mergeWakeInterval is the least time between two examinations of the same pending merges.
	mergeWakeInterval = 50 * time.Millisecond
	maxMergeWorkers   = 8
	// mergeWorkerBytes is the memory of a merge of ordinary rows.
	mergeWorkerBytes = 128 << 20
	// Above urgentMergePartCount parts, a large merge is no background work, because a backfill of large parts will wait for it.
	urgentMergePartCount = 200
	// A full write cache is as urgent as fullCachePartCount parts, because the page cache takes the further ones at several times the cost.
	fullCachePartCount = 300
	// Up to maxBatchedMerges merges of at most tinyMergeBytes share one selection, one sync of the directory and one event.
	maxBatchedMerges = 64
	tinyMergeBytes   = 512 << 10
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

// wakeMergeWorkers runs under the mutex, after each batch of events. A worker without work examines every pending merge.
func (g *group) wakeMergeWorkers() {
	files, a := g.machine.Inventory(), &g.activities
	if files.HasMerges() && (files.CountReconciliations() != a.wokenReconciliationCount || time.Since(a.wokenAt) > mergeWakeInterval) {
		a.wokenAt, a.wokenReconciliationCount = time.Now(), files.CountReconciliations()
		g.hasMerges.Store(true)
		g.host.merges.wake()
	}
}

func isTinyMerge(job inventory.Merge) bool { return job.SizeBytes <= tinyMergeBytes }

func getLane(job inventory.Merge) int {
	if job.SizeBytes <= mergeplan.SmallMergeBytes {
		return smallLane
	}
	return largeLane
}

func countSmallMergeWorkers(memoryBytes int64) int {
	return min(cores.Count(), max(int(memoryBytes/mergeWorkerBytes), 2), maxMergeWorkers)
}

func (h *Host) startMergeWorkers() {
	smallCount := countSmallMergeWorkers(h.config.MergeMemoryBytes)
	for lane, workerCount := range [laneCount]int{smallLane: smallCount, largeLane: smallCount / 2} {
		for range max(workerCount, 1) {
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
			if g.hasMerges.Load() && g.runNextMerges(ctx, lane) {
				wait.Wake(h.merges.wakeups[lane])
			}
		}
	}
}

// createMergeOptions runs under the mutex.
func (g *group) createMergeOptions() merge.Options {
	return merge.Options{Table: g.table, Defaults: g.layout, Deletes: g.createDeletes(g.table), Shard: g.id.Shard, Compression: g.host.config.MergeCompression,
		ReportFailedDefault: g.reportFailedDefault}
}

// mergeRun is one merge of a batch.
type mergeRun struct {
	inventory.Merge
	sources  []*part.File
	activity *activity
	path     string // Of the output.
	err      error
}

// runNextMerges runs the first merges of lane that can start, and reports whether there were any. They are
// chosen only now, so a replica that is behind skips the merges that a later one includes.
func (g *group) runNextMerges(ctx context.Context, lane int) bool {
	var runs []*mergeRun
	var options merge.Options
	var partCount int
	g.readState(func() {
		options = g.createMergeOptions()
		for _, job := range g.selectMerges(lane) {
			runs = append(runs, &mergeRun{Merge: job, sources: g.files.Pin(job.Sources), activity: g.activities.beginMerge(job, g.table.Deletes.GetLastVersion())})
			partCount = max(partCount, g.machine.Inventory().GetPartitionTotals(job.Target.Partition).FileCount, g.machine.CountMergeDebt())
		}
	})
	if runs == nil {
		return false
	}
	g.waitForDisk()
	class := scheduler.Background
	if lane == smallLane || partCount > urgentMergePartCount {
		class = scheduler.Merge
		defer scheduler.Default.ReportMergeBacklog(max(partCount, int(g.files.WriteCache.GetProtectedShare()*fullCachePartCount)))()
	}
	wait.Wake(g.host.merges.wakeups[lane])
	batchError := g.tasks.run(ctx, func(ctx context.Context) error { return g.runMergeBatch(ctx, runs, class, options) })
	for _, run := range runs {
		if run.err = cmp.Or(run.err, batchError); run.err != nil {
			g.reportMergeFailure(run)
		}
		g.files.Unpin(run.Sources)
	}
	g.readState(func() {
		for _, run := range runs {
			g.activities.finishMerge(run.Target, run.err)
		}
	})
	return true
}

func (g *group) reportMergeFailure(run *mergeRun) {
	if corruption, isCorrupt := errors.AsType[*part.CorruptionError](run.err); isCorrupt {
		if index := slices.IndexFunc(run.sources, func(source *part.File) bool { return source.Path() == corruption.Path }); index >= 0 {
			g.reportCorrupt(run.sources[index], run.err)
		}
	}
	if g.tasks.ctx.Err() == nil {
		g.logger.Warn("a merge failed, and will be tried again", "part", run.Target.PartName(), "error", run.err)
		g.enqueueEvent(func() { g.machine.HandleMergeFailed(run.Target) })
	}
}

// selectMerges returns the next merge of lane, or a batch of tiny ones.
func (g *group) selectMerges(lane int) (selected []inventory.Merge) {
	files := g.machine.Inventory()
	g.hasMerges.Store(files.HasMerges())
	g.activities.forgetFailures(files)
	var pending []inventory.Merge
	for job := range files.IterateMerges {
		if g.table != nil && getLane(job) == lane {
			pending = append(pending, job)
		}
	}
	g.activities.sortMerges(pending)
	for _, job := range pending {
		if len(selected) > 0 && (!isTinyMerge(selected[0]) || !isTinyMerge(job) || len(selected) == maxBatchedMerges) {
			break
		}
		if g.activities.mayStartMerge(job.Target) {
			selected = append(selected, job)
		}
	}
	return selected
}

// runMergeBatch sets the error of each run that fails by itself, and publishes the others together. Their syncs overlap.
func (g *group) runMergeBatch(ctx context.Context, runs []*mergeRun, class scheduler.Class, options merge.Options) error {
	var syncs errgroup.Group
	syncs.SetLimit(partstore.MaxParallelSyncs)
	for _, run := range runs {
		options.Progress = func(rows int) { run.activity.doneRowCount.Add(uint64(rows)) }
		var finish func() error
		if run.path, finish, run.err = g.writeMerge(ctx, &run.Merge, class, run.sources, options); run.err == nil {
			syncs.Go(func() error { run.err = finish(); return nil })
		}
	}
	_ = syncs.Wait() // The functions return nil.
	var paths []string
	var targets []inventory.File
	for _, run := range runs {
		if run.err == nil {
			paths, targets = append(paths, run.path), append(targets, run.Target)
		}
	}
	if paths == nil {
		return nil
	}
	return g.publishFiles(ctx, paths, targets)
}

// runMerge is runMergeBatch for one merge that the inventory has not planned.
func (g *group) runMerge(ctx context.Context, job *inventory.Merge, class scheduler.Class, sources []*part.File, options merge.Options) error {
	run := &mergeRun{Merge: *job, sources: sources, activity: &activity{}}
	err := g.runMergeBatch(ctx, []*mergeRun{run}, class, options)
	return cmp.Or(run.err, err)
}

// writeMerge writes the merged part to a temporary path. It may be published only after finish has succeeded: it is then durable
// and has been read back whole, so that its sources can be deleted.
func (g *group) writeMerge(
	ctx context.Context, job *inventory.Merge, class scheduler.Class, sources []*part.File, options merge.Options,
) (path string, finish func() error, err error) {
	for index := 0; index < len(sources) && isTinyMerge(*job); index++ {
		defer sources[index].Unload()
		if err := sources[index].PreloadUncached(tinyMergeBytes); err != nil {
			return "", nil, err
		}
	}
	if err := g.files.KeepAbandonedColumns(options.Table, sources...); err != nil {
		return "", nil, err
	}
	reservation, err := g.reserveMergeSpace(ctx, *job, class, sources, options)
	if err != nil {
		return "", nil, err
	}
	path = g.files.CreateTemporaryPath()
	isBulkIngestActive, usage := g.host.budget.IsBulkIngestActive() && !isTinyMerge(*job), writecache.Uncached
	if isBulkIngestActive {
		usage = writecache.ReadLater
	}
	task := scheduler.Default.NewTask(class, time.Now())
	worker := task.NewWorker()
	file, err := g.files.CreateFileWithDiskWait(path, job.SizeBytes, usage, reservation, func(write func()) {
		worker.Release()
		write()
		_ = worker.Acquire(ctx) // The next call of Throttle returns the error.
	})
	if err != nil {
		reservation.Release()
		return "", nil, err
	}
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
	if getLane(*job) == largeLane && countSmallMergeWorkers(g.host.config.MergeMemoryBytes) > 2 { // Smaller nodes lack the cores or the memory.
		options.SpareCore = worker.NewSpareCore(ctx)
	}
	options.CreateScratchFile, options.Budget = g.createScratchFile, g.host.merges.memory
	var summary part.Summary
	mergeError := worker.Acquire(ctx)
	if mergeError == nil {
		summary, mergeError = merge.Run(ctx, file, sources, options)
	}
	if worker.Release(); mergeError == nil && !isTinyMerge(*job) {
		for _, source := range sources { // A long query can delay their removal.
			g.files.WriteCache.Unprotect(source.Path())
		}
		g.host.recordMergeTime(job.SizeBytes, task.GetUsedTime())
	}
	return path, func() error {
		defer reservation.Release()
		err := mergeError
		if refusedBytes := reservation.GetRefusedBytes(); err == nil || refusedBytes > 0 {
			g.mergeSizes.record(job.Target, options.Table.Version, refusedBytes)
		}
		if err == nil {
			err = errors.Join(partstore.CheckSummary(summary, job.Target.RowCount, job.Target.AttemptIDSum), file.Sync())
		}
		if isBulkIngestActive || g.host.budget.IsBulkIngestActive() && !isTinyMerge(*job) {
			releasePages(file)
		}
		if err = errors.Join(err, file.Close()); err != nil {
			g.files.LogFailure("remove an incomplete merge", g.files.FS.Remove(path))
			return err
		}
		g.host.metrics.mergedRows.Add(float64(summary.RowCount))
		g.host.metrics.mergedBytes.Add(float64(summary.SizeBytes))
		return nil
	}, nil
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
