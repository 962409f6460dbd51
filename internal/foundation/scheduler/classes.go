package scheduler

import (
	"math"
	"slices"
	"time"
)

// Class is a kind of work with its own share of the cores.
type Class int

// The classes.
const (
	Live       Class = iota // Inserts that are not part of a backfill.
	ShortQuery              // A query until it has used shortQueryTime. It then becomes a LongQuery.
	LongQuery
	WriteQuery // The queries and scans of DDL, archives and INSERT ... SELECT.
	Merge      // Merges of fresh parts, and all in a partition of many parts.
	Bulk       // Backfills.
	Background // Large merges, the scrub, and inserts with the setting priority.
	classCount
)

var classNames = [classCount]string{"live", "short_query", "long_query", "write_query", "merge", "bulk", "background"}

func (c Class) String() string { return classNames[c] }

// weights are the ratios in which the classes that have work divide the cores.
var weights = [classCount]time.Duration{Live: 64, ShortQuery: 16, LongQuery: 32, WriteQuery: 32, Merge: 4, Bulk: 4, Background: 1}

const (
	shortQueryTime = 10 * time.Millisecond
	// liveBurstTime is the slot time by which Live may exceed its share before another class precedes it.
	liveBurstTime = 200 * time.Millisecond
	// Merge gains its base weight again for each partsPerWeightStep unmerged parts, up to the weight of Live.
	partsPerWeightStep = 75
)

// ReportMergeBacklog records that a merge is running while partCount parts wait for one, until finish is called.
func (s *Scheduler) ReportMergeBacklog(partCount int) (finish func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, _ := slices.BinarySearch(s.partCounts, partCount)
	s.partCounts = slices.Insert(s.partCounts, index, partCount)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.partCounts = deleteFirst(s.partCounts, partCount)
	}
}

func (s *Scheduler) getWeight(class Class) time.Duration {
	if class == Merge && len(s.partCounts) > 0 {
		return min(weights[Merge]*time.Duration(1+s.partCounts[len(s.partCounts)-1]/partsPerWeightStep), weights[Live])
	}
	if class == LongQuery && (len(s.queries.waiting) > 0 || s.budget.areLongQueriesLimited()) {
		return max(time.Duration(float64(weights[Bulk]+s.getWeight(Merge))*backfillQueryShare/(1-backfillQueryShare)), 1)
	}
	return weights[class]
}

// getSlotLimit returns the slots that class can hold even if the others are idle. Inserts also need CPU time outside the slots.
func (s *Scheduler) getSlotLimit(class Class) int {
	if class == LongQuery && s.budget.areLongQueriesLimited() {
		return int(math.Ceil(s.budget.share * float64(s.slotCount)))
	}
	return s.slotCount
}
