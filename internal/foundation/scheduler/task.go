package scheduler

import (
	"context"
	"slices"
	"sort"
	"time"
)

// A task runs in the order of its deadline until it has used orderedTime, so equal inserts finish in their order of arrival.
// From then on it takes turns with the others, as a query does from its start.
const orderedTime = 100 * time.Millisecond

// Task is one insert, merge or query.
type Task struct {
	scheduler *Scheduler
	class     Class
	deadline  time.Time // Only orders the waiters. Nothing happens when it passes. Zero for a query.
	usedTime  time.Duration
	// waitingCount is the number of its workers that wait for a slot.
	waitingCount int
	query        *queryState // Nil unless it is from NewQuery.
}

// NewTask returns a task that needs no cleanup. deadline is usually the time at which its work arrived.
func (s *Scheduler) NewTask(class Class, deadline time.Time) *Task {
	return &Task{scheduler: s, class: class, deadline: deadline}
}

// GetUsedTime returns the time for which the workers of t have held slots.
func (t *Task) GetUsedTime() time.Duration {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	return t.usedTime
}

func (t *Task) charge(slotTime time.Duration, now time.Time) {
	state := &t.scheduler.classes[t.class]
	state.usedTime += slotTime
	state.virtualTime += slotTime / t.scheduler.getWeight(t.class)
	t.usedTime += slotTime
	switch {
	case t.class == Bulk:
		t.scheduler.budget.backfillTime += slotTime
	case t.class == Live:
		t.scheduler.budget.backfillTime += time.Duration(liveLoadFactor * float64(slotTime))
	case t.query != nil:
		t.query.lastActiveTime = now
		t.scheduler.budget.charge(t.query, slotTime)
	}
	if t.class == ShortQuery && t.usedTime > shortQueryTime {
		t.class = LongQuery
	}
}

// Worker holds at most one slot for one goroutine of a task. Release and Acquire do nothing if it is nil.
type Worker struct {
	task           *Task
	granted        chan struct{}
	blockedTimeout time.Duration
	// remainingTime is the rest of the time slice, not counting the time since grantTime.
	remainingTime time.Duration

	// Scheduler.mutex guards changes of these.
	hasSlot               bool
	grantTime, chargeTime time.Time
	deadline              time.Time // Of the current wait.
}

// NewWorker returns a worker that holds no slot.
func (t *Task) NewWorker() *Worker {
	return &Worker{task: t, granted: make(chan struct{}, 1), blockedTimeout: blockedTimeout}
}

// NewComputingWorker is NewWorker for work that does not block but cannot be divided, such as the compilation of a statement.
func (t *Task) NewComputingWorker() *Worker {
	return &Worker{task: t, granted: make(chan struct{}, 1), blockedTimeout: computationTimeout}
}

// Acquire returns when w holds a slot. A holder calls it again every few milliseconds, so that more urgent work can run
// first, and must not hold a lock that such work needs. After an error w holds no slot.
//
// A worker that has released its slot within its time slice takes one back out of turn, unless the slots are overcommitted
// already. Otherwise it would wait for the time slice of another worker after each read from the network.
func (w *Worker) Acquire(ctx context.Context) error {
	if w == nil {
		return nil
	}
	s := w.task.scheduler
	if w.hasSlot && time.Since(w.grantTime) < w.remainingTime {
		return nil
	}
	s.mutex.Lock()
	now := time.Now()
	if !w.hasSlot && w.remainingTime > 0 && len(s.running) <= s.slotCount {
		defer s.mutex.Unlock()
		w.takeSlot(now)
		s.dispatch(now)
		return nil
	}
	w.returnSlot(now)
	state := &s.classes[w.task.class]
	w.deadline, w.remainingTime = w.task.deadline, timeSlice
	if w.deadline.IsZero() || w.task.usedTime >= orderedTime {
		w.deadline = now
	}
	index := sort.Search(len(state.waiters), func(index int) bool { return state.waiters[index].deadline.After(w.deadline) })
	state.waiters = slices.Insert(state.waiters, index, w)
	w.task.waitingCount++
	s.dispatch(now)
	s.mutex.Unlock()

	err := w.waitForGrant(ctx)
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if state.waiters = deleteFirst(state.waiters, w); len(w.granted) > 0 {
			<-w.granted
		} else if !w.hasSlot {
			w.task.waitingCount--
		}
		now = time.Now()
		w.returnSlot(now)
		w.remainingTime = 0
		s.queries.recordCancellation(w.task.query, now)
		s.dispatch(now)
	}
	return err
}

// GetUsedTime is that of the task of w, or 0 if w is nil.
func (w *Worker) GetUsedTime() time.Duration {
	if w == nil {
		return 0
	}
	return w.task.GetUsedTime()
}

func (w *Worker) waitForGrant(ctx context.Context) error {
	select {
	case <-w.granted:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Release returns the slot, if w holds one. A worker calls it before it waits for anything other than a core, and at its end.
func (w *Worker) Release() {
	if w == nil || !w.hasSlot {
		return
	}
	s := w.task.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	w.returnSlot(now)
	s.dispatch(now)
}

func (w *Worker) takeSlot(now time.Time) {
	w.hasSlot, w.grantTime, w.chargeTime = true, now, now
	if w.task.query != nil { // It has stopped waiting, and is not charged yet.
		w.task.query.lastActiveTime = now
	}
	w.task.scheduler.running = append(w.task.scheduler.running, w)
}

func (w *Worker) returnSlot(now time.Time) {
	if s := w.task.scheduler; w.hasSlot {
		s.chargeWorkers(now) // The class may be about to become idle, and the virtual time has to follow it until now.
		w.hasSlot, s.running = false, deleteFirst(s.running, w)
		w.remainingTime -= now.Sub(w.grantTime)
	}
}
