package function

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// Functions are built from a few primitives, above all conversions and integer arithmetic. With Builder.ChecksOverflow, each
// primitive first estimates its result in floating point, and fails if the result type cannot hold that.

// ErrOverflow is the error of a step that would wrap or saturate without Builder.ChecksOverflow.
var ErrOverflow = errcode.New(errcode.ArgumentOutOfBound, "a value is outside the range of its type")

// overflowTest reports whether a kernel overflows in one row of its operands.
type overflowTest func(operands []column.Vector, row int) bool

// withOverflowTest makes operation fail where overflows holds. A nil test never holds.
func (b *Builder) withOverflowTest(operation graph.Operation, overflows overflowTest) graph.Operation {
	newKernel := operation.NewKernel
	if !b.ChecksOverflow || overflows == nil || newKernel == nil {
		return operation
	}
	operation.CanFail, operation.NewKernel = true, func() graph.Kernel {
		kernel := newKernel()
		return func(operands []column.Vector, rowCount int) (column.Vector, error) {
			for row := range rowCount {
				if overflows(operands, row) {
					return nil, ErrOverflow
				}
			}
			return kernel(operands, rowCount)
		}
	}
	return operation
}

// withRangeCheck is withOverflowTest for a result of type t, which estimate computes from the first and the last operand.
func (b *Builder) withRangeCheck(operation graph.Operation, t *column.Type, estimate func(first, last float64) float64) graph.Operation {
	if !b.ChecksOverflow || t.Kind.IsFloat() {
		return operation
	}
	limits := getStorageRange(t)
	return b.withOverflowTest(operation, func(operands []column.Vector, row int) bool {
		return !limits.contains(estimate(getFloat(operands[0], row), getFloat(operands[len(operands)-1], row)))
	})
}

// floatRange is inclusive.
type floatRange struct{ minimum, maximum float64 }

func (r floatRange) contains(value float64) bool { return value >= r.minimum && value <= r.maximum }

func (r floatRange) multiply(factor float64) floatRange {
	return floatRange{r.minimum * factor, r.maximum * factor}
}

// getStorageRange returns the range of the integers that store t. For 64 bits it has a margin for the rounding of an estimate.
func getStorageRange(t *column.Type) floatRange {
	limits, _ := cast.GetLimits(t)
	result := floatRange{limits.Minimum.Float64(), limits.Maximum.Float64()}
	if cast.GetBitCount(t) >= 64 {
		return result.multiply(1 - 0x1p-40)
	}
	return result
}

func getFloat(vector column.Vector, row int) float64 {
	switch v := vector.(type) {
	case *column.Fixed[float32]:
		return float64(v.Values[row])
	case *column.Fixed[float64]:
		return v.Values[row]
	}
	return cast.GetInteger(vector, row).Float64()
}

// newConversionTest returns the test of a conversion, or nil if it cannot overflow or b does not check that.
func (b *Builder) newConversionTest(from, to *column.Type, mode cast.Mode) overflowTest {
	if !b.ChecksOverflow {
		return nil
	}
	overflows := newValueTest(from, to, mode|b.getVersionMode()&(cast.Version3|cast.Version4))
	if overflows == nil {
		return nil
	}
	return func(operands []column.Vector, row int) bool { return overflows(operands[0], row) }
}

// valueTest reports whether the conversion of one row overflows.
type valueTest func(source column.Vector, row int) bool

// newValueTest returns nil for a conversion that cannot overflow.
func newValueTest(from, to *column.Type, mode cast.Mode) valueTest {
	switch {
	case from.Base().Equal(to.Base()), to.Kind.IsString():
		return nil
	case from.Nullable:
		overflows := newValueTest(from.Base(), to, mode)
		return func(source column.Vector, row int) bool {
			nullable := source.(*column.Nullable)
			return overflows != nil && nullable.Nulls[row] == 0 && overflows(nullable.Values, row)
		}
	case from.Kind == column.KindTuple:
		return newTupleTest(from, to, mode)
	case hasElements(from.Kind):
		overflows := newValueTest(from.ElementType(), to.ElementType(), mode)
		return func(source column.Vector, row int) (found bool) {
			array := source.(*column.Array)
			for index := array.Offsets[row]; overflows != nil && index < array.Offsets[row+1] && !found; index++ {
				found = overflows(array.Elements, int(index))
			}
			return found
		}
	case from.Kind.IsString():
		return newTextTest(to, mode)
	}
	return newNumberTest(from, to)
}

