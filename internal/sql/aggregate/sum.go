package aggregate

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"unsafe"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/hashtable"
)

// maskedAdder is an Accumulator that skips rows faster than they can be removed from its arguments.
type maskedAdder interface {
	// addMasked is Add for the rows whose mask is not 0.
	addMasked(groups *hashtable.Assignment, arguments []column.Vector, mask []uint8)
}

// totals holds one number for each group, which is both the state and the result.
type totals[S column.Scalar] struct {
	values []S
}

func (t *totals[S]) Grow(groupCount int) { t.values = hashtable.Grow(t.values, groupCount) }

func (t *totals[S]) reset() {
	clear(t.values)
	t.values = t.values[:0]
}

func (t *totals[S]) GatherStates(ids []uint32) column.Vector { return gatherFixed(t.values, ids) }

func (t *totals[S]) GatherResults(_ context.Context, ids []uint32, _ int) column.Vector {
	return t.GatherStates(ids)
}

func (t *totals[S]) SizeBytes() int {
	var value S
	return cap(t.values) * int(unsafe.Sizeof(value))
}

func addRows[T, S column.Number](sums []S, ids []uint32, values []T) {
	values = values[:len(ids)]
	for row, id := range ids {
		sums[id] += S(values[row])
	}
}

type counter struct {
	totals[uint64]
}

var countFunction = &Function{ResultType: column.UInt64, StateType: column.UInt64, NewAccumulator: func() Accumulator { return &counter{} }}

func resolveCount(call) (*Function, error) { return countFunction, nil }

func (c *counter) Add(groups *hashtable.Assignment, _ []column.Vector) {
	counts := c.values
	if groups.RunEnds == nil {
		ids := groups.IDs
		if len(counts) <= maximumStripedGroups && len(ids) >= 16*maximumStripedGroups {
			ids = countStriped(counts, ids)
		}
		for _, id := range ids {
			counts[id]++
		}
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		counts[groups.IDs[run]] += uint64(end - start)
		start = end
	}
}

const maximumStripedGroups = 64

// countStriped counts ids four at a time and returns the rest. With few groups, each increment of a single
// array would wait for the store of the previous one.
func countStriped(counts []uint64, ids []uint32) []uint32 {
	var stripes [4][maximumStripedGroups]uint32
	for ; len(ids) >= 4; ids = ids[4:] {
		stripes[0][ids[0]%maximumStripedGroups]++
		stripes[1][ids[1]%maximumStripedGroups]++
		stripes[2][ids[2]%maximumStripedGroups]++
		stripes[3][ids[3]%maximumStripedGroups]++
	}
	for id := range counts {
		counts[id] += uint64(stripes[0][id] + stripes[1][id] + stripes[2][id] + stripes[3][id])
	}
	return ids
}

func (c *counter) addMasked(groups *hashtable.Assignment, _ []column.Vector, mask []uint8) {
	counts := c.values
	if groups.RunEnds == nil {
		mask = mask[:len(groups.IDs)]
		for row, id := range groups.IDs {
			counts[id] += uint64(column.ToByte(mask[row] != 0))
		}
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		counts[groups.IDs[run]] += uint64(int(end-start) - bytes.Count(mask[start:end], []byte{0}))
		start = end
	}
}

func (c *counter) MergeStates(ids []uint32, states column.Vector) error {
	addRows(c.values, ids, column.GetValues[uint64](states))
	return nil
}

// adder sums values of type T in type S. Integers wrap.
type adder[T, S column.Number] struct {
	totals[S]
}

func (a *adder[T, S]) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	values := column.GetValues[T](arguments[0])
	if groups.RunEnds == nil {
		addRows(a.values, groups.IDs, values)
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		a.values[groups.IDs[run]] += sumValues[T, S](values[start:end])
		start = end
	}
}

func sumValues[T, S column.Number](values []T) S {
	var first, second, third, fourth S
	// A short run is added in order, so that a float sum of a few values rounds as a reader expects.
	if len(values) >= 32 {
		for ; len(values) >= 4; values = values[4:] {
			first, second, third, fourth = first+S(values[0]), second+S(values[1]), third+S(values[2]), fourth+S(values[3])
		}
	}
	sum := first + second + third + fourth
	for _, value := range values {
		sum += S(value)
	}
	return sum
}

