package cast

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// planNumber plans a conversion between types that are stored as numbers without a scale.
func planNumber(from, to *column.Type, mode Mode) plan {
	target, _ := GetLimits(to)
	switch isLossless := mode&Lossless != 0; {
	case to.Kind == column.KindBool && !isLossless:
		return chain(planStorage(from, column.Float64), planMap(func(value float64) uint8 { return column.ToByte(value != 0) }))
	case to.Kind == column.KindBool:
		return chain(planNumber(from, column.UInt8, mode), planRangeCheck(column.UInt8, NewLimits(0, 1)))
	case to.Kind == column.KindFloat32 && from.Kind == column.KindFloat64 && isLossless:
		return planChecked(func(value float64) (float32, bool) {
			return float32(value), math.IsInf(value, 0) || !math.IsInf(float64(float32(value)), 0)
		})
	case to.Kind.IsFloat():
		return planStorage(from, to).monotonicIn(nil)
	case from.Kind.IsFloat() && isLossless:
		return chain(planStorage(from, column.Float64), planChecked(func(value float64) (column.Int128, bool) {
			integer, ok := truncateFloat(value)
			return integer, ok && value == math.Trunc(value) && target.Contains(integer)
		}), planStorage(Wide, to))
	case from.Kind.IsFloat():
		return chain(planStorage(from, column.Float64), planWrappingFloat(to), planStorage(column.Int64, to))
	case isLossless:
		return chain(planRangeCheck(from, target), planStorage(from, to))
	}
	if source, _ := GetLimits(from); target.Covers(source) {
		target = nil
	}
	return planStorage(from, to).monotonicIn(target)
}

// planExactFloat converts integers, and marks those that the float type to would round.
func planExactFloat(from, to *column.Type) plan {
	return chain(planStorage(from, Wide), planChecked(func(value column.Int128) (float64, bool) {
		result := value.Float64()
		if to.Kind == column.KindFloat32 {
			result = float64(float32(result))
		}
		restored, ok := truncateFloat(result)
		return result, ok && restored == value
	}), planStorage(column.Float64, to))
}

// planWrappingFloat converts Float64 to an Int64 whose low bits are those that ClickHouse computes on x86-64.
// A value outside the range of the conversion instruction becomes the minimum of that range.
func planWrappingFloat(to *column.Type) plan {
	limit := float64(1 << 63)
	if GetBitCount(to) < 32 || GetStorageType(to) == column.Int32 {
		limit = 1 << 31
	}
	return planChecked(func(value float64) (int64, bool) {
		switch {
		case value >= -limit && value < limit:
			return int64(value), true
		case to.Kind == column.KindUInt64 && value > 0 && value < 1<<64:
			return int64(uint64(value)), true
		}
		return int64(-limit), value-value == 0
	})
}

// truncateFloat returns the integer part of value, and whether it fits.
func truncateFloat(value float64) (column.Int128, bool) {
	magnitude := math.Abs(value)
	if !(magnitude < 1<<127) {
		return column.Int128{}, false
	}
	high := uint64(magnitude / (1 << 64))
	result := column.Int128{Low: uint64(magnitude - float64(high)*(1<<64)), High: high}
	if value < 0 {
		result = result.Negate()
	}
	return result, true
}

// planMap applies convert to each value.
func planMap[S, T column.Scalar](convert func(S) T) plan {
	return plan{newStep: func() step {
		buffer := &column.Fixed[T]{}
		return func(source column.Vector, _ []uint8) column.Vector {
			results := buffer.Resize(source.Len())
			for row, value := range column.GetValues[S](source) {
				results[row] = convert(value)
			}
			return buffer
		}
	}}
}

// planChecked applies convert to each value, and marks the rows for which it returns false.
func planChecked[S, T column.Scalar](convert func(S) (T, bool)) plan {
	return plan{canFail: true, newStep: func() step {
		buffer := &column.Fixed[T]{}
		return func(source column.Vector, failed []uint8) column.Vector {
			results := buffer.Resize(source.Len())
			for row, value := range column.GetValues[S](source) {
				var ok bool
				if results[row], ok = convert(value); !ok {
					failed[row] = 1
				}
			}
			return buffer
		}
	}}
}

