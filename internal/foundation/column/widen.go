package column

import (
	"cmp"
	"math"
	"slices"
)

// maximumWidenedTimeScale is the last scale of DateTime64 that holds the year 2299.
const maximumWidenedTimeScale = 8

var integerBitCounts = map[Kind]int{
	KindUInt8: 8, KindUInt16: 16, KindUInt32: 32, KindUInt64: 64, KindInt8: 8, KindInt16: 16, KindInt32: 32, KindInt64: 64,
}

// CanWiden reports whether the type to holds every value of the type from, with the same meaning.
func CanWiden(from, to *Type) bool {
	bitCount := integerBitCounts[from.Kind]
	switch {
	case from.Nullable && !to.Nullable:
		return false
	case from.Base().Equal(to.Base()):
		return true
	case from.State != nil || to.State != nil:
		return false
	case from.Kind >= KindArray:
		hasSameKey := from.Kind != KindMap || to.Kind == KindMap && HasSameValues(from.Elements[0], to.Elements[0])
		return from.Kind == to.Kind && hasSameKey && slices.Equal(from.FieldNames, to.FieldNames) && slices.EqualFunc(from.Elements, to.Elements, CanWiden)
	case from.Kind.IsEnum():
		isAbsent := func(member EnumValue) bool { return !slices.Contains(to.EnumValues, member) }
		return to.Kind == KindString || to.Kind.IsEnum() && from.Kind <= to.Kind && !slices.ContainsFunc(from.EnumValues, isAbsent)
	case bitCount != 0 && to.Kind == KindDecimal:
		magnitudeBitCount := bitCount - int(ToByte(from.Kind.IsSigned()))
		return to.Precision-to.Scale >= int(math.Ceil(float64(magnitudeBitCount)*math.Log10(2)))
	case bitCount != 0 && to.Kind.IsFloat():
		return bitCount <= 16 || bitCount == 32 && to.Kind == KindFloat64
	case bitCount != 0:
		return integerBitCounts[to.Kind] > bitCount && (to.Kind.IsSigned() || from.Kind.IsUnsigned())
	case from.Kind == KindDecimal:
		return to.Kind == KindDecimal && to.Scale >= from.Scale && to.Precision-to.Scale >= from.Precision-from.Scale
	case to.Kind == KindDateTime64 && cmp.Or(from.TimeZone, "UTC") == cmp.Or(to.TimeZone, "UTC"):
		return from.Kind == KindDateTime || from.Kind == KindDateTime64 && from.Scale <= to.Scale && to.Scale <= maximumWidenedTimeScale
	}
	return from.Kind == KindFloat32 && to.Kind == KindFloat64 || from.Kind == KindDate && to.Kind == KindDate32
}

// HasSameValues reports whether to differs from the type from only in further enum members and in LowCardinality. Widen then changes no vector.
func HasSameValues(from, to *Type) bool {
	switch {
	case from.Kind != to.Kind || from.Nullable != to.Nullable:
		return false
	case from.Kind >= KindArray:
		return slices.Equal(from.FieldNames, to.FieldNames) && slices.EqualFunc(from.Elements, to.Elements, HasSameValues)
	}
	return from.Base().Equal(to.Base()) || from.Kind.IsEnum() && CanWiden(from, to)
}

// HasSameValuesAndDefault is HasSameValues, unless a new enum member replaces the default of the type.
func HasSameValuesAndDefault(from, to *Type) bool {
	before, after := NewVector(from), NewVector(to)
	AppendDefaults(before, from, 1)
	AppendDefaults(after, to, 1)
	return HasSameValues(from, to) && HaveEqualBytes(before, after)
}

// Widen converts vector between types for which CanWiden holds. The result can alias vector. isExact is false if a Decimal outside
// the precision of its type does not fit.
func Widen(vector Vector, from, to *Type) (result Vector, isExact bool) {
	switch v := vector.(type) {
	case *Nullable:
		values, isExact := Widen(v.Values, from.Base(), to.Base())
		return &Nullable{Nulls: v.Nulls, Values: values}, isExact
	case *Array:
		elements, isExact := Widen(v.Elements, from.ElementType(), to.ElementType())
		return &Array{Offsets: v.Offsets, Elements: elements}, isExact
	case *Tuple:
		fields := slices.Clone(v.Fields)
		for index := range fields {
			if fields[index], isExact = Widen(fields[index], from.Elements[index], to.Elements[index]); !isExact {
				return nil, false
			}
		}
		result, isExact = &Tuple{Fields: fields}, true
	default:
		result, isExact = widenScalars(vector, from.Base(), to.Base())
	}
	if to.Nullable {
		result = &Nullable{Nulls: make([]uint8, vector.Len()), Values: result}
	}
	return result, isExact
}

