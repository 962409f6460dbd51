package replica

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

// The types of Task, with the names of ClickHouse.
const (
	MergeTask = "MERGE_PARTS"
	FetchTask = "GET_PART"
)

// Task is a merge or a fetch that the replica has to do.
type Task struct {
	Type         string
	PartName     string
	PartitionID  string
	Source       string // The node that a running fetch reads from.
	LastError    string
	Running      bool
	SourceCount  int
	AttemptCount int
	SizeBytes    uint64
	Progress     float64
	CreatedAt    time.Time
	StartedAt    time.Time
}

// activities tracks a group's running and failed merges and fetches. The group's mutex guards it.
type activities struct {
	merges         map[inventory.File]*activity
	mergeFailures  map[inventory.File]failure
	fetches        map[*inventory.Fetch]*activity
	lastFetchError failure
	// The merge workers were last woken at wokenAt, after wokenReconciliationCount reconciliations.
	wokenAt                  time.Time
	wokenReconciliationCount uint64
}

type activity struct {
	startedAt     time.Time
	deleteVersion uint64 // Of the last delete that a merge applies.
	isTiny        bool
	doneRowCount  atomic.Uint64
}

type failure struct {
	count   int
	message string
	time    time.Time
}

func newActivities() activities {
	return activities{
		merges: map[inventory.File]*activity{}, mergeFailures: map[inventory.File]failure{}, fetches: map[*inventory.Fetch]*activity{},
	}
}

// record counts err, or resets the count if err is nil.
func (f failure) record(err error) failure {
	if err == nil {
		return failure{}
	}
	return failure{count: f.count + 1, message: err.Error(), time: time.Now()}
}

func (a *activities) mayStartMerge(target inventory.File) bool {
	for running := range a.merges {
		if running.Partition == target.Partition && running.Min <= target.Max && target.Min <= running.Max {
			return false
		}
	}
	return time.Since(a.mergeFailures[target].time) > mergeRetryDelay
}

// sortMerges orders merges by their last failure, so that retries cannot occupy every worker, and then by size. The tiny
// ones are in the order of their rows, and come last while some are running.
func (a *activities) sortMerges(merges []inventory.Merge) {
	delaysTiny := a.isTinyMergeRunning()
	getRank := func(job inventory.Merge) uint64 {
		switch {
		case !isTinyMerge(job):
			return job.SizeBytes
		case delaysTiny:
			return math.MaxUint64
		}
		return 0
	}
	slices.SortFunc(merges, func(first, second inventory.Merge) int {
		return cmp.Or(a.mergeFailures[first.Target].time.Compare(a.mergeFailures[second.Target].time),
			cmp.Compare(getRank(first), getRank(second)), cmp.Compare(first.Target.Max, second.Target.Max), cmp.Compare(first.SizeBytes, second.SizeBytes))
	})
}

func (a *activities) isTinyMergeRunning() bool {
	for _, running := range a.merges {
		if running.isTiny {
			return true
		}
	}
	return false
}

func (a *activities) beginMerge(job inventory.Merge, deleteVersion uint64) *activity {
	a.merges[job.Target] = &activity{startedAt: time.Now(), isTiny: isTinyMerge(job), deleteVersion: deleteVersion}
	return a.merges[job.Target]
}

func (a *activities) finishMerge(target inventory.File, err error) {
	delete(a.merges, target)
	if err != nil {
		a.mergeFailures[target] = a.mergeFailures[target].record(err)
	}
}

func (a *activities) forgetFailures(files *inventory.Inventory) {
	maps.DeleteFunc(a.mergeFailures, func(target inventory.File, _ failure) bool {
		return !slices.ContainsFunc(files.GetMerges(target.Partition), func(job inventory.Merge) bool { return job.Target == target })
	})
}

// ListTasks returns the merges and fetches that the replica of a table has to do, running or not.
func (h *Host) ListTasks(tableUUID string) []Task {
	g := h.findGroup(tableUUID)
	if g == nil {
		return nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var tasks []Task
	for _, job := range g.machine.Inventory().ListMerges() {
		tasks = append(tasks, g.describeMerge(job))
	}
	for missing := range g.machine.Inventory().IterateMissing {
		tasks = append(tasks, g.describeFetch(missing))
	}
	return tasks
}

func (g *group) describeMerge(job inventory.Merge) Task {
	target, failed := job.Target, g.activities.mergeFailures[job.Target]
	partition := g.machine.Manifest().Partitions[target.Partition]
	index, _ := partition.FindParts(target.Min, target.Max)
	task := Task{
		Type: MergeTask, PartName: target.PartName(), PartitionID: target.Partition, SourceCount: len(job.Sources), SizeBytes: job.SizeBytes,
		LastError: failed.message, AttemptCount: failed.count, CreatedAt: time.Unix(partition.Parts[index].UnixTime, 0),
	}
	if running := g.activities.merges[target]; running != nil {
		task.Running, task.StartedAt, task.AttemptCount = true, running.startedAt, failed.count+1
		task.Progress = float64(running.doneRowCount.Load()) / float64(max(target.RowCount, 1))
	}
	return task
}

func (g *group) describeFetch(missing inventory.MissingPart) Task {
	failed := g.activities.lastFetchError
	task := Task{
		Type: FetchTask, PartName: missing.GetName(missing.Partition), PartitionID: missing.Partition, SizeBytes: missing.SizeBytes,
		LastError: failed.message, AttemptCount: failed.count, CreatedAt: time.Unix(missing.UnixTime, 0),
	}
	for fetch, running := range g.activities.fetches {
		if slices.ContainsFunc(fetch.RequestedRanges, func(requested inventory.RequestedRange) bool {
			return requested.Range.Overlaps(missing.Partition, missing.Min, missing.Max)
		}) {
			task.Running, task.StartedAt, task.Source = true, running.startedAt, g.host.names[fetch.From]
		}
	}
	return task
}
