package function

import (
	"bytes"
	"encoding/binary"
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// newComparison returns the operation that compares two unified operands.
func newComparison(accepted ordering, left, right *Node) graph.Operation {
	l, r := left.Type, right.Type
	order := newRowOrder(l, r)
	var operation graph.Operation
	switch kernels := getKernels(l); {
	case kernels != nil && getKernels(r) == kernels && right.IsConstant() && !l.Kind.IsFloat():
		operation = newIntegerComparison(accepted, l, cast.GetInteger(right.Constant, 0))
	case kernels != nil && getKernels(r) == kernels:
		operation = kernels.newComparison(accepted)
	case l.Kind == column.KindString && r.Kind == column.KindString && (accepted == equal || accepted == notEqual):
		operation = newStringEquality(column.ToByte(accepted == notEqual))
	default:
		operation = newFixedOperation(func(results []uint8, operands []column.Vector) {
			for row := range results {
				results[row] = column.ToByte(order(operands[0], operands[1], row)&accepted != 0)
			}
		})
	}
	if l.Kind < column.KindArray {
		operation.Bound = newComparisonBound(accepted, order, l.Kind.IsFloat() || r.Kind.IsFloat())
	}
	return markBoolean(operation)
}

func newStringEquality(inversion uint8) graph.Operation {
	return newFixedOperation(func(results []uint8, operands []column.Vector) {
		left, right := readStrings(operands[0]), readStrings(operands[1])
		for row := range results {
			results[row] = column.ToByte(bytes.Equal(left.get(row), right.get(row))) ^ inversion
		}
	})
}

// rowOrder compares the same row of two vectors.
type rowOrder func(left, right column.Vector, row int) ordering

func toOrdering(sign int) ordering {
	return less << (column.ToByte(sign >= 0) + column.ToByte(sign > 0))
}

func newRowOrder(l, r *column.Type) rowOrder {
	switch {
	case l.Kind == column.KindFloat32:
		return orderFloats[float32]
	case l.Kind.IsFloat() && r.Kind.IsFloat():
		return orderFloats[float64]
	case r.Kind.IsFloat():
		return orderIntegerAndFloat
	case l.Kind.IsFloat():
		return func(left, right column.Vector, row int) ordering {
			return orderIntegerAndFloat(right, left, row).reverse()
		}
	case l.Kind == column.KindFixedString || r.Kind == column.KindFixedString:
		return func(left, right column.Vector, row int) ordering {
			trim := func(vector column.Vector) []byte {
				return bytes.TrimRight(vector.(column.StringVector).Get(row), "\x00")
			}
			return toOrdering(bytes.Compare(trim(left), trim(right)))
		}
	}
	return func(left, right column.Vector, row int) ordering {
		return toOrdering(sortkey.Compare(l, left, row, right, row))
	}
}

func orderFloats[T float32 | float64](left, right column.Vector, row int) ordering {
	return orderNumbers(column.GetValues[T](left)[row], column.GetValues[T](right)[row])
}

func orderNumbers[T column.Number](left, right T) ordering {
	switch {
	case left < right:
		return less
	case left > right:
		return greater
	case left == right:
		return equal
	}
	return unordered
}

// orderIntegerAndFloat compares a 64-bit integer with a Float64 exactly.
func orderIntegerAndFloat(left, right column.Vector, row int) ordering {
	integer, float := cast.GetInteger(left, row), column.GetValues[float64](right)[row]
	if outcome := orderNumbers(integer.Float64(), float); outcome != equal {
		return outcome
	}
	if float == 1<<64 {
		return less
	}
	return toOrdering(integer.Abs().Compare(column.Int128{Low: uint64(math.Abs(float))}) * int(math.Copysign(1, float)))
}

// newComparisonBound derives the possible outcomes from the intervals of the operands.
func newComparisonBound(accepted ordering, order rowOrder, mayBeNaN bool) func([]graph.Interval) graph.Interval {
	return func(operands []graph.Interval) graph.Interval {
		left, right := operands[0], operands[1]
		return graph.NewBooleanInterval(len(left.Flags), func(index int) (mayBeFalse, mayBeTrue bool) {
			possible := less | equal | greater | unordered*ordering(column.ToByte(mayBeNaN))
			if left.Flags[index]&graph.NoLow == 0 && right.Flags[index]&graph.NoHigh == 0 {
				possible &^= excludedByLowBound[order(left.Low, right.High, index)]
			}
			if left.Flags[index]&graph.NoHigh == 0 && right.Flags[index]&graph.NoLow == 0 {
				possible &^= excludedByLowBound[order(left.High, right.Low, index).reverse()].reverse()
			}
			return possible&^accepted != 0, possible&accepted != 0
		})
	}
}

// excludedByLowBound maps the order of the least left value and the greatest right value to the outcomes
// that no pair can have.
var excludedByLowBound = [unordered + 1]ordering{equal: less, greater: less | equal}

func (kernelsOf[T]) newComparison(accepted ordering) graph.Operation {
	return newBinaryOperation(func(results []uint8, left, right []T) { compareVectors(accepted, results, left, right) })
}

//go:noinline
func compareVectors[T column.Number](accepted ordering, results []uint8, left, right []T) {
	if accepted&(less|greater) == greater {
		accepted, left, right = accepted.reverse(), right, left
	}
	left, right = left[:len(results)], right[:len(results)]
	switch accepted {
	case less:
		for row := range results {
			results[row] = column.ToByte(left[row] < right[row])
		}
	case less | equal:
		for row := range results {
			results[row] = column.ToByte(left[row] <= right[row])
		}
	default:
		inversion := column.ToByte(accepted == notEqual)
		for row := range results {
			results[row] = column.ToByte(left[row] == right[row]) ^ inversion
		}
	}
}

// newIntegerComparison compares an integer of type t with a constant. Each operator is a test for one range or
// for its complement, so one unrolled loop serves all.
func newIntegerComparison(accepted ordering, t *column.Type, constant column.Int128) graph.Operation {
	limits, _ := cast.GetLimits(t)
	low, high, isInverted := constant.Low, constant.Low, accepted&equal == 0
	if isInverted {
		accepted = ^accepted
	}
	if accepted&less != 0 {
		low = limits.Minimum.Low
	}
	if accepted&greater != 0 {
		high = limits.Maximum.Low
	}
	if cast.GetStorageType(t) == column.UInt8 && low == high {
		return newUnaryOperation(func(results, values []uint8) { testBytes(results, values, uint8(low), isInverted) })
	}
	return getKernels(t).newRangeTest(low, high-low, isInverted)
}

// testBytes compares 8 rows at a time. Most conditions on a flag are such a test.
func testBytes(results, values []uint8, constant uint8, isInverted bool) {
	const lowBits = 0x7f * everyByte
	repeated, inversion := uint64(constant)*everyByte, uint64(column.ToByte(!isInverted))*everyByte
	for ; len(values) >= 8 && len(results) >= 8; values, results = values[8:], results[8:] {
		difference := binary.LittleEndian.Uint64(values) ^ repeated
		isDifferent := (difference&lowBits + lowBits | difference) >> 7 & everyByte
		binary.LittleEndian.PutUint64(results, isDifferent^inversion)
	}
	for row, value := range values {
		results[row] = column.ToByte((value == constant) != isInverted)
	}
}

func (kernelsOf[T]) newRangeTest(low, span uint64, isInverted bool) graph.Operation {
	return newUnaryOperation(func(results []uint8, values []T) {
		if testRange(results, values, low, span); isInverted {
			invertBytes(results, results)
		}
	})
}

//go:noinline
func testRange[T column.Number](results []uint8, values []T, low, span uint64) {
	for ; len(values) >= 8 && len(results) >= 8; values, results = values[8:], results[8:] {
		results[0] = column.ToByte(uint64(values[0])-low <= span)
		results[1] = column.ToByte(uint64(values[1])-low <= span)
		results[2] = column.ToByte(uint64(values[2])-low <= span)
		results[3] = column.ToByte(uint64(values[3])-low <= span)
		results[4] = column.ToByte(uint64(values[4])-low <= span)
		results[5] = column.ToByte(uint64(values[5])-low <= span)
		results[6] = column.ToByte(uint64(values[6])-low <= span)
		results[7] = column.ToByte(uint64(values[7])-low <= span)
	}
	for row, value := range values {
		results[row] = column.ToByte(uint64(value)-low <= span)
	}
}
