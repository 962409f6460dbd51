package function

import (
	"math"
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

var (
	errDivisionByZero   = errcode.New(errcode.IllegalDivision, "division by zero")
	errDivisionOverflow = errcode.New(errcode.IllegalDivision, "the result of an integer division is out of range")
)

// divider is one of intDiv, modulo and their variants that give 0 instead of an error.
type divider struct {
	isRemainder, givesZero bool
}

// filter returns err, or nil if the divider gives 0 instead.
func (d divider) filter(err error) error {
	if d.givesZero {
		return nil
	}
	return err
}

func (d divider) bindQuotient(b *Builder, arguments []*Node) *Node {
	left, right := arguments[0], arguments[1]
	if !b.requireKinds(isNativeNumber, left, right) {
		return b.Fail(b.err)
	}
	l, r := left.Type, right.Type
	t := cast.GetIntegerType(!l.Kind.IsUnsigned() || !r.Kind.IsUnsigned(), cast.GetBitCount(l))
	switch {
	case l.Kind.IsFloat() || r.Kind.IsFloat():
		return d.divideFloats(b, t, left, right)
	case t.Kind.IsSigned():
		// ClickHouse reinterprets an unsigned operand as signed, the divisor with at least the width of the dividend.
		right = b.convert(right, cast.GetIntegerType(true, max(cast.GetBitCount(l), cast.GetBitCount(r))))
		return b.convert(d.divideIntegers(b, b.convert(left, t), right, column.Int64), t)
	}
	return b.convert(d.divideIntegers(b, left, right, cast.GetIntegerType(false, max(32, cast.GetBitCount(l), cast.GetBitCount(r)))), t)
}

func (d divider) divideFloats(b *Builder, t *column.Type, left, right *Node) *Node {
	limit := math.Ldexp(1, cast.GetBitCount(t)-1)
	isSingle := left.Type.Kind != column.KindFloat64 && right.Type.Kind != column.KindFloat64
	operation := mapPairsOrFail(func(dividend, divisor float64) (int64, error) {
		quotient := dividend / divisor
		if isSingle {
			quotient = float64(float32(dividend) / float32(divisor))
		}
		if divisor == 0 {
			return 0, d.filter(errDivisionByZero)
		}
		if !(quotient > -limit && quotient < limit-1) {
			return 0, d.filter(errDivisionOverflow)
		}
		return int64(quotient), nil
	})
	return b.convert(b.apply(column.Int64, operation, b.convert(left, column.Float64), b.convert(right, column.Float64)), t)
}

func (d divider) bindRemainder(b *Builder, arguments []*Node) *Node {
	left, right := arguments[0], arguments[1]
	if left.Type.Kind == column.KindDate || left.Type.Kind == column.KindDateTime {
		remainder := d.bindRemainder(b, []*Node{b.toPlainNumber(left), right})
		if right.Type.Kind.IsSigned() {
			return b.convert(remainder, right.Type)
		}
		return remainder
	}
	if !b.requireKinds(isNativeNumber, left, right) {
		return b.Fail(b.err)
	}
	l, r := left.Type, right.Type
	if l.Kind.IsFloat() || r.Kind.IsFloat() {
		return b.apply(column.Float64, mapPairs(computeFloatRemainder), b.convert(left, column.Float64), b.convert(right, column.Float64))
	}
	// The operands meet in the type that C++ promotes them to.
	bitCount := max(32, cast.GetBitCount(l), cast.GetBitCount(r))
	isUnsigned := func(t *column.Type) bool { return t.Kind.IsUnsigned() && cast.GetBitCount(t) == bitCount }
	common := column.Int64
	if isUnsigned(l) || isUnsigned(r) || l.Kind.IsUnsigned() && r.Kind.IsUnsigned() {
		common = cast.GetIntegerType(false, bitCount)
	}
	t := cast.GetIntegerType(l.Kind.IsSigned(), cast.GetBitCount(r)<<column.ToByte(l.Kind.IsSigned()))
	return b.convert(d.divideIntegers(b, left, right, common), t)
}

func computeFloatRemainder(dividend, divisor float64) float64 {
	return dividend - float64(math.Trunc(dividend/divisor)*divisor)
}

// divideIntegers returns the quotient or the remainder in t, which is UInt32, UInt64 or Int64.
func (d divider) divideIntegers(b *Builder, left, right *Node, t *column.Type) *Node {
	if b.err != nil {
		return b.Fail(b.err)
	}
	limits, _ := cast.GetLimits(left.Type)
	minimum, _ := limits.Minimum.ToInt64()
	left, right = b.convert(left, t), b.convert(right, t)
	var operation graph.Operation
	switch t.Kind {
	case column.KindUInt32:
		operation = newDivision[uint32](d, 0)
	case column.KindUInt64:
		operation = newDivision[uint64](d, 0)
	default:
		operation = newDivision(d, minimum)
	}
	if divisor, _ := peekInteger(right); divisor > 0 {
		if t.Kind == column.KindUInt32 && divisor > 1 {
			operation = newConstantDivision(uint32(divisor), d.isRemainder)
		}
		if operation.CanFail = false; !d.isRemainder {
			operation = markIncreasing(operation, nil)
		}
	}
	return b.apply(t, operation, left, right)
}

// newDivision refuses a divisor of 0, and a negative minimum divided by -1.
func newDivision[T uint32 | uint64 | int64](d divider, minimum T) graph.Operation {
	return newFallibleOperation(func(results []T, operands []column.Vector) (err error) {
		dividends, divisors := column.GetValues[T](operands[0]), column.GetValues[T](operands[1])
		for row, divisor := range divisors {
			switch dividend := dividends[row]; {
			case divisor == 0:
				results[row], err = 0, errDivisionByZero
			case divisor+1 == 0 && minimum < 0 && dividend == minimum:
				results[row], err = 0, errDivisionOverflow
			case d.isRemainder:
				results[row] = dividend % divisor
			default:
				results[row] = dividend / divisor
			}
		}
		return d.filter(err)
	})
}

// newConstantDivision multiplies by a 64-bit reciprocal, which is exact for 32-bit operands. divisor exceeds 1.
func newConstantDivision(divisor uint32, isRemainder bool) graph.Operation {
	reciprocal := math.MaxUint64/uint64(divisor) + 1
	return newUnaryOperation(func(results, values []uint32) {
		results = results[:len(values)]
		for row, value := range values {
			quotient, _ := bits.Mul64(reciprocal, uint64(value))
			if results[row] = uint32(quotient); isRemainder {
				results[row] = value - uint32(quotient)*divisor
			}
		}
	})
}