func widenScalars(vector Vector, from, to *Type) (Vector, bool) {
	switch {
	case HasSameValues(from, to):
		return vector, true
	case to.Kind == KindString:
		return nameEnumValues(convertNumbers[int16](vector), from.EnumValues), true
	case to.Kind == KindDecimal || to.Kind == KindDateTime64:
		return scaleNumbers(vector, PowerOfTen128(to.Scale-from.Scale), NewVector(to))
	}
	switch NewVector(to).(type) {
	case *Fixed[uint16]:
		return NewFixed(convertNumbers[uint16](vector)...), true
	case *Fixed[uint32]:
		return NewFixed(convertNumbers[uint32](vector)...), true
	case *Fixed[uint64]:
		return NewFixed(convertNumbers[uint64](vector)...), true
	case *Fixed[int16]:
		return NewFixed(convertNumbers[int16](vector)...), true
	case *Fixed[int32]:
		return NewFixed(convertNumbers[int32](vector)...), true
	case *Fixed[int64]:
		return NewFixed(convertNumbers[int64](vector)...), true
	case *Fixed[float32]:
		return NewFixed(convertNumbers[float32](vector)...), true
	}
	return NewFixed(convertNumbers[float64](vector)...), true
}

// nameEnumValues gives a value without a member, which is that of a NULL, the first name.
func nameEnumValues(values []int16, members []EnumValue) Vector {
	names := NewStrings(MapSlice(members, func(member EnumValue) string { return member.Name })...)
	return &Dictionary{Values: names, Codes: MapSlice(values, func(value int16) uint32 {
		index, isMember := slices.BinarySearchFunc(members, value, func(member EnumValue, value int16) int { return cmp.Compare(member.Value, value) })
		return uint32(index) * uint32(ToByte(isMember))
	})}
}

// scaleNumbers fills result, which is empty, with the products of the integers of vector and factor.
func scaleNumbers(vector Vector, factor Int128, result Vector) (_ Vector, isExact bool) {
	var values []Int128
	switch v := vector.(type) {
	case *Fixed[Int128]:
		values = slices.Clone(v.Values)
	case *Fixed[uint64]:
		values = MapSlice(v.Values, func(value uint64) Int128 { return Int128{Low: value} })
	default:
		values = MapSlice(convertNumbers[int64](vector), NewInt128)
	}
	for row, value := range values {
		if values[row], isExact = value.MulChecked(factor); !isExact {
			return nil, false
		}
	}
	switch result.(type) {
	case *Fixed[int32]:
		return narrowNumbers[int32](values)
	case *Fixed[int64]:
		return narrowNumbers[int64](values)
	}
	return NewFixed(values...), true
}

func narrowNumbers[T int32 | int64](values []Int128) (_ Vector, isExact bool) {
	result := make([]T, len(values))
	for row, value := range values {
		if result[row] = T(value.Low); NewInt128(int64(result[row])) != value {
			return nil, false
		}
	}
	return NewFixed(result...), true
}

// convertNumbers takes a vector of a type that has a wider one.
func convertNumbers[To Number](vector Vector) []To {
	switch v := vector.(type) {
	case *Fixed[uint8]:
		return convertValues[To](v.Values)
	case *Fixed[uint16]:
		return convertValues[To](v.Values)
	case *Fixed[uint32]:
		return convertValues[To](v.Values)
	case *Fixed[int8]:
		return convertValues[To](v.Values)
	case *Fixed[int16]:
		return convertValues[To](v.Values)
	case *Fixed[int32]:
		return convertValues[To](v.Values)
	case *Fixed[int64]:
		return convertValues[To](v.Values)
	}
	return convertValues[To](GetValues[float32](vector))
}

func convertValues[To, From Number](values []From) []To {
	result := make([]To, len(values))
	for row, value := range values {
		result[row] = To(value)
	}
	return result
}
