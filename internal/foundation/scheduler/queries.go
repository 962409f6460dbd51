package scheduler

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// A query waits in one queue before it costs anything, and is never refused once it has started. It starts while few others
// compete for the slots, and while queries are within their budget (budget.go). So under overload the wait is in this queue,
// where its length decides the refusals (overload.go), and not in the kernel, where inserts and heartbeats would share it.

const (
	// No query starts while max(minActiveQueries, activeQueriesPerSlot * slotCount) of the class ShortQuery are active, or longQueryFactor
	// times as many of any class. So a lookup does not wait for the end of reports.
	minActiveQueries, activeQueriesPerSlot, longQueryFactor = 16, 4, 4
	// Under overload, so many could share the slots that none ends before its client's timeout. So the factor is 1 in a flood, and only
	// activeQueriesPerSlot applies after maxTimeoutCount cancellations of queries older than minClientTimeout. That count is reset
	// after timeoutResetDelay without a cancellation or a threshold.
	maxTimeoutCount, minClientTimeout, timeoutResetDelay = 8, 2 * time.Second, 10 * time.Second
	// After those cancellations, no more queries are active than start in maxSharedTime, but at least one for each slot. By Little's law
	// each then ends within that time, or runs alone.
	maxSharedTime = 4 * time.Second
	// The factor is also 1 for refusalMemory after a refusal, because a slow node can fill up while the threshold of another keeps its queue empty.
	// While long queries then have only their share of the slots, limitedQueriesPerSlot replaces the limit. The others wait in the
	// queue, where the threshold and the redirects see them, and the started ones end soon.
	refusalMemory, limitedQueriesPerSlot = 5 * time.Second, 2
	// A query is active while it waits for a slot, and for inactivityTimeout after its start or its last use of one.
	inactivityTimeout = 50 * time.Millisecond
	// A query that has used longQueryTime is not counted, so that long queries slow the others but refuse none.
	longQueryTime = 5 * time.Second
	// statementLead is the age by which a statement precedes fragments. It is bounded, because the statements of one shard can fill its queue alone.
	statementLead = 3 * time.Second
	// startTimeout bounds the wait in the queue.
	startTimeout = 30 * time.Second
)

// ErrOverloaded is the refusal of a query. Another replica must not be asked in its place.
var ErrOverloaded = errcode.New(errcode.TooManySimultaneousQueries, "query refused: the cluster receives more queries than it can answer; retry later")

// queryQueue is guarded by Scheduler.mutex.
type queryQueue struct {
	waiting       []*Task // Sorted by arrivalTime.
	started       []*Task // Until Finish.
	startedCount  int64
	lastStartTime time.Time
	// timeoutCount is valid until timeoutResetTime. See maxTimeoutCount.
	timeoutCount     int
	timeoutResetTime time.Time
}

// queryState is the part of a Task that only a query has.
type queryState struct {
	arrivalTime, enqueueTime, lastActiveTime time.Time
	priority                                 float64
	dequeued                                 chan struct{} // Closed at the start, or after isEvicted is set.
	isEvicted                                bool
	hasTimedOut                              bool // It is in timeoutCount.
	// cost is what the budget has been charged, apart from prepaidCost. It follows the greater of cpuTime and wakeupCost.
	cost, prepaidCost, cpuTime, wakeupCost time.Duration
}

// NewQuery returns the task of all work of this node for one query, which reached its coordinator at arrivalTime. Older queries
// start first, so all shards run them in the same order. The caller must call Finish.
func (s *Scheduler) NewQuery(arrivalTime time.Time, priority float64) *Task {
	return &Task{scheduler: s, class: ShortQuery, query: &queryState{arrivalTime: arrivalTime, priority: priority}}
}

// NewStatement is NewQuery on the coordinator. It precedes the fragments of other coordinators. Otherwise the backlog of each shard would
// be spread over the queues of all coordinators, and none would see its length.
func (s *Scheduler) NewStatement(arrivalTime time.Time, priority float64) *Task {
	return s.NewQuery(arrivalTime.Add(-statementLead), priority)
}

// WaitForStart returns when the query may begin its work. It calls onWait first if it has to wait. It fails with ErrOverloaded after
// startTimeout, or if the queue overflows with higher priorities. The end of ctx leaves the query in the queue, so it can be called again.
// It does nothing after its first success, or for a task that is not from NewQuery.
func (t *Task) WaitForStart(ctx context.Context, onWait func()) error {
	if t.query == nil {
		return nil
	}
	dequeued := t.enqueue()
	select {
	case <-dequeued:
	default:
		onWait()
		select {
		case <-dequeued:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Until(t.query.enqueueTime.Add(startTimeout))):
			return ErrOverloaded
		}
	}
	if t.query.isEvicted {
		return ErrOverloaded
	}
	return nil
}

