package cast

import (
	"math"
	"strconv"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

func isScaled(t *column.Type) bool {
	return t.Kind == column.KindDecimal || t.Kind == column.KindDateTime64
}

// planDecimal plans a conversion between numbers of which at least one has a scale.
func planDecimal(from, to *column.Type, mode Mode) (plan, bool) {
	switch {
	case to.Kind.IsFloat():
		return planDecimalToFloat(from, to), true
	case to.Kind == column.KindBool:
		toFloat := planDecimalToFloat(from, column.Float64)
		return chain(toFloat, planNumber(column.Float64, to, mode)), true
	case from.Kind.IsFloat() && to.Kind == column.KindDateTime64 && mode&inserted != 0:
		parse := textvalue.NewParser(to, textvalue.Options{TimeSyntax: textvalue.InputSyntax})
		return chain(planStorage(from, column.Float64), planFloatText(GetBitCount(from)), planRows(to, true, func(result, source column.Vector, row int) bool {
			text := getText(column.String, source, row)
			return !textvalue.IsAmbiguousUnixTime(text) && parse(result, text) == nil
		})), true
	case from.Kind.IsFloat() && to.Kind == column.KindDateTime64 && mode&Lossless != 0 && mode&FloatSeconds != 0:
		seconds := column.DecimalOf(38, to.Scale)
		parse, _ := planParse(column.String, seconds, 0)
		narrow, ok := planDecimal(seconds, to, mode)
		return chain(planStorage(from, column.Float64), planFloatText(GetBitCount(from)), parse, narrow), ok
	case from.Kind.IsFloat() && mode&Lossless != 0:
		// The shortest decimal text of a float is what its author meant: 0.29, not 0.28999999999999998.
		parse, ok := planParse(column.String, to, mode)
		return chain(planStorage(from, column.Float64), planFloatText(GetBitCount(from)), parse), ok
	case from.Kind.IsFloat():
		return planFloatToDecimal(from, to), true
	case !isScaled(from) && !from.Kind.IsInteger() && from.Kind != column.KindDateTime,
		!isScaled(to) && !to.Kind.IsInteger():
		return plan{}, false
	}
	limits, _ := GetLimits(to)
	if to.Kind == column.KindDecimal && mode&Lossless != 0 {
		maximum := column.PowerOfTen128(to.Precision).Sub(column.NewInt128(1))
		limits = &Limits{maximum.Negate(), maximum}
	}
	return planRescale(from, to, limits, mode), true
}

func planDecimalToFloat(from, to *column.Type) plan {
	toFloat := planStorage(from, column.Float64)
	if GetStorageType(from) == Wide {
		toFloat = planMap(column.Int128.Float64)
	}
	divisor := column.PowerOfTen128(from.Scale).Float64()
	divide := planMap(func(value float64) float64 { return value / divisor })
	return chain(toFloat, divide, planStorage(column.Float64, to)).monotonicIn(nil)
}

func planFloatToDecimal(from, to *column.Type) plan {
	limits, _ := GetLimits(to)
	multiplier := column.PowerOfTen128(to.Scale).Float64()
	return chain(planStorage(from, column.Float64), planChecked(func(value float64) (column.Int128, bool) {
		scaled := value * multiplier
		if from.Kind == column.KindFloat32 {
			scaled = float64(float32(value) * float32(multiplier))
		}
		integer, ok := truncateFloat(scaled)
		return integer, ok && limits.Contains(integer)
	}), planStorage(Wide, to))
}

func planFloatText(bitCount int) plan {
	return plan{newStep: func() step {
		buffer := column.NewStrings()
		return func(source column.Vector, _ []uint8) column.Vector {
			buffer.Truncate(0)
			for _, value := range column.GetValues[float64](source) {
				buffer.Data = strconv.AppendFloat(buffer.Data, value, 'f', -1, bitCount)
				buffer.FinishValue()
			}
			return buffer
		}
	}}
}

// planRescale converts integers from the scale of from to that of to, and marks the results outside limits.
func planRescale(from, to *column.Type, limits *Limits, mode Mode) plan {
	source, _ := GetLimits(from)
	if to.Scale < from.Scale {
		divisor := column.PowerOfTen128(from.Scale - to.Scale)
		return chain(planStorage(from, Wide), planChecked(func(value column.Int128) (column.Int128, bool) {
			quotient, remainder := value.QuoRem(divisor)
			return quotient, limits.Contains(quotient) && (mode&Lossless == 0 || remainder.IsZero())
		}), planStorage(Wide, to))
	}
	multiplier := column.PowerOfTen128(to.Scale - from.Scale)
	domain := &Limits{}
	domain.Minimum, _ = limits.Minimum.QuoRem(multiplier)
	domain.Maximum, _ = limits.Maximum.QuoRem(multiplier)
	var multiply plan
	switch {
	case to.Scale == from.Scale:
		multiply = planStorage(from, to)
	case GetStorageType(to) == Wide:
		multiply = chain(planStorage(from, Wide), planMap(multiplier.Mul))
	default:
		factor := int64(multiplier.Low)
		scale := planMap(func(value int64) int64 { return value * factor })
		multiply = chain(planStorage(from, column.Int64), scale, planStorage(column.Int64, to))
	}
	result := chain(planRangeCheck(from, domain), multiply)
	result.isMonotonic = domain.Covers(source)
	return result
}

// PowerOfTen returns 10^exponent for an exponent from 0 to 18.
func PowerOfTen(exponent int) int64 { return int64(column.PowerOfTen128(exponent).Low) }

// FloorDivide returns value / divisor rounded toward negative infinity. divisor is positive.
func FloorDivide(value, divisor int64) int64 {
	quotient := value / divisor
	return quotient + (value-quotient*divisor)>>63
}

// clampFloat returns the integer part of value within the range of int64, and 0 for NaN.
func clampFloat(value float64) int64 {
	if math.IsNaN(value) {
		return 0
	}
	return int64(max(min(value, 1<<63-1024), -1<<63))
}
