package replica

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/replica/shard"
)

// This file passes the failures of background work to the status, which is not HEALTHY while one lasts. Invariant: work that a
// node repeats unasked, and that has no field in shard.GroupStatus, records the result of each attempt here. A log line is not enough.

// Work names a kind of background work.
type Work struct {
	// Effect says what its failure means for users, such as "a delete cannot advance".
	Effect string
	// Action tells the operator what to do.
	Action string
	// isCatchUp says that the work is due only while the replica is not in sync.
	isCatchUp bool
}

// RetryAction is the Action of work whose error names all that an operator needs.
const RetryAction = "It is tried again. If this lasts, remove the cause."

// minimumFailedAttempts keeps one interrupted attempt, as in an election, out of the status.
const minimumFailedAttempts = 2

// workFailures has the consecutive failures of each Work of a group or a node. It is safe for concurrent use.
type workFailures struct {
	mutex  sync.Mutex
	byWork map[Work]failure
}

// ReportWork records the result of one attempt of work on this node's replica of a table. The caller repeats the work after
// an error. It must report nil once the work has succeeded, or is no longer due on this node, because nothing else ends the failure.
func (h *Host) ReportWork(tableUUID string, work Work, err error) {
	if g := h.findGroup(tableUUID); g != nil {
		g.workFailures.record(work, err)
	}
}

// ReportNodeWork is ReportWork for work that belongs to no replica.
func (h *Host) ReportNodeWork(work Work, err error) { h.workFailures.record(work, err) }

// ListNodeWorkFailures returns the work of ReportNodeWork that keeps failing.
func (h *Host) ListNodeWorkFailures() []shard.WorkFailure { return h.workFailures.list() }

func (f *workFailures) forgetCatchUpWork() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.byWork, func(work Work, _ failure) bool { return work.isCatchUp })
}

func (f *workFailures) record(work Work, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err == nil {
		delete(f.byWork, work)
		return
	}
	if f.byWork == nil {
		f.byWork = map[Work]failure{}
	}
	f.byWork[work] = f.byWork[work].record(err)
}

// list returns the work that has failed repeatedly, in a stable order.
func (f *workFailures) list() (listed []shard.WorkFailure) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for work, failed := range f.byWork {
		if failed.count >= minimumFailedAttempts {
			listed = append(listed, shard.WorkFailure{Description: work.Effect + ": " + failed.message, Action: work.Action, BlocksCatchUp: work.isCatchUp})
		}
	}
	slices.SortFunc(listed, func(a, b shard.WorkFailure) int { return cmp.Compare(a.Description, b.Description) })
	return listed
}

// listWorkFailures runs under the mutex.
func (g *group) listWorkFailures(isInSync bool) []shard.WorkFailure {
	if isInSync {
		g.workFailures.forgetCatchUpWork()
	}
	listed := append(g.workFailures.list(), g.listFailedRows()...)
	if g.definitionError != nil {
		listed = append(listed, shard.WorkFailure{
			Description: "reads and merges fail, because the definition of the table is not usable: " + g.definitionError.Error(),
			Action:      "Remove the cause on this node, and restart it.",
		})
	}
	return listed
}