func (t *Task) enqueue() (dequeued <-chan struct{}) {
	s, q := t.scheduler, &t.scheduler.queries
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t.query.dequeued == nil {
		now := time.Now()
		t.query.dequeued, t.query.enqueueTime = make(chan struct{}), now
		s.overload.recordArrival(now, len(q.waiting))
		index := sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].query.arrivalTime.After(t.query.arrivalTime) })
		q.waiting = slices.Insert(q.waiting, index, t)
		s.dispatch(now)
	}
	return t.query.dequeued
}

// Finish ends a task of NewQuery. Its workers can outlive it. It does nothing for any other task.
func (t *Task) Finish() {
	if t.query == nil {
		return
	}
	s, q := t.scheduler, &t.scheduler.queries
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(q.started, t); index >= 0 {
		q.started = slices.Delete(q.started, index, index+1)
		s.budget.settle(t.query)
		s.dispatch(time.Now())
	} else if t.query.dequeued != nil {
		q.waiting = deleteFirst(q.waiting, t)
	}
}

// startQueries starts as many of the waiting queries as the limits allow.
func (s *Scheduler) startQueries(now time.Time) {
	q := &s.queries
	if now.After(q.timeoutResetTime) {
		q.timeoutCount = 0
	}
	if len(q.waiting) > 0 && !s.budget.isExhausted() {
		for freeCount := s.countFreeQuerySlots(now); freeCount > 0 && len(q.waiting) > 0 && !s.budget.isExhausted(); freeCount-- {
			t := q.waiting[0]
			q.waiting, q.started = slices.Delete(q.waiting, 0, 1), append(q.started, t)
			q.startedCount, q.lastStartTime, t.query.lastActiveTime = q.startedCount+1, now, now
			s.budget.prepay(t.query, len(q.waiting)+len(q.started)-1)
			s.overload.recordStart(now, len(q.waiting) > 0)
			close(t.query.dequeued)
		}
	}
	if s.overload.threshold > 0 && q.hasTimeouts() {
		q.timeoutResetTime = now.Add(timeoutResetDelay)
	}
	if evictionCount := s.overload.update(now, len(q.waiting), s.estimateStartInterval(now), q.hasTimeouts()); evictionCount > 0 {
		for _, t := range slices.SortedFunc(slices.Values(q.waiting), func(a, b *Task) int { return cmp.Compare(a.query.priority, b.query.priority) })[:evictionCount] {
			t.query.isEvicted = true
			close(t.query.dequeued)
		}
		q.waiting = slices.DeleteFunc(q.waiting, func(t *Task) bool { return t.query.isEvicted })
	}
}

func (q *queryQueue) hasTimeouts() bool { return q.timeoutCount >= maxTimeoutCount }

// recordCancellation is for a query, or nil, that was cancelled while it waited for a slot.
func (q *queryQueue) recordCancellation(query *queryState, now time.Time) {
	if query != nil && !query.hasTimedOut && now.Sub(query.enqueueTime) >= minClientTimeout {
		query.hasTimedOut, q.timeoutCount, q.timeoutResetTime = true, q.timeoutCount+1, now.Add(timeoutResetDelay)
	}
}

func (s *Scheduler) countFreeQuerySlots(now time.Time) int {
	activeCount, shortCount := 0, 0
	for _, t := range s.queries.started {
		if t.usedTime < longQueryTime && (t.waitingCount > 0 || now.Sub(t.query.lastActiveTime) < inactivityTimeout) {
			if activeCount++; t.class == ShortQuery {
				shortCount++
			}
		}
	}
	limit := max(minActiveQueries, activeQueriesPerSlot*s.slotCount)
	isOverloaded := s.overload.isFlood() || now.Sub(s.overload.refusalTime) < refusalMemory
	switch {
	case isOverloaded && s.budget.areLongQueriesLimited():
		return limitedQueriesPerSlot*s.slotCount - activeCount
	case s.queries.hasTimeouts():
		return min(max(int(maxSharedTime/s.estimateStartInterval(now)), s.slotCount), activeQueriesPerSlot*s.slotCount) - activeCount
	case isOverloaded:
		return limit - activeCount
	}
	return min(limit-shortCount, longQueryFactor*limit-activeCount)
}
