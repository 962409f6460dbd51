package scan

import (
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/storage/codec"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A lookup is a scan whose filter fixes the first column of the sort key. The rows that it can select are adjacent in each
// segment, so binary searches find their granules, and then their first and last row.

// keyInterval is what the filter requires of one column of the sort key.
type keyInterval struct {
	cast.Limits
	columnIndex int          // In Request.Columns.
	conditions  conditionSet // Limits is the intersection of their intervals.
}

// listKeyIntervals returns nil unless the scan is a lookup. Each interval but the last has one value.
func (s *scanner) listKeyIntervals() (intervals []keyInterval) {
	for _, id := range s.Snapshot.Table.SortKey {
		var limits *cast.Limits
		var next keyInterval
		for index, c := range s.conditions {
			if c.interval != nil && s.Columns[c.inputs[0]].ID == id {
				limits, next.columnIndex, next.conditions = limits.Intersect(c.interval), c.inputs[0], next.conditions|1<<index
			}
		}
		if limits == nil || intervals == nil && limits.Minimum != limits.Maximum {
			break
		}
		next.Limits = *limits
		if intervals = append(intervals, next); limits.Minimum != limits.Maximum {
			break
		}
	}
	return intervals
}

// narrow returns those of rows [start, end) of values, which are sorted, that are in the interval. If there are none, both
// results are the first row above them.
func (k *keyInterval) narrow(values column.Vector, start, end int) (int, int) {
	start += sort.Search(end-start, func(offset int) bool { return cast.GetInteger(values, start+offset).Compare(k.Minimum) >= 0 })
	return start, start + sort.Search(end-start, func(offset int) bool { return cast.GetInteger(values, start+offset).Compare(k.Maximum) > 0 })
}

// findGranules returns the granules of segment whose keys can be in the intervals.
func (s *scanner) findGranules(segment *part.Segment, undecided conditionSet) ([]selectedRange, error) {
	keys, err := segment.GetCachedKeys()
	if err != nil {
		return nil, err
	}
	// Granule g lies between rows g and g+1 of keys. Rows [start, end) are in the intervals so far.
	count := segment.GranuleCount()
	start, end, interiors := 0, count+1, make([][2]int, 0, 4)
	for position := range s.keyIntervals {
		start, end = s.keyIntervals[position].narrow(keys[position], start, end)
		interiors = append(interiors, [2]int{start, end - 1})
	}
	selected := make([]selectedRange, 0, end-start+1)
	for granule := max(start-1, 0); granule < min(end, count); granule++ {
		r := selectedRange{granule, undecided}
		for position, interior := range interiors {
			if interior[0] <= granule && granule < interior[1] {
				r.undecided &^= s.keyIntervals[position].conditions
			}
		}
		selected = append(selected, r)
	}
	return selected, nil
}

// hasKeyCondition reports whether one of conditions is part of a key interval.
func (s *scanner) hasKeyCondition(conditions conditionSet) bool {
	return slices.ContainsFunc(s.keyIntervals, func(k keyInterval) bool { return k.conditions&conditions != 0 })
}

// applyKeyIntervals keeps those rows of the whole current granule whose keys are in the intervals, and returns the conditions that remain.
func (w *worker) applyKeyIntervals(undecided conditionSet) (conditionSet, error) {
	g := &w.granule
	if !w.hasKeyCondition(undecided) {
		return undecided, nil
	}
	g.enableCache()
	start, end := 0, g.block.RowCount
	for position := range w.keyIntervals {
		// A column with no undecided condition is in its interval in every row.
		if k := &w.keyIntervals[position]; undecided&k.conditions != 0 && start < end {
			if err := g.load([]columnRead{{k.columnIndex, codec.StringContent}}); err != nil {
				return 0, err
			}
			start, end = k.narrow(g.block.Vectors[k.columnIndex], start, end)
			undecided &^= k.conditions
		}
	}
	g.keepRange(start, end)
	return undecided, nil
}
