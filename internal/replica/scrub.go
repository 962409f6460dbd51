package replica

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const (
	// The scrub pauses between its passes for scrubPauseFactor times the length of the last one, and for
	// between the two limits. A small node is therefore checked often, and a large one continuously.
	scrubPauseFactor = 100
	minScrubPause    = 30 * time.Second
	maxScrubPause    = time.Hour
	// minScrubFileBytes is what a small file costs against the scrub's rate.
	minScrubFileBytes = 64 << 10
	// scrubSaveInterval is the most work that a crash makes the scrub repeat, besides one file.
	scrubSaveInterval = 30 * time.Second
)

// CheckResult is the outcome of the verification of one part.
type CheckResult struct {
	PartName string
	Passed   bool
	Message  string
}

// Check verifies every checksum of the parts of a partition, or of all if partitionID is empty. A part that
// fails is detached and fetched again.
func (h *Host) Check(ctx context.Context, tableUUID, partitionID string) ([]CheckResult, error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return nil, err
	}
	var results []CheckResult
	isSelected := func(file inventory.File) bool {
		return partitionID == "" || manifest.GetTargetPartition(file.Partition) == partitionID
	}
	err = g.verifyFiles(ctx, isSelected, nil, func(file inventory.File, err error) {
		result := CheckResult{PartName: file.PartName(), Passed: err == nil}
		if err != nil {
			result.Message = err.Error()
		} else if manifest.IsPendingPartition(file.Partition) {
			result.Message = pendingPartNote
		}
		results = append(results, result)
	})
	if err != nil {
		return nil, err
	}
	return results, g.postAndWait(ctx, func() {}) // The corrupt parts are out of use when it returns.
}

// verifyFiles verifies the served files one at a time and in order, so that it keeps no merge source from being removed.
func (g *group) verifyFiles(
	ctx context.Context, isSelected func(inventory.File) bool, throttle func(int) error, report func(inventory.File, error),
) error {
	class := scheduler.LongQuery
	if throttle != nil {
		class = scheduler.Background
	}
	var files []inventory.File
	g.runLocked(func() { files = g.machine.Inventory().ListFiles() })
	slices.SortFunc(files, func(a, b inventory.File) int { return g.getScrubPosition(a).compare(g.getScrubPosition(b)) })
	for one := range slices.Chunk(files, 1) {
		var handles []*part.File
		g.runLocked(func() {
			if isSelected(one[0]) && g.isServed(one[0]) {
				handles = g.files.pin(one)
			}
		})
		if handles == nil {
			continue
		}
		err := g.tasks.run(ctx, func(ctx context.Context) error {
			task := scheduler.Default.NewTask(class, time.Now())
			yield := func(count int) error {
				var err error
				if throttle != nil {
					resume := task.Suspend()
					err = throttle(count)
					resume()
				}
				return cmp.Or(err, task.Yield(ctx))
			}
			return task.Run(ctx, func() error { return g.verifyFile(ctx, handles[0], yield) })
		})
		g.files.unpin(one)
		if err != nil && !errors.Is(err, part.ErrCorrupt) {
			return err
		}
		report(one[0], err)
	}
	return nil
}

// scrubPosition orders the files of a node. The zero value precedes all.
type scrubPosition struct {
	Table     string `json:"table"`
	Partition string `json:"partition"`
	MaxBlock  uint64 `json:"max_block"`
}

func (g *group) getScrubPosition(file inventory.File) scrubPosition {
	return scrubPosition{Table: g.id.Table, Partition: file.Partition, MaxBlock: file.Max}
}

func (p scrubPosition) compare(other scrubPosition) int {
	return cmp.Or(cmp.Compare(p.Table, other.Table), cmp.Compare(p.Partition, other.Partition), cmp.Compare(p.MaxBlock, other.MaxBlock))
}

func (h *Host) runScrub(ctx context.Context) {
	for pause := minScrubPause; wait.Sleep(ctx, pause); {
		start := time.Now()
		h.continueScrubPass(ctx, func(inventory.File) {
			_ = waitForBytes(ctx, h.budget.scrubLimiter, minScrubFileBytes) // The next file sees that ctx has ended.
		})
		pause = min(max(scrubPauseFactor*time.Since(start), minScrubPause), maxScrubPause)
	}
}

// continueScrubPass verifies the files after the saved position, because a pass can take longer than the node runs.
func (h *Host) continueScrubPass(ctx context.Context, finishFile func(inventory.File)) {
	path, saveTime := h.getPath(scrubFile), time.Now()
	var saved scrubPosition
	if err := readJSON(h.config.FS, path, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		h.config.Logger.Warn("the scrub could not read its position", "error", err)
	}
	position := saved
	savePosition := func() {
		if position == saved {
			return
		}
		if err := writeJSON(h.config.FS, path, position); err != nil {
			h.config.Logger.Warn("the scrub could not save its position", "error", err)
		}
		saved, saveTime = position, time.Now()
	}
	defer savePosition()
	throttle := func(count int) error { return waitForBytes(ctx, h.budget.scrubLimiter, count) }
	groups := *h.groups.Load()
	for _, tableUUID := range slices.Sorted(maps.Keys(groups)) {
		g := groups[tableUUID]
		isSelected := func(file inventory.File) bool { return g.getScrubPosition(file).compare(position) > 0 }
		err := g.verifyFiles(ctx, isSelected, throttle, func(file inventory.File, _ error) {
			position = g.getScrubPosition(file)
			if time.Since(saveTime) > scrubSaveInterval {
				savePosition()
			}
			finishFile(file)
		})
		if ctx.Err() != nil {
			return
		}
		if err != nil && g.tasks.ctx.Err() == nil {
			g.logger.Warn("the scrub could not read a part", "error", err)
		}
	}
	position = scrubPosition{}
}
