package scheduler

import (
	"context"
	"slices"
	"sort"
	"time"
)

// Task is one insert, merge or query fragment. Each of its goroutines acquires a slot of its own. It needs no cleanup.
type Task struct {
	scheduler               *Scheduler
	class                   Class
	deadline                time.Time // Only orders the waiters. Nothing happens when it passes.
	usedTime                time.Duration
	heldCount, waitingCount int

	callTime, grantTime, chargeTime time.Time // The last of each.
}

// NewTask returns a task that holds no slot. deadline is usually the time at which its work arrived.
func (s *Scheduler) NewTask(class Class, deadline time.Time) *Task {
	return &Task{scheduler: s, class: class, deadline: deadline}
}

// Acquire waits for a slot. If ctx ends first, it returns the error of ctx and holds none.
func (t *Task) Acquire(ctx context.Context) error {
	t.scheduler.mutex.Lock()
	if t.waitAndUnlock(ctx, time.Now()) {
		return nil
	}
	t.Release()
	return ctx.Err()
}

// Release returns a slot.
func (t *Task) Release() {
	if !t.releaseIfHeld() {
		panic("scheduler: Release of a task that holds no slot")
	}
}

// Run calls work with a slot.
func (t *Task) Run(ctx context.Context, work func() error) error {
	if err := t.Acquire(ctx); err != nil {
		return err
	}
	defer t.Release()
	return work()
}

// Yield lets more urgent work use the caller's slot first. A holder calls it every few milliseconds, and must not hold a
// lock that such work needs. It returns the error of ctx. The caller holds the slot afterwards in either case.
func (t *Task) Yield(ctx context.Context) error {
	s := t.scheduler
	s.mutex.Lock()
	now := time.Now()
	if now.Sub(t.grantTime) < timeSlice && !s.isOvercommitted {
		s.mutex.Unlock()
		return ctx.Err()
	}
	t.addSlots(-1, now)
	t.waitAndUnlock(ctx, now)
	return ctx.Err()
}

// Suspend gives up the caller's slot while it waits for something other than a core. The caller must hold a slot if any
// goroutine of the task does. resume takes the slot back out of turn, so the caller may hold locks; its next Yield waits.
func (t *Task) Suspend() (resume func()) {
	if !t.releaseIfHeld() {
		return func() {}
	}
	return func() {
		t.scheduler.mutex.Lock()
		defer t.scheduler.mutex.Unlock()
		now := time.Now()
		t.addSlots(1, now)
		t.scheduler.dispatch(now)
	}
}

// IsWaiting reports whether a goroutine of the task waits for a slot.
func (t *Task) IsWaiting() bool {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	return t.waitingCount > 0
}

func (t *Task) releaseIfHeld() (wasHeld bool) {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	if t.heldCount == 0 {
		return false
	}
	now := time.Now()
	t.scheduler.chargeTasks(now) // The class may be about to become idle, and the virtual time has to follow it until now.
	t.addSlots(-1, now)
	t.scheduler.dispatch(now)
	return true
}

// waitAndUnlock takes a slot. If ctx ends first it takes one out of turn, with which the caller cleans up.
func (t *Task) waitAndUnlock(ctx context.Context, now time.Time) (isInTurn bool) {
	s, state := t.scheduler, &t.scheduler.classes[t.class]
	w := &waiter{task: t, deadline: t.deadline}
	index := sort.Search(len(state.waiters), func(index int) bool { return state.waiters[index].deadline.After(w.deadline) })
	state.waiters = slices.Insert(state.waiters, index, w)
	t.waitingCount++
	s.dispatch(now)
	if w.isGranted {
		s.mutex.Unlock()
		return true
	}
	w.granted = make(chan struct{})
	s.mutex.Unlock()
	select {
	case <-w.granted:
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !w.isGranted {
			state.waiters = deleteFirst(state.waiters, w)
			w.grant(time.Now())
			return false
		}
	}
	return true
}

func (t *Task) addSlots(count int, now time.Time) {
	s := t.scheduler
	t.charge(now)
	if t.heldCount == 0 {
		s.running = append(s.running, t)
	}
	t.heldCount, t.callTime = t.heldCount+count, now
	if t.heldCount == 0 {
		s.running = deleteFirst(s.running, t)
	}
}

// charge accounts for the slots that the task has held since the last charge, except while it counted as blocked.
func (t *Task) charge(now time.Time) {
	duration := min(now.Sub(t.chargeTime), blockedTimeout-t.chargeTime.Sub(t.callTime))
	t.chargeTime = now
	slotTime := time.Duration(t.heldCount) * duration
	if slotTime <= 0 {
		return
	}
	state := &t.scheduler.classes[t.class]
	state.usedTime += slotTime
	state.virtualTime += slotTime / t.scheduler.getWeight(t.class)
	t.usedTime += slotTime
	t.deadline = t.deadline.Add(min(deadlineFactor*slotTime, now.Add(maxDeadlineLead).Sub(t.deadline)))
	if t.class == ShortQuery && t.usedTime > shortQueryTime {
		t.class = LongQuery
	}
}
