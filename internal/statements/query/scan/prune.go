package scan

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// minimumFilteredCount is the number of row sets from which selectOverlapping saves more than it costs.
const minimumFilteredCount = 16

// selectedRange is a segment or a granule that can hold matching rows.
type selectedRange struct {
	index     int
	undecided conditionSet
}

// statistics returns the ranges of a column for the same list of row sets at each call.
type statistics func(id schema.ColumnID, t *column.Type) (part.Ranges, error)

// selectAll returns count row sets with the same undecided conditions.
func selectAll(count int, undecided conditionSet) []selectedRange {
	selected := make([]selectedRange, count)
	for index := range selected {
		selected[index] = selectedRange{index: index, undecided: undecided}
	}
	return selected
}

// pruneAll is prune for count row sets with the same undecided conditions. If the first has an interval, as a time range does, the
// row sets that it excludes cost two comparisons and no memory.
func (w *worker) pruneAll(getRanges statistics, count int, undecided conditionSet) ([]selectedRange, error) {
	position := slices.IndexFunc(w.pruneOrder, func(index int) bool { return undecided&(1<<index) != 0 })
	if position < 0 || count < minimumFilteredCount || w.conditions[w.pruneOrder[position]].interval == nil {
		return w.prune(getRanges, count, selectAll(count, undecided))
	}
	input := w.conditions[w.pruneOrder[position]].inputs[0]
	ranges, err := getRanges(w.Columns[input].ID, w.Columns[input].Type)
	if err != nil {
		return nil, err
	}
	var limits *cast.Limits
	for index, c := range w.conditions {
		if undecided&(1<<index) != 0 && c.interval != nil && c.inputs[0] == input {
			limits = limits.Intersect(c.interval)
		}
	}
	return w.prune(getRanges, count, selectOverlapping(limits, ranges, undecided))
}

// prune returns those of selected in which all of the undecided conditions can be true. It overwrites selected, whose indexes are below count.
func (w *worker) prune(getRanges statistics, count int, selected []selectedRange) ([]selectedRange, error) {
	for _, index := range w.pruneOrder {
		if !slices.ContainsFunc(selected, func(r selectedRange) bool { return r.undecided&(1<<index) != 0 }) {
			continue
		}
		if c := &w.conditions[index]; c.interval != nil {
			ranges, err := getRanges(w.Columns[c.inputs[0]].ID, w.Columns[c.inputs[0]].Type)
			if err != nil {
				return nil, err
			}
			selected = w.pruneByInterval(selected, index, ranges)
			continue
		}
		for _, input := range w.conditions[index].inputs {
			ranges, err := getRanges(w.Columns[input].ID, w.Columns[input].Type)
			if err != nil {
				return nil, err
			}
			w.ranges[input] = ConvertRanges(ranges)
		}
		if w.analyzers[index] == nil {
			program, _ := w.conditions[index].getProgram() // newCondition has compiled it.
			w.analyzers[index] = program.NewRangeAnalyzer()
		}
		verdicts := w.analyzers[index].Analyze(w.ranges, count)
		clear(w.ranges)
		selected = slices.DeleteFunc(selected, func(r selectedRange) bool { return verdicts[r.index] == expr.Never })
		for position, r := range selected {
			if verdicts[r.index] == expr.Always {
				selected[position].undecided &^= 1 << index
			}
		}
	}
	return selected, nil
}

// ConvertRanges returns ranges in the form that an expr.RangeAnalyzer takes.
func ConvertRanges(ranges part.Ranges) expr.Range {
	result := expr.Range{Minimums: ranges.Minimum, Maximums: ranges.Maximum, HasNulls: make([]uint8, len(ranges.Flags))}
	var isUnbounded []uint8
	for row, flags := range ranges.Flags {
		if flags&part.HasNull != 0 {
			result.HasNulls[row] = 1
		}
		if flags&part.HasBounds == 0 {
			if isUnbounded == nil {
				isUnbounded = make([]uint8, len(ranges.Flags))
			}
			isUnbounded[row] = 1
		}
	}
	if isUnbounded != nil && ranges.Minimum != nil {
		result.Minimums = &column.Nullable{Nulls: isUnbounded, Values: ranges.Minimum}
		result.Maximums = &column.Nullable{Nulls: isUnbounded, Values: ranges.Maximum}
	}
	return result
}

// firstKey is the value that comes first in the order of the cutoff among some rows. It is unknown if values is nil.
type firstKey struct {
	values column.Vector
	row    int
}

func (s *scanner) getFirstKey(ranges part.Ranges, row int) firstKey {
	switch flags := ranges.Flags[row]; {
	case flags&part.HasBounds == 0 || flags&part.HasNull != 0 && s.cutoff.Key.NullsFirst:
		return firstKey{}
	case s.cutoff.Key.Descending:
		return firstKey{values: ranges.Maximum, row: row}
	}
	return firstKey{values: ranges.Minimum, row: row}
}

func (s *scanner) compareFirstKeys(a, b firstKey) int {
	if a.values == nil || b.values == nil {
		return compareTrueFirst(a.values == nil, b.values == nil)
	}
	return s.cutoff.Compare(a.values, a.row, b.values, b.row)
}

// isBeyondCutoff reports whether the sort no longer needs any row of one of ranges.
func (s *scanner) isBeyondCutoff(ranges part.Ranges, row int) bool {
	bound, first := s.cutoff.GetBound(), s.getFirstKey(ranges, row)
	return bound != nil && first.values != nil && bound.Excludes(first.values, first.row)
}

// orderPartitions returns the partitions in the order that tightens the cutoff soonest.
func (s *scanner) orderPartitions(partitions []*partitionScan) []*partitionScan {
	if s.cutoff == nil {
		return partitions
	}
	id, t := s.Columns[s.cutoffColumn].ID, s.Columns[s.cutoffColumn].Type
	return slices.SortedStableFunc(slices.Values(partitions), func(a, b *partitionScan) int {
		return s.compareFirstKeys(s.getFirstKey(a.GetRanges(id, t), 0), s.getFirstKey(b.GetRanges(id, t), 0))
	})
}

// selectRanges is prune, followed by the same for the cutoff. It orders the rest by their first key.
func (w *worker) selectRanges(getRanges statistics, count int, selected []selectedRange) ([]selectedRange, error) {
	selected, err := w.prune(getRanges, count, selected)
	if w.cutoff == nil || len(selected) == 0 {
		return selected, err
	}
	ranges, err := getRanges(w.Columns[w.cutoffColumn].ID, w.Columns[w.cutoffColumn].Type)
	if err != nil {
		return nil, err
	}
	selected = slices.DeleteFunc(selected, func(r selectedRange) bool { return w.isBeyondCutoff(ranges, r.index) })
	slices.SortStableFunc(selected, func(a, b selectedRange) int {
		return w.compareFirstKeys(w.getFirstKey(ranges, a.index), w.getFirstKey(ranges, b.index))
	})
	return selected, nil
}
