package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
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
	// starvedScrubFilePause follows each file during a flood of inserts, and while the process waits for CPU time. The rate alone allows 128 small files a second.
	starvedScrubFilePause = 250 * time.Millisecond
)

// CheckResult is the outcome of the verification of one part.
type CheckResult struct {
	PartName string
	Passed   bool
	Message  string
}

// Check verifies every checksum of the parts of a partition, or of all if partitionID is empty. A part that
// fails is detached and fetched again. A part that the replica lacks fails too.
func (h *Host) Check(ctx context.Context, tableUUID, partitionID string) ([]CheckResult, error) {
	g, err := h.getGroup(tableUUID)
	if err != nil {
		return nil, err
	}
	var results []CheckResult
	err = g.verifyFiles(ctx, partitionID, nil, func(file inventory.File, err error) {
		result := CheckResult{PartName: file.PartName(), Passed: err == nil}
		if err != nil {
			result.Message = err.Error()
		}
		results = append(results, result)
	})
	if err != nil {
		return nil, err
	}
	err = g.postAndWait(ctx, func() {}) // The corrupt parts are out of use when it returns.
	g.runLocked(func() { results = g.appendMissingParts(results, partitionID) })
	return results, err
}

func (g *group) appendMissingParts(results []CheckResult, partitionID string) []CheckResult {
	status := g.machine.GetStatus()
	if status.IsInSync { // It lacks only the parts that are in transit.
		return results
	}
	hasFailed := map[string]bool{}
	for _, result := range results {
		hasFailed[result.PartName] = !result.Passed
	}
	for missing := range g.machine.Inventory().IterateMissing {
		if name := missing.GetName(missing.Partition); !hasFailed[name] && manifest.SelectsPartition(partitionID, missing.Partition) {
			results = append(results, CheckResult{PartName: name, Message: "the replica lacks the part"})
		}
	}
	if status.State == replication.Recovering {
		results = append(results, CheckResult{Message: "the replica is recovering its journal, and can lack any part"})
	}
	return results
}

// verifyFiles verifies the served files one at a time, so that it keeps no merge source from being removed.
func (g *group) verifyFiles(ctx context.Context, partitionID string, throttle func(int) error, report func(inventory.File, error)) error {
	class := scheduler.WriteQuery
	if throttle != nil {
		class = scheduler.Background
	}
	var files []inventory.File
	g.runLocked(func() { files = g.machine.Inventory().ListFiles() })
	repairError := g.tasks.run(ctx, func(ctx context.Context) error { return g.repairPacks(ctx, throttle) })
	if throttle != nil && len(files) > 0 {
		// A pass of the scrub can take days. From a fixed start, a node that restarts more often would never reach the last files.
		start := rand.IntN(len(files))
		files = slices.Concat(files[start:], files[:start])
	}
	for one := range slices.Chunk(files, 1) {
		var handles []*part.File
		g.runLocked(func() {
			if manifest.SelectsPartition(partitionID, one[0].Partition) && g.isServed(one[0]) {
				handles = g.files.Pin(one)
			}
		})
		if handles == nil {
			continue
		}
		err := g.tasks.run(ctx, func(ctx context.Context) error {
			worker := scheduler.Default.NewTask(class, time.Now()).NewWorker()
			defer worker.Release()
			return g.verifyFile(ctx, handles[0], func(count int) (err error) {
				if throttle != nil {
					worker.Release()
					err = throttle(count)
				}
				return cmp.Or(err, worker.Acquire(ctx))
			})
		})
		g.files.Unpin(one)
		if err != nil && !errors.Is(err, part.ErrCorrupt) {
			return err
		}
		report(one[0], err)
	}
	return repairError
}

// repairPacks checks the bytes of the packs that belong to no part. throttle can be nil.
func (g *group) repairPacks(ctx context.Context, throttle func(int) error) error {
	return g.files.RepairPacks(ctx, func() error {
		if throttle == nil {
			return nil
		}
		return throttle(minScrubFileBytes)
	}, func(path string, cause error) {
		g.logger.Error("the table of contents of a pack is damaged, and is written again", "path", path, "error", cause)
		g.host.metrics.corruptParts.Inc()
	})
}

var scrubWork = Work{Effect: "the scrub cannot verify the parts", Action: "Check the disk of that node."}

func (h *Host) runScrub(ctx context.Context) {
	for pause := minScrubPause; wait.Sleep(ctx, pause); {
		start, hasFailed := time.Now(), false
		throttle := func(count int) error { return diskbudget.WaitForBytes(ctx, h.budget.ScrubLimiter, count) }
		for _, g := range *h.groups.Load() {
			err := g.verifyFiles(ctx, "", throttle, func(inventory.File, error) {
				_ = diskbudget.WaitForBytes(ctx, h.budget.ScrubLimiter, minScrubFileBytes) // The next file sees that ctx has ended.
				if h.isShortOfCPU() || h.budget.IsBulkIngestActive() {
					wait.Sleep(ctx, starvedScrubFilePause)
				}
			})
			if g.workFailures.record(scrubWork, err); err != nil && g.tasks.ctx.Err() == nil {
				hasFailed = true
				g.logger.Warn("the scrub could not read a part", "error", err)
			}
		}
		if pause = minScrubPause; !hasFailed {
			pause = min(max(scrubPauseFactor*time.Since(start), minScrubPause), maxScrubPause)
		}
	}
}
