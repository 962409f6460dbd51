package scan

import (
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/storage/part"
)

// conditionSet has bit i set for scanner.conditions[i].
type conditionSet uint64

// task is a partition, a file, a segment of a file, or some granules of a segment.
type task struct {
	partition *partitionScan
	file      *part.File // Nil for the whole partition.
	// segmentNumber is 1 plus the index of a segment, or 0 for the whole file.
	segmentNumber int
	segment       *part.Segment // Set together with granules.
	granules      []selectedRange
	shared        *sharedVerdicts // Optional, with granules.
	// isInsertSelected, if not nil, has a flag for each insert of file.
	isInsertSelected []bool
	// deletes is the filter of file, or with granules that of segment.
	deletes *part.RowFilter
	// undecided holds the conditions that the statistics have not proved true.
	undecided conditionSet
	label     int  // See UnitHandler.
	isCopy    bool // The whole file is that of a part.LookupCopy, which has no deleted rows.
}

// taskStack hands tasks to workers. Its order makes a single worker read a part from start to end.
type taskStack struct {
	mutex        sync.Mutex
	changed      sync.Cond
	tasks        []task
	runningCount int
	isStopped    bool
}

func (s *taskStack) initialize(tasks []task) {
	s.changed.L, s.runningCount = &s.mutex, 1
	s.finish(tasks)
}

// pop returns the next task, or false when all are finished. It waits while a running task can add more, and calls
// beforeWait first.
func (s *taskStack) pop(beforeWait func()) (task, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.tasks) == 0 && s.runningCount > 0 && !s.isStopped {
		beforeWait()
		s.changed.Wait()
	}
	if len(s.tasks) == 0 || s.isStopped {
		return task{}, false
	}
	next := s.tasks[len(s.tasks)-1]
	s.tasks, s.runningCount = s.tasks[:len(s.tasks)-1], s.runningCount+1
	return next, true
}

// finish ends a task that pop returned, and adds subtasks so that the first of them runs next.
func (s *taskStack) finish(subtasks []task) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, subtask := range slices.Backward(subtasks) {
		s.tasks = append(s.tasks, subtask)
	}
	if s.runningCount--; len(subtasks) > 1 || s.runningCount == 0 {
		s.changed.Broadcast()
	}
}

func (s *taskStack) stop() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped = true
	s.changed.Broadcast()
}