func (a *adder[T, S]) MergeStates(ids []uint32, states column.Vector) error {
	addRows(a.values, ids, column.GetValues[S](states))
	return nil
}

// integerAdder multiplies by the mask, which a float cannot do: NaN * 0 is not 0.
type integerAdder[T, S column.Integer] struct {
	adder[T, S]
}

func (a *integerAdder[T, S]) addMasked(groups *hashtable.Assignment, arguments []column.Vector, mask []uint8) {
	sums, values := a.values, column.GetValues[T](arguments[0])
	if groups.RunEnds == nil {
		for row, id := range groups.IDs {
			sums[id] += S(values[row]) * S(column.ToByte(mask[row] != 0))
		}
		return
	}
	start := uint32(0)
	for run, end := range groups.RunEnds {
		sums[groups.IDs[run]] += sumMasked[T, S](values[start:end], mask[start:end])
		start = end
	}
}

// sumMasked tests 8 flags at a time, because a condition is usually true for few rows or for almost all.
func sumMasked[T, S column.Integer](values []T, mask []uint8) (sum S) {
	const allTrue = 0x01010101_01010101
	mask = mask[:len(values)]
	for ; len(values) >= 8 && len(mask) >= 8; values, mask = values[8:], mask[8:] {
		switch binary.LittleEndian.Uint64(mask) {
		case 0:
		case allTrue:
			sum += S(values[0]) + S(values[1]) + S(values[2]) + S(values[3]) + (S(values[4]) + S(values[5]) + S(values[6]) + S(values[7]))
		default:
			for row, flag := range mask[:8] {
				sum += S(values[row]) * S(column.ToByte(flag != 0))
			}
		}
	}
	for row, flag := range mask {
		sum += S(values[row]) * S(column.ToByte(flag != 0))
	}
	return sum
}

func newIntegerAdder[T, S column.Integer]() Accumulator { return &integerAdder[T, S]{} }

func newFloatAdder[T, S float32 | float64]() Accumulator { return &adder[T, S]{} }

var wideningAdders = numberConstructors[func() Accumulator]{
	newIntegerAdder[uint8, uint64], newIntegerAdder[uint16, uint64], newIntegerAdder[uint32, uint64], newIntegerAdder[uint64, uint64],
	newIntegerAdder[int8, int64], newIntegerAdder[int16, int64], newIntegerAdder[int32, int64], newIntegerAdder[int64, int64],
	newFloatAdder[float32, float64], newFloatAdder[float64, float64],
}

var wrappingAdders = numberConstructors[func() Accumulator]{
	newIntegerAdder[uint8, uint8], newIntegerAdder[uint16, uint16], newIntegerAdder[uint32, uint32], newIntegerAdder[uint64, uint64],
	newIntegerAdder[int8, int8], newIntegerAdder[int16, int16], newIntegerAdder[int32, int32], newIntegerAdder[int64, int64],
	newFloatAdder[float32, float32], newFloatAdder[float64, float64],
}

// decimalAdder sums decimals of any width, or DateTime64 values, in 128 bits.
type decimalAdder struct {
	totals[column.Int128]
}

func (a *decimalAdder) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	switch v := arguments[0].(type) {
	case *column.Fixed[int32]:
		addDecimals(a.values, groups.GetRowIDs(), v.Values)
	case *column.Fixed[int64]:
		addDecimals(a.values, groups.GetRowIDs(), v.Values)
	default:
		_ = a.MergeStates(groups.GetRowIDs(), v) // Every value is a valid state.
	}
}

func addDecimals[T int32 | int64](sums []column.Int128, ids []uint32, values []T) {
	for row, id := range ids {
		sums[id] = sums[id].Add(column.NewInt128(int64(values[row])))
	}
}