// newTextTest covers the conversions that give NULL or zero for a value outside the range of to.
func newTextTest(to *column.Type, mode cast.Mode) valueTest {
	if to.Nullable {
		mode |= cast.DefaultOnFailure
	}
	parse := textvalue.NewParser(to.Base(), mode.GetTextOptions(to))
	return func(source column.Vector, row int) bool {
		text := bytes.TrimRight(source.(column.StringVector).Get(row), "\x00")
		return errors.Is(parse(column.NewVector(to.Base()), text), textvalue.ErrOutOfRange)
	}
}

func newTupleTest(from, to *column.Type, mode cast.Mode) valueTest {
	tests := make([]valueTest, len(from.Elements))
	for index, element := range from.Elements {
		targetIndex := index
		if from.FieldNames != nil && to.FieldNames != nil {
			targetIndex = slices.Index(to.FieldNames, from.FieldNames[index])
		}
		tests[index] = newValueTest(element, to.Elements[targetIndex], mode)
	}
	return func(source column.Vector, row int) (found bool) {
		for index, overflows := range tests {
			found = found || overflows != nil && overflows(source.(*column.Tuple).Fields[index], row)
		}
		return found
	}
}

func newNumberTest(from, to *column.Type) valueTest {
	if _, isInteger := cast.GetLimits(to); !isInteger || to.Kind == column.KindBool || to.Kind.IsEnum() || cast.GetStorageType(from) == nil {
		return nil
	}
	limits, unit := getStorageRange(to).multiply(getUnit(to, from)), getUnit(from, to)
	switch {
	case from.Kind.IsTemporal():
		if to.Kind.IsTemporal() && cast.IsDate(from) != cast.IsDate(to) {
			limits.maximum -= secondsPerDay // For the offset of the time zone.
		}
	case to.Kind == column.KindDate32:
		limits = floatRange{textvalue.MinDate32, textvalue.MaxDate32}
	case to.Kind == column.KindDateTime64:
		limits.maximum = min(limits.maximum, float64(textvalue.DaysFromCivil(10000, 1, 1)*secondsPerDay-1))
	}
	if !from.Kind.IsFloat() {
		if source := getStorageRange(from).multiply(unit); limits.contains(source.minimum) && limits.contains(source.maximum) {
			return nil
		}
	}
	// A number beyond the days of a date is read as a Unix time. If that is in 1970, the number can be a count of days.
	acceptsTime, times := cast.IsDate(to) && !from.Kind.IsTemporal(), floatRange{365 * secondsPerDay, math.MaxUint32}
	return func(source column.Vector, row int) bool {
		value := math.Trunc(getFloat(source, row) * unit)
		return !limits.contains(value) && (!acceptsTime || !times.contains(value))
	}
}

// getUnit returns the value of a stored 1 of type t in a conversion from or to other.
func getUnit(t, other *column.Type) float64 {
	if cast.IsDate(t) && other.Kind.IsTemporal() {
		return secondsPerDay
	}
	return math.Pow10(-t.Scale)
}

// convertBits is convert for hashes and bit operations, where wraparound is the intended result.
func (b *Builder) convertBits(node *Node, t *column.Type) *Node {
	defer func(previous bool) { b.ChecksOverflow = previous }(b.ChecksOverflow)
	b.ChecksOverflow = false
	return b.convert(node, t)
}

// mapToDate is mapDays for an increasing function whose result saturates at the limits of Date.
func (b *Builder) mapToDate(node *Node, compute func(days int64) int64) *Node {
	if b.ChecksOverflow {
		return b.mapDays(node, column.Date, increasing, compute)
	}
	return b.mapDays(node, column.Date, increasing, func(days int64) int64 { return clampDate(compute(days)) })
}

func (o arithmeticOperator) estimateResult(left, right float64) float64 {
	var result [1]float64
	computeArithmetic(o, result[:], []float64{left}, []float64{right})
	return result[0]
}
