package aggregate

import (
	"bytes"
	"context"
	"math"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
	"lodestone.example/lodestone.git/internal/foundation/simd"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
)

// selectionRule says which row of a group a function keeps. NaN is kept only if there is no other value.
type selectionRule uint8

const (
	keepFirst selectionRule = iota
	keepLast
	keepLeast
	keepGreatest
)

func resolveExtreme(rule selectionRule) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		t := c.types[0]
		if getStorageType(t) == nil || t.Kind.IsEnum() {
			return resolveSelection(rule)(c)
		}
		return &Function{ResultType: t, StateType: getStorageType(t).WithNullable(true), NewAccumulator: func() Accumulator {
			return extremeAccumulators.get(t)(rule)
		}}, nil
	}
}

var extremeAccumulators = numberConstructors[func(selectionRule) Accumulator]{
	defineIntegerExtreme[uint8](0, math.MaxUint8), defineIntegerExtreme[uint16](0, math.MaxUint16),
	defineIntegerExtreme[uint32](0, math.MaxUint32), defineIntegerExtreme[uint64](0, math.MaxUint64),
	defineIntegerExtreme[int8](math.MinInt8, math.MaxInt8), defineIntegerExtreme[int16](math.MinInt16, math.MaxInt16),
	defineIntegerExtreme[int32](math.MinInt32, math.MaxInt32), defineIntegerExtreme[int64](math.MinInt64, math.MaxInt64),
	defineExtreme(float32(math.NaN()), float32(math.NaN()), nil), defineExtreme(math.NaN(), math.NaN(), nil),
}

func defineIntegerExtreme[T column.Integer](lowest, highest T) func(selectionRule) Accumulator {
	return defineExtreme(lowest, highest, simd.FindBounds[T])
}

func defineExtreme[T column.Number](lowest, highest T, findBounds func([]T) (T, T)) func(selectionRule) Accumulator {
	return func(rule selectionRule) Accumulator {
		if rule == keepGreatest {
			return &extreme[T]{isMaximum: true, identity: lowest, findBounds: findBounds}
		}
		return &extreme[T]{identity: highest, findBounds: findBounds}
	}
}

// extreme is min or max of a number. Its state is NULL for an empty group.
type extreme[T column.Number] struct {
	isMaximum  bool
	identity   T
	values     []T
	isEmpty    []uint8
	findBounds func([]T) (minimum, maximum T) // Nil for floats.
}

func (e *extreme[T]) Grow(groupCount int) {
	e.values, e.isEmpty = growFilled(e.values, groupCount, e.identity), growFilled(e.isEmpty, groupCount, 1)
}

// isNaN is constant false for an integer type.
func isNaN[T column.Number](value T) bool { return value != value }

func (e *extreme[T]) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	values := column.GetValues[T](arguments[0])
	if groups.RunEnds == nil {
		e.addRows(groups.IDs, values)
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		if id := groups.IDs[run]; end > start {
			e.values[id], e.isEmpty[id] = e.reduce(e.values[id], values[start:end]), 0
		}
		start = end
	}
}

func (e *extreme[T]) addRows(ids []uint32, values []T) {
	states, isEmpty, isMaximum := e.values, e.isEmpty, e.isMaximum
	values = values[:len(ids)]
	for row, id := range ids {
		// The branch is almost always taken, and so well predicted, unless the values of a group are all equal.
		value, state := values[row], states[id]
		if isMaximum && value < state || !isMaximum && value > state {
			continue
		}
		if isEmpty[id] = 0; !isNaN(value) {
			states[id] = value
		}
	}
}

func (e *extreme[T]) reduce(state T, values []T) T {
	const minimumVectorRows = 64
	if e.findBounds != nil && len(values) >= minimumVectorRows {
		minimum, maximum := e.findBounds(values)
		if e.isMaximum {
			return max(state, maximum)
		}
		return min(state, minimum)
	}
	if e.isMaximum {
		for _, value := range values {
			if value > state || isNaN(state) {
				state = value
			}
		}
		return state
	}
	for _, value := range values {
		if value < state || isNaN(state) {
			state = value
		}
	}
	return state
}

func (e *extreme[T]) GatherStates(ids []uint32) column.Vector {
	return &column.Nullable{Nulls: column.GatherValues(nil, e.isEmpty, ids), Values: gatherFixed(e.values, ids)}
}

func (e *extreme[T]) MergeStates(ids []uint32, states column.Vector) error {
	nullable := states.(*column.Nullable)
	values := column.GetValues[T](nullable.Values)
	for row, id := range ids {
		if nullable.Nulls[row] == 0 {
			e.values[id], e.isEmpty[id] = e.reduce(e.values[id], values[row:row+1]), 0
		}
	}
	return nil
}

func (e *extreme[T]) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	results := gatherFixed(e.values, ids)
	for row, id := range ids {
		if e.isEmpty[id] != 0 {
			results.Values[row] = 0
		}
	}
	return results
}

func (e *extreme[T]) SizeBytes() int { return cap(e.values) * (1 + int(unsafe.Sizeof(e.identity))) }

