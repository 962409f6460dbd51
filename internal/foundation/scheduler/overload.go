package scheduler

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// Short queries that arrive faster than they end would queue without bound, and each costs more the longer it has waited: its
// range ends further in the past, and its coordinator repeats it on other replicas. So new ones are refused while the queue is
// both long and old. A burst is not, because it arrives before its first scan has waited. journal/dashboards.md has the measurements.

const (
	// overloadScanCount is the least number of waiting scans in an overload.
	overloadScanCount = 64
	// A node refuses statements after a shorter delay than fragments, because the refusal of a fragment wastes the work of the other shards.
	statementQueueDelay = 50 * time.Millisecond
	fragmentQueueDelay  = 250 * time.Millisecond
	// overloadWeight replaces the weights of queries in an overload. It equals those of backfills and their merges together.
	overloadWeight = 8
)

var errOverloaded = errcode.New(errcode.TooManySimultaneousQueries, "query refused: %d or more earlier queries wait for a core of the node", overloadScanCount)

// AdmitStatement fails with TooManySimultaneousQueries if the node should not coordinate another query.
func (s *Scheduler) AdmitStatement() error { return s.admitQuery(statementQueueDelay) }

// AdmitFragment is AdmitStatement for this node's share of a query that has started.
func (s *Scheduler) AdmitFragment() error { return s.admitQuery(fragmentQueueDelay) }

func (s *Scheduler) admitQuery(maximumDelay time.Duration) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delay := s.measureOverload()
	if s.isOverloaded = delay > statementQueueDelay; delay > maximumDelay {
		return errOverloaded
	}
	return nil
}

// measureOverload returns how long the first short query has waited, or 0 if fewer than overloadScanCount scans wait.
func (s *Scheduler) measureOverload() time.Duration {
	short, long := s.classes[ShortQuery].waiters, s.classes[LongQuery].waiters
	if len(short) == 0 || len(short)+len(long) < overloadScanCount {
		return 0
	}
	tasks := make(map[*Task]struct{}, overloadScanCount)
	for _, waiters := range [][]*Worker{short, long} {
		for _, w := range waiters {
			if tasks[w.task] = struct{}{}; len(tasks) == overloadScanCount {
				return time.Since(short[0].deadline)
			}
		}
	}
	return 0
}
