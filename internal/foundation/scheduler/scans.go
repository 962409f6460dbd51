package scheduler

import (
	"context"
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// A scan is started by its first slot, and admitted by its first slot after admissionThreshold. If any number could pass
// those stages, then under overload every query would exceed the timeout of its client, and none would finish.
const (
	// A lookup ends within admissionThreshold, so it never waits for the end of another scan.
	admissionThreshold = 50 * time.Millisecond
	// No scan starts while maxUnadmittedScans started ones without admission wait. That bounds the work that refusals discard.
	maxUnadmittedScans = 16
	// No scan is admitted while maxAdmittedScans admitted ones wait. One that has used longScanTime no longer counts, so that
	// long queries slow the others but refuse none.
	maxAdmittedScans = 4
	longScanTime     = 5 * time.Second
	// scanStartTimeout bounds each wait of a scan that can still be refused.
	scanStartTimeout = 5 * time.Second
	// maxAbandonedWorkers bounds the workers that outlive their query. On a stalled disk each occupies a thread, and Go ends a
	// process at 10,000 threads.
	maxAbandonedWorkers = 512
)

var errScanRefused = errcode.New(errcode.TooManySimultaneousQueries, "query refused: earlier queries used every core of the node for %v", scanStartTimeout)

// NewScan returns the task of a scan. Until its admission or DisableRefusal, Acquire can fail with TooManySimultaneousQueries.
func (s *Scheduler) NewScan() *Task {
	t := &Task{scheduler: s, class: ShortQuery}
	t.canBeRefused.Store(true)
	return t
}

// DisableRefusal is for a scan whose rows have begun to reach the client.
func (t *Task) DisableRefusal() { t.canBeRefused.Store(false) }

// RegisterWorker counts a worker of a scan as abandoned from the end of ctx until finish is called.
func (s *Scheduler) RegisterWorker(ctx context.Context) (finish func(), err error) {
	if count := s.abandonedCount.Load(); count >= maxAbandonedWorkers {
		return nil, errcode.New(errcode.TooManySimultaneousQueries, "query refused: %d threads of cancelled queries still wait for the disk", count)
	}
	stop := context.AfterFunc(ctx, func() { s.abandonedCount.Add(1) })
	return func() {
		if !stop() {
			s.abandonedCount.Add(-1)
		}
	}, nil
}

func (t *Task) recordGrant() {
	if t.isStarted = true; t.usedTime >= admissionThreshold {
		t.isAdmitted = true
		t.DisableRefusal()
	}
}

// selectWaiter returns the index of the waiter of class that runs next, or -1. Only waiters at a later stage hold a scan
// back, so no slot stays free while a worker waits.
func (s *Scheduler) selectWaiter(class Class) int {
	waiters := s.classes[class].waiters
	if len(waiters) == 0 || waiters[0].task.isAdmitted {
		return min(len(waiters)-1, 0)
	}
	canStart := !s.hasWaitingScans(maxUnadmittedScans, func(t *Task) bool { return t.isStarted && !t.isAdmitted })
	canAdmit := !s.hasWaitingScans(maxAdmittedScans, func(t *Task) bool { return t.isAdmitted && t.usedTime < longScanTime })
	return slices.IndexFunc(waiters, func(w *Worker) bool {
		if w.task.usedTime < admissionThreshold {
			return canStart || w.task.isStarted
		}
		return canAdmit || w.task.isAdmitted
	})
}

// hasWaitingScans reports whether at least scanCount tasks of LongQuery that satisfy isCounted wait.
func (s *Scheduler) hasWaitingScans(scanCount int, isCounted func(*Task) bool) bool {
	tasks := make([]*Task, 0, max(maxUnadmittedScans, maxAdmittedScans))
	for _, w := range s.classes[LongQuery].waiters {
		if isCounted(w.task) && !slices.Contains(tasks, w.task) {
			if tasks = append(tasks, w.task); len(tasks) == scanCount {
				return true
			}
		}
	}
	return false
}