func resolveSelection(rule selectionRule) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		stateType := column.TupleOf(append([]*column.Type{column.UInt8}, c.types...)...)
		return &Function{ResultType: c.types[0], StateType: stateType, NewAccumulator: func() Accumulator {
			s := &selection{rule: rule, keyType: c.types[len(c.types)-1], kept: &column.Block{RowCount: 1}}
			for _, t := range c.types {
				vector := column.NewVector(t)
				column.AppendDefaults(vector, t, 1)
				s.kept.Vectors = append(s.kept.Vectors, vector)
			}
			return s
		}}, nil
	}
}

// selection keeps one row of its arguments for each group. It compares the last argument and returns the
// first. Its state is Tuple(the group has a row, arguments...).
type selection struct {
	rule    selectionRule
	keyType *column.Type
	// kept holds default values in row 0, then the rows of the groups and rows that were replaced.
	kept      *column.Block
	positions []uint32 // For each group, its row in kept.
	// candidates holds, during one call, 1 plus the row of the block that replaces the row of each group.
	candidates []uint32
	changed    []uint32
}

func (s *selection) Grow(groupCount int) {
	s.positions, s.candidates = hashtable.Grow(s.positions, groupCount), hashtable.Grow(s.candidates, groupCount)
}

func (s *selection) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	s.addRows(groups.GetRowIDs(), arguments, nil)
}

func (s *selection) MergeStates(ids []uint32, states column.Vector) error {
	fields := states.(*column.Tuple).Fields
	s.addRows(ids, fields[1:], column.GetValues[uint8](fields[0]))
	return nil
}

func (s *selection) addRows(ids []uint32, arguments []column.Vector, mask []uint8) {
	keys := arguments[len(arguments)-1]
	outranksCandidate, outranksKept := s.newComparison(keys, keys), s.newComparison(keys, s.kept.Vectors[len(arguments)-1])
	s.changed = s.changed[:0]
	for row, id := range ids {
		switch candidate := s.candidates[id]; {
		case mask != nil && mask[row] == 0:
		case candidate != 0:
			if outranksCandidate(row, int(candidate-1)) {
				s.candidates[id] = uint32(row + 1)
			}
		case s.positions[id] == 0 || outranksKept(row, int(s.positions[id])):
			s.candidates[id] = uint32(row + 1)
			s.changed = append(s.changed, id)
		}
	}
	for index, id := range s.changed {
		s.changed[index] = s.candidates[id] - 1
		s.candidates[id], s.positions[id] = 0, column.ToOffset(s.kept.RowCount+index)
	}
	s.kept.AppendRange((&column.Block{Vectors: arguments}).Gather(s.changed), 0, len(s.changed))
	if s.kept.RowCount > 2*len(s.positions)+64 {
		s.compact()
	}
}

func (s *selection) compact() {
	rows := []uint32{0}
	for id, position := range s.positions {
		if position != 0 {
			s.positions[id] = uint32(len(rows))
			rows = append(rows, position)
		}
	}
	s.kept = s.kept.Gather(rows)
}

// newComparison returns a function that reports whether row i of a replaces row j of b.
func (s *selection) newComparison(a, b column.Vector) func(i, j int) bool {
	if s.rule == keepFirst || s.rule == keepLast {
		return func(int, int) bool { return s.rule == keepLast }
	}
	if getStorageType(s.keyType) != nil {
		return numberComparisons.get(s.keyType)(a, b, s.rule)
	}
	sign := 1
	if s.rule == keepLeast {
		sign = -1
	}
	if first, ok := a.(column.StringVector); ok {
		second := b.(column.StringVector)
		return func(i, j int) bool { return bytes.Compare(first.Get(i), second.Get(j)) == sign }
	}
	return func(i, j int) bool { return sortkey.Compare(s.keyType, a, i, b, j)*sign > 0 }
}

var numberComparisons = numberConstructors[func(a, b column.Vector, rule selectionRule) func(i, j int) bool]{
	compareNumbers[uint8], compareNumbers[uint16], compareNumbers[uint32], compareNumbers[uint64], compareNumbers[int8],
	compareNumbers[int16], compareNumbers[int32], compareNumbers[int64], compareNumbers[float32], compareNumbers[float64],
}

func compareNumbers[T column.Number](a, b column.Vector, rule selectionRule) func(i, j int) bool {
	first, second := column.GetValues[T](a), column.GetValues[T](b)
	if rule == keepLeast {
		return func(i, j int) bool { return first[i] < second[j] || isNaN(second[j]) && !isNaN(first[i]) }
	}
	return func(i, j int) bool { return first[i] > second[j] || isNaN(second[j]) && !isNaN(first[i]) }
}

func (s *selection) GatherStates(ids []uint32) column.Vector {
	rows := column.GatherValues(nil, s.positions, ids)
	hasRow := make([]uint8, len(ids))
	for index, row := range rows {
		hasRow[index] = uint8(min(row, 1))
	}
	return &column.Tuple{Fields: append([]column.Vector{column.NewFixed(hasRow...)}, s.kept.Gather(rows).Vectors...)}
}

func (s *selection) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	return s.kept.Vectors[0].Gather(column.GatherValues(nil, s.positions, ids))
}

func (s *selection) SizeBytes() int {
	return 8*cap(s.positions) + getCapacityBytes(s.changed) + column.MeasureCapacity(&column.Tuple{Fields: s.kept.Vectors})
}
