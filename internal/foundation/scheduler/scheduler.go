// Package scheduler divides the cores of a node among inserts, queries and merges, and slows a backfill that outruns them.
//
// A goroutine holds a slot while it computes, and there is one slot for each core. Heartbeats, replication and network
// transfers take none. They find few runnable goroutines before them, however many statements are waiting.
//
// The classes share the slots by weighted fair queueing, so an idle class leaves its share to the others and none starves.
// A class that is behind its share does not wait for a slot of one that is ahead: it starts at once, and the other gives its
// slot up at its next Yield. Within a class, the task with the earliest deadline runs. journal/scheduler.md has the measurements.
package scheduler

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

const (
	// timeSlice is how long a task keeps a slot before Yield offers it to the waiters.
	timeSlice = 4 * time.Millisecond
	// blockedTimeout is the time without a call after which a task's slots stop counting. It is probably waiting for a disk.
	blockedTimeout = 200 * time.Millisecond
	// A task's deadline moves by deadlineFactor times the slot time that it uses, to at most maxDeadlineLead from now.
	// Equal tasks therefore finish in their order of arrival, short ones overtake long ones, and long ones still advance.
	deadlineFactor  = 4
	maxDeadlineLead = 5 * time.Second
)

// Default schedules the cores of this process.
var Default = New(cores.Count())

// Scheduler grants slots to tasks. It is safe for concurrent use.
type Scheduler struct {
	slotCount int

	mutex   sync.Mutex // Also guards the fields of each Task.
	classes [classCount]classState
	running []*Task // Those that hold a slot.
	// virtualTime follows the least virtualTime of the classes that have work. It never decreases.
	virtualTime     time.Duration
	isOvercommitted bool
	isTimerSet      bool  // The timer detects blocked tasks while others wait.
	partCounts      []int // The running ReportMergeBacklog calls, sorted.
}

type classState struct {
	virtualTime time.Duration // Slot time divided by the weight.
	usedTime    time.Duration
	waiters     []*waiter // Sorted by deadline.
}

type waiter struct {
	task      *Task
	deadline  time.Time
	isGranted bool
	granted   chan struct{} // Nil until the goroutine has to block.
}

// New returns a scheduler with slotCount slots.
func New(slotCount int) *Scheduler { return &Scheduler{slotCount: slotCount} }

// Load describes the demand of one class.
type Load struct {
	UsedTime     time.Duration // Slot time since the start.
	WaitingCount int
}

// GetLoad returns the load of class.
func (s *Scheduler) GetLoad(class Class) Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	return Load{UsedTime: state.usedTime, WaitingCount: len(state.waiters)}
}

// dispatch grants slots to the waiters of each class, as far as that class and those before it leave any.
func (s *Scheduler) dispatch(now time.Time) {
	heldCounts := s.chargeTasks(now)
	heldCount, hasWaiters := 0, false
	for _, class := range s.rankClasses() {
		state := &s.classes[class]
		for heldCount += heldCounts[class]; heldCount < s.slotCount && len(state.waiters) > 0; heldCount++ {
			state.waiters[0].grant(now)
			state.waiters = slices.Delete(state.waiters, 0, 1)
		}
		hasWaiters = hasWaiters || len(state.waiters) > 0
	}
	s.isOvercommitted = heldCount > s.slotCount
	if hasWaiters && !s.isTimerSet {
		s.isTimerSet = true
		time.AfterFunc(blockedTimeout/4, s.handleTimer)
	}
}

func (s *Scheduler) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isTimerSet = false
	s.dispatch(time.Now())
}

// chargeTasks brings the virtual times up to now, and returns the slots that each class holds in tasks that are not blocked.
func (s *Scheduler) chargeTasks(now time.Time) (heldCounts [classCount]int) {
	for _, task := range s.running {
		task.charge(now)
		if now.Sub(task.callTime) < blockedTimeout {
			heldCounts[task.class] += task.heldCount
		}
	}
	leastTime := time.Duration(-1)
	for class := range s.classes {
		state := &s.classes[class]
		if hasWork := heldCounts[class]+len(state.waiters) > 0; hasWork && (leastTime < 0 || state.virtualTime < leastTime) {
			leastTime = state.virtualTime
		}
	}
	s.virtualTime = max(s.virtualTime, leastTime)
	for class := range s.classes { // An idle class accumulates no credit.
		s.classes[class].virtualTime = max(s.classes[class].virtualTime, s.virtualTime)
	}
	return heldCounts
}

// rankClasses orders the classes by the virtual time at which each would finish another time slice.
func (s *Scheduler) rankClasses() (order [classCount]Class) {
	var finishTimes [classCount]time.Duration
	for class := range classCount {
		order[class], finishTimes[class] = class, s.classes[class].virtualTime+timeSlice/s.getWeight(class)
	}
	finishTimes[Live] -= liveBurstTime / weights[Live]
	slices.SortStableFunc(order[:], func(a, b Class) int { return cmp.Compare(finishTimes[a], finishTimes[b]) })
	return order
}

func (w *waiter) grant(now time.Time) {
	w.task.waitingCount--
	w.task.addSlots(1, now)
	w.task.grantTime, w.isGranted = now, true
	if w.granted != nil {
		close(w.granted)
	}
}

func deleteFirst[T comparable](values []T, value T) []T {
	index := slices.Index(values, value)
	return slices.Delete(values, index, index+1)
}
