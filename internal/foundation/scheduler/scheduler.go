// Package scheduler divides the cores of a node among inserts, queries and merges.
//
// A goroutine holds a slot while it computes, and there is one slot for each core. Heartbeats, replication and network
// transfers take none. They find few runnable goroutines before them, however many statements are waiting.
//
// The classes share the slots by weighted fair queueing, so an idle class leaves its share to the others and none starves.
// A class that is behind its share does not wait for a slot of one that is ahead: it starts at once, and the other gives its
// slot up at the end of its time slice. Within a class, the task with the earliest deadline runs. journal/scheduler.md has the measurements.
//
// Queries also wait for their start (queries.go), within a budget (budget.go), and are refused if too many wait (overload.go).
package scheduler

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

const (
	// timeSlice is how long a worker can hold a slot in total before it queues again.
	timeSlice = 4 * time.Millisecond
	// blockedTimeout is the time without a call after which a worker's slot stops counting. It is probably waiting for a disk or a lock.
	blockedTimeout = 100 * time.Millisecond
	// computationTimeout replaces blockedTimeout for a worker that only computes, but cannot call Acquire meanwhile.
	computationTimeout = 5 * time.Second
	// The timer runs at timerInterval while anything waits, and for samplingPeriod after the start of a query.
	timerInterval, samplingPeriod = blockedTimeout / 4, time.Second
)

// Default schedules the cores of this process.
var Default = newDefault()

func newDefault() *Scheduler {
	s := New(cores.Count())
	s.measureIdleShare = new(idleMeter).measureIdleShare
	return s
}

// Scheduler grants slots to workers. It is safe for concurrent use.
type Scheduler struct {
	slotCount      int
	abandonedCount atomic.Int64 // See RegisterWorker.
	// measureIdleShare is optional. It is called without mutex, while isSamplingIdle is set.
	measureIdleShare func() (share float64, isKnown bool)

	mutex   sync.Mutex // Also guards the fields of each Task.
	classes [classCount]classState
	running []*Worker // Those that hold a slot.
	// virtualTime follows the least virtualTime of the classes that have work. It never decreases.
	virtualTime time.Duration
	// timerTime is when the timer is due, or zero. It detects blocked workers, starts queries and measures the wakeup delay.
	timerTime      time.Time
	partCounts     []int // The running ReportMergeBacklog calls, sorted.
	isSamplingIdle bool
	queries        queryQueue
	budget         budget
	overload       overloadDetector
}

type classState struct {
	virtualTime time.Duration // Slot time divided by the weight.
	usedTime    time.Duration
	waiters     []*Worker // Sorted by deadline.
}

// New returns a scheduler with slotCount slots.
func New(slotCount int) *Scheduler {
	return &Scheduler{slotCount: slotCount, budget: budget{slotCount: slotCount}}
}

// Load describes the demand of one class.
type Load struct {
	UsedTime                   time.Duration // Slot time since the start.
	RunningCount, WaitingCount int
}

// GetLoad returns the load of class.
func (s *Scheduler) GetLoad(class Class) Load {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	state := &s.classes[class]
	return Load{UsedTime: state.usedTime, RunningCount: s.chargeWorkers(time.Now())[class], WaitingCount: len(state.waiters)}
}

// CountIdleSlots returns the slots that no worker holds.
func (s *Scheduler) CountIdleSlots() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.slotCount-len(s.running), 0)
}

// GetDemand returns the workers that hold a slot or wait for one, for each slot.
func (s *Scheduler) GetDemand() float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	workerCount := len(s.running)
	for class := range s.classes {
		workerCount += len(s.classes[class].waiters)
	}
	return float64(workerCount) / float64(s.slotCount)
}

// dispatch grants slots to the waiters of each class, as far as that class and those before it leave any.
func (s *Scheduler) dispatch(now time.Time) {
	heldCounts := s.chargeWorkers(now)
	s.budget.refill(now)
	s.startIdleSample(now)
	s.startQueries(now)
	heldCount, hasWaiters := 0, len(s.queries.waiting) > 0 || now.Sub(s.queries.lastStartTime).Abs() < samplingPeriod
	for _, class := range s.rankClasses() {
		state := &s.classes[class]
		limit := min(heldCount+s.getSlotLimit(class), s.slotCount)
		for heldCount += heldCounts[class]; heldCount < limit && len(state.waiters) > 0; heldCount++ {
			w := state.waiters[0]
			state.waiters = slices.Delete(state.waiters, 0, 1)
			w.task.waitingCount--
			w.takeSlot(now)
			w.granted <- struct{}{}
		}
		hasWaiters = hasWaiters || len(state.waiters) > 0
	}
	if hasWaiters && s.timerTime.IsZero() {
		s.timerTime = now.Add(timerInterval)
		time.AfterFunc(timerInterval, s.handleTimer)
	}
}

func (s *Scheduler) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.budget.recordWakeupDelay(now.Sub(s.timerTime))
	s.timerTime = time.Time{}
	s.dispatch(now)
}

// chargeWorkers brings the virtual times up to now, and returns the slots that each class holds in workers that are not blocked.
func (s *Scheduler) chargeWorkers(now time.Time) (heldCounts [classCount]int) {
	for _, w := range s.running {
		blockTime := w.grantTime.Add(w.blockedTimeout)
		if slotTime := min(now.Sub(w.chargeTime), blockTime.Sub(w.chargeTime)); slotTime > 0 {
			w.chargeTime = now
			w.task.charge(slotTime, now)
		}
		if now.Before(blockTime) {
			heldCounts[w.task.class]++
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

func deleteFirst[T comparable](values []T, value T) []T {
	if index := slices.Index(values, value); index >= 0 {
		return slices.Delete(values, index, index+1)
	}
	return values
}
