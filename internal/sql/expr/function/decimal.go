package function

import (
	"math"
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

var errDecimalOverflow = errcode.New(errcode.DecimalOverflow, "decimal arithmetic overflows its result type")

// bindDecimal computes in the wider storage of the two operands. A result that overflows it is an error.
func (o arithmeticOperator) bindDecimal(b *Builder, left, right *Node) *Node {
	l, r := left.Type, right.Type
	precision := cast.GetStoragePrecision(column.DecimalOf(max(l.Precision, r.Precision), 0))
	// Each operand is converted to the scale at which the operator works on plain integers.
	scale := max(l.Scale, r.Scale)
	leftScale, rightScale := scale, scale
	switch {
	case o == multiplication:
		scale, leftScale, rightScale = l.Scale+r.Scale, l.Scale, r.Scale
	case o == division && l.Kind == column.KindDecimal:
		scale, leftScale, rightScale = l.Scale, l.Scale+r.Scale, r.Scale
	case o == division:
		scale, leftScale, rightScale = r.Scale, 2*r.Scale, r.Scale
	}
	if max(scale, leftScale) > precision {
		return b.fail(errcode.ArgumentOutOfBound, "the scale %d exceeds the precision %d of the result", max(scale, leftScale), precision)
	}
	t := column.DecimalOf(precision, scale)
	if o == division && precision == cast.Wide.Precision && leftScale > l.Scale {
		left, right = b.convert(left, column.DecimalOf(precision, l.Scale)), b.convert(right, column.DecimalOf(precision, rightScale))
		return b.apply(t, mapPairsOrFail(newScaledDivision(leftScale-l.Scale)), left, right)
	}
	left, right = b.convert(left, column.DecimalOf(precision, leftScale)), b.convert(right, column.DecimalOf(precision, rightScale))
	switch precision {
	case 9:
		return b.apply(t, newDecimalOperation[int32](o, math.MinInt32), left, right)
	case 18:
		return b.apply(t, newDecimalOperation[int64](o, math.MinInt64), left, right)
	}
	return b.apply(t, mapPairsOrFail(o.computeWide), left, right)
}

// newScaledDivision returns the function left * 10^digitCount / right. If that product overflows, it uses long division.
func newScaledDivision(digitCount int) func(left, right column.Int128) (column.Int128, error) {
	multiplier, ten := column.PowerOfTen128(digitCount), column.NewInt128(10)
	return func(left, right column.Int128) (column.Int128, error) {
		if product, ok := left.MulChecked(multiplier); ok || right.IsZero() {
			return division.computeWide(product, right)
		}
		quotient, remainder := left.QuoRem(right)
		quotient, ok := quotient.MulChecked(multiplier)
		var fraction, digit column.Int128
		for index := 0; index < digitCount && ok; index++ {
			remainder, ok = remainder.MulChecked(ten)
			digit, remainder = remainder.QuoRem(right)
			fraction = fraction.Mul(ten).Add(digit)
		}
		if !ok {
			return quotient, errDecimalOverflow
		}
		return addition.computeWide(quotient, fraction)
	}
}

func newDecimalOperation[T int32 | int64](operator arithmeticOperator, minimum T) graph.Operation {
	return newFallibleOperation(func(results []T, operands []column.Vector) error {
		left, right := column.GetValues[T](operands[0]), column.GetValues[T](operands[1])
		var overflows T // Negative after an overflow.
		for row, a := range left {
			switch b := right[row]; operator {
			case addition:
				results[row] = a + b
				overflows |= (a ^ results[row]) & (b ^ results[row])
			case subtraction:
				results[row] = a - b
				overflows |= (a ^ b) & (a ^ results[row])
			case multiplication:
				results[row] = a * b
				high, low := bits.Mul64(uint64(a), uint64(b))
				signedHigh := int64(high) - int64(a)>>63&int64(b) - int64(b)>>63&int64(a)
				overflows |= -T(column.ToByte(int64(low) != int64(results[row]) || signedHigh != int64(low)>>63))
			case division:
				if b == 0 {
					return errDivisionByZero
				}
				results[row] = a / b
				overflows |= -T(column.ToByte(a == minimum && b == -1))
			}
		}
		if overflows < 0 {
			return errDecimalOverflow
		}
		return nil
	})
}

func (o arithmeticOperator) computeWide(left, right column.Int128) (result column.Int128, err error) {
	var ok bool
	switch o {
	case addition:
		result = left.Add(right)
		ok = left.IsNegative() != right.IsNegative() || result.IsNegative() == left.IsNegative()
	case subtraction:
		result = left.Sub(right)
		ok = left.IsNegative() == right.IsNegative() || result.IsNegative() == left.IsNegative()
	case multiplication:
		result, ok = left.MulChecked(right)
	case division:
		if right.IsZero() {
			return result, errDivisionByZero
		}
		result, _ = left.QuoRem(right)
		ok = true
	}
	if !ok {
		err = errDecimalOverflow
	}
	return result, err
}