func (a *decimalAdder) MergeStates(ids []uint32, states column.Vector) error {
	for row, value := range column.GetValues[column.Int128](states) {
		a.values[ids[row]] = a.values[ids[row]].Add(value)
	}
	return nil
}

func resolveSum(c call) (*Function, error) {
	if !isNumber(c.types[0]) && !c.types[0].Kind.IsEnum() {
		return nil, c.rejectType(0)
	}
	return newSum(c.types[0]), nil
}

func newSum(t *column.Type) *Function {
	if t.Kind == column.KindDecimal || t.Kind == column.KindDateTime64 {
		sumType := column.DecimalOf(38, t.Scale)
		return &Function{ResultType: sumType, StateType: sumType, NewAccumulator: func() Accumulator { return &decimalAdder{} }}
	}
	sumType := column.Float64
	if kind := getStorageType(t).Kind; kind.IsUnsigned() {
		sumType = column.UInt64
	} else if kind.IsSigned() {
		sumType = column.Int64
	}
	return &Function{ResultType: sumType, StateType: sumType, NewAccumulator: wideningAdders.get(t)}
}

func resolveSumWithOverflow(c call) (*Function, error) {
	t := c.types[0]
	if !t.Kind.IsInteger() && !t.Kind.IsFloat() {
		return nil, c.rejectType(0)
	}
	return &Function{ResultType: getStorageType(t), StateType: getStorageType(t), NewAccumulator: wrappingAdders.get(t)}, nil
}

func resolveAverage(c call) (*Function, error) {
	t := c.types[0]
	if !isNumber(t) && !t.Kind.IsTemporal() {
		return nil, c.rejectType(0)
	}
	resultType, scale := column.Float64, t.Scale
	if t.Kind.IsTemporal() {
		resultType, scale = t, 0
	}
	return combine(resultType, []*Function{newSum(t), countFunction}, func(parts []column.Vector) column.Vector {
		means := appendFloats(nil, parts[0], scale)
		for row, count := range column.GetValues[uint64](parts[1]) {
			means[row] /= float64(count)
			if t.Kind.IsTemporal() {
				means[row] = math.RoundToEven(means[row])
			}
		}
		return convertFloats(means, resultType)
	}), nil
}

type bitwiseOperation uint8

const (
	bitwiseAnd bitwiseOperation = iota
	bitwiseOr
	bitwiseXor
)

type bitwiseAccumulator[T column.Integer] struct {
	totals[T]
	operation bitwiseOperation
}

func newBitwise[T column.Integer](operation bitwiseOperation) Accumulator {
	return &bitwiseAccumulator[T]{operation: operation}
}

var bitwiseAccumulators = numberConstructors[func(bitwiseOperation) Accumulator]{
	newBitwise[uint8], newBitwise[uint16], newBitwise[uint32], newBitwise[uint64],
	newBitwise[int8], newBitwise[int16], newBitwise[int32], newBitwise[int64],
}

func resolveBitwise(operation bitwiseOperation) func(call) (*Function, error) {
	return func(c call) (*Function, error) {
		if !c.types[0].Kind.IsInteger() {
			return nil, c.rejectType(0)
		}
		t := getStorageType(c.types[0])
		return &Function{ResultType: t, StateType: t, NewAccumulator: func() Accumulator { return bitwiseAccumulators.get(t)(operation) }}, nil
	}
}

func (b *bitwiseAccumulator[T]) Grow(groupCount int) {
	var identity T
	if b.operation == bitwiseAnd {
		identity = ^identity
	}
	b.values = growFilled(b.values, groupCount, identity)
}

func (b *bitwiseAccumulator[T]) Add(groups *hashtable.Assignment, arguments []column.Vector) {
	_ = b.MergeStates(groups.GetRowIDs(), arguments[0]) // Every value is a valid state.
}

func (b *bitwiseAccumulator[T]) MergeStates(ids []uint32, states column.Vector) error {
	for row, value := range column.GetValues[T](states) {
		switch state := &b.values[ids[row]]; b.operation {
		case bitwiseAnd:
			*state &= value
		case bitwiseOr:
			*state |= value
		default:
			*state ^= value
		}
	}
	return nil
}