// planRangeCheck marks the integers of type t that are outside limits.
func planRangeCheck(t *column.Type, limits *Limits) plan {
	if source, _ := GetLimits(t); limits.Covers(source) {
		return identity
	}
	return plan{canFail: true, newStep: func() step {
		return func(source column.Vector, failed []uint8) column.Vector {
			for row := range failed {
				failed[row] |= column.ToByte(!limits.Contains(GetInteger(source, row)))
			}
			return source
		}
	}}
}

// planStorage converts the stored numbers as Go does, without regard to their meaning.
func planStorage(from, to *column.Type) plan {
	switch target := GetStorageType(to); target.Kind {
	case GetStorageType(from).Kind:
		return identity
	case column.KindUInt8:
		return planStorageTo[uint8]()
	case column.KindUInt16:
		return planStorageTo[uint16]()
	case column.KindUInt32:
		return planStorageTo[uint32]()
	case column.KindUInt64:
		return planStorageTo[uint64]()
	case column.KindInt8:
		return planStorageTo[int8]()
	case column.KindInt16:
		return planStorageTo[int16]()
	case column.KindInt32:
		return planStorageTo[int32]()
	case column.KindInt64:
		return planStorageTo[int64]()
	case column.KindFloat32:
		return planStorageTo[float32]()
	case column.KindFloat64:
		return planStorageTo[float64]()
	}
	if from.Kind == column.KindUInt64 {
		return planMap(widen[uint64])
	}
	return chain(planStorage(from, column.Int64), planMap(column.NewInt128))
}

func planStorageTo[T column.Number]() plan {
	return plan{newStep: func() step {
		buffer := &column.Fixed[T]{}
		return func(source column.Vector, _ []uint8) column.Vector {
			CopyNumbers(buffer.Resize(source.Len()), source)
			return buffer
		}
	}}
}

// CopyNumbers converts the numbers of source into results, as Go does. Of an Int128 it uses the low half.
func CopyNumbers[T column.Number](results []T, source column.Vector) {
	switch v := source.(type) {
	case *column.Fixed[uint8]:
		copyNumbers(results, v.Values)
	case *column.Fixed[uint16]:
		copyNumbers(results, v.Values)
	case *column.Fixed[uint32]:
		copyNumbers(results, v.Values)
	case *column.Fixed[uint64]:
		copyNumbers(results, v.Values)
	case *column.Fixed[int8]:
		copyNumbers(results, v.Values)
	case *column.Fixed[int16]:
		copyNumbers(results, v.Values)
	case *column.Fixed[int32]:
		copyNumbers(results, v.Values)
	case *column.Fixed[int64]:
		copyNumbers(results, v.Values)
	case *column.Fixed[float32]:
		copyNumbers(results, v.Values)
	case *column.Fixed[float64]:
		copyNumbers(results, v.Values)
	case *column.Fixed[column.Int128]:
		for row, value := range v.Values {
			results[row] = T(value.Low)
		}
	}
}

//go:noinline
func copyNumbers[S, T column.Number](results []T, values []S) {
	results = results[:len(values)]
	for row, value := range values {
		results[row] = T(value)
	}
}

func planToEnum(from, to *column.Type) (plan, bool) {
	if !from.Kind.IsInteger() && !from.Kind.IsEnum() {
		return plan{}, false
	}
	if from.Kind.IsEnum() && column.CanWiden(from, to) {
		return chain(planNumber(from, column.Int64, 0), planStorage(column.Int64, to)), true
	}
	members := map[int64]int64{}
	for _, member := range to.EnumValues {
		members[int64(member.Value)] = int64(member.Value)
	}
	if from.Kind.IsEnum() {
		// Members correspond by name, so the numbering of a client need not be that of the table.
		clear(members)
		for _, member := range from.EnumValues {
			if index := slices.IndexFunc(to.EnumValues, func(m column.EnumValue) bool { return m.Name == member.Name }); index >= 0 {
				members[int64(member.Value)] = int64(to.EnumValues[index].Value)
			}
		}
	}
	return chain(planNumber(from, column.Int64, Lossless), planChecked(func(value int64) (int64, bool) {
		if member, ok := members[value]; ok {
			return member, true
		}
		return int64(to.EnumValues[0].Value), false
	}), planStorage(column.Int64, to)), true
}
