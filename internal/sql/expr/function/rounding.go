package function

import (
	"math"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// rounding is one way to round.
type rounding struct {
	roundFloat func(float64) float64
	// roundsAwayFromZero reports whether an inexact integer quotient moves away from zero. half compares the remainder
	// with half of the divisor.
	roundsAwayFromZero func(isNegative, isOdd bool, half int) bool
}

func listRoundingFunctions() []definition {
	define := func(name string, roundFloat func(float64) float64, roundsAwayFromZero func(isNegative, isOdd bool, half int) bool) definition {
		return definition{name, 1, 2, caseInsensitive, rounding{roundFloat, roundsAwayFromZero}.bind}
	}
	return []definition{
		define("round", math.RoundToEven, func(_, _ bool, half int) bool { return half >= 0 }),
		define("roundBankers", math.RoundToEven, func(_, isOdd bool, half int) bool { return half > 0 || half == 0 && isOdd }),
		define("floor", math.Floor, func(isNegative, _ bool, _ int) bool { return isNegative }),
		define("ceil ceiling", math.Ceil, func(isNegative, _ bool, _ int) bool { return !isNegative }),
		define("trunc truncate", math.Trunc, func(bool, bool, int) bool { return false }),
	}
}

func (r rounding) bind(b *Builder, arguments []*Node) *Node {
	value, t, digits := arguments[0], arguments[0].Type, 0
	if len(arguments) == 2 {
		digits = int(b.requireInteger(arguments[1], "the number of digits", math.MinInt16, math.MaxInt16))
	}
	switch droppedDigits := t.Scale - digits; {
	case t.Kind == column.KindFloat32:
		return b.apply(t, mapValues(newFloatRounder[float32](r, digits)), value)
	case t.Kind == column.KindFloat64:
		return b.apply(t, mapValues(newFloatRounder[float64](r, digits)), value)
	case !isNumber(t.Kind):
		return b.refuseTypes(arguments...)
	case droppedDigits <= 0:
		return value
	case droppedDigits > 38:
		return newDefault(t)
	default:
		return r.roundInteger(b, value, column.PowerOfTen128(droppedDigits))
	}
}

func newFloatRounder[T float32 | float64](r rounding, digits int) func(T) T {
	if digits < 0 {
		divisor := T(math.Pow10(min(-digits, 19)))
		return func(value T) T { return T(r.roundFloat(float64(value/divisor))) * divisor }
	}
	multiplier := T(math.Pow10(min(digits, 19)))
	return func(value T) T { return T(r.roundFloat(float64(value*multiplier))) / multiplier }
}

// roundInteger rounds the stored integers to a multiple of step. A result outside the type is an error.
func (r rounding) roundInteger(b *Builder, node *Node, step column.Int128) *Node {
	round := func(value column.Int128) column.Int128 {
		quotient, remainder := value.QuoRem(step)
		half := remainder.Abs().Compare(step.Sub(remainder.Abs()))
		switch result := value.Sub(remainder); {
		case remainder.IsZero() || !r.roundsAwayFromZero(value.IsNegative(), quotient.Low&1 != 0, half):
			return result
		case value.IsNegative():
			return result.Sub(step)
		default:
			return result.Add(step)
		}
	}
	storage := cast.GetStorageType(node.Type)
	rounded := b.apply(cast.Wide, mapValues(round), b.convert(b.retype(node, storage), cast.Wide))
	return b.retype(b.convert(rounded, storage), node.Type)
}
