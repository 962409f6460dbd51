package cast

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// FindSupertype returns the smallest type that can hold the values of all types, by ClickHouse's rules.
func FindSupertype(types ...*column.Type) (*column.Type, error) {
	if result := findSupertype(types); result != nil {
		return result, nil
	}
	names := make([]string, len(types))
	for index, t := range types {
		names[index] = t.String()
	}
	return nil, errcode.New(errcode.NoCommonType, "the types %s have no common type", strings.Join(names, ", "))
}

func findSupertype(types []*column.Type) *column.Type {
	var bases []*column.Type
	isNullable, isLowCardinality := false, len(types) > 0
	for _, t := range types {
		isNullable = isNullable || t.Nullable
		isLowCardinality = isLowCardinality && (t.LowCardinality || t.Kind == column.KindNothing && !t.Nullable)
		if t.Kind != column.KindNothing {
			bases = append(bases, t.Base())
		}
	}
	if len(bases) == 0 {
		return column.Nothing.WithNullable(isNullable)
	}
	result := findBaseSupertype(bases)
	if result == nil || isNullable && result.Kind >= column.KindArray {
		return nil
	}
	return result.WithNullable(isNullable).WithLowCardinality(isLowCardinality)
}

func findBaseSupertype(types []*column.Type) *column.Type {
	all := func(accept func(column.Kind) bool) bool {
		return !slices.ContainsFunc(types, func(t *column.Type) bool { return !accept(t.Kind) })
	}
	switch first := types[0]; {
	case !slices.ContainsFunc(types, func(t *column.Type) bool { return !t.Equal(first) }):
		return first
	case first.State != nil && !slices.ContainsFunc(types, func(t *column.Type) bool { return t.State == nil || !t.State.HasEncodingOf(first.State) }):
		return findStateSupertype(types)
	case first.Kind >= column.KindArray:
		return findNestedSupertype(types)
	case all(func(k column.Kind) bool { return k.IsString() || k.IsEnum() }) && !all(column.Kind.IsEnum):
		return column.String
	case all(column.Kind.IsTemporal):
		return findTemporalSupertype(types)
	case all(func(k column.Kind) bool { return k == column.KindBool || k == column.KindUInt8 }):
		return first
	case all(func(k column.Kind) bool { return k.IsInteger() || k.IsFloat() || k.IsEnum() || k == column.KindIPv4 }):
		return findNumberSupertype(types)
	case all(func(k column.Kind) bool { return k.IsInteger() || k == column.KindDecimal }):
		return findDecimalSupertype(types)
	}
	return nil
}

// findStateSupertype is for states of one encoding. If those are quantiles with different levels, the result is a quantiles function
// without any: -Merge accepts it, and finalizeAggregation refuses it, because ClickHouse would use the level of each row's own type.
func findStateSupertype(types []*column.Type) *column.Type {
	state := *types[0].State
	hasOtherLevels := slices.ContainsFunc(types, func(t *column.Type) bool {
		return !slices.Equal(t.State.Parameters, state.Parameters) || strings.HasPrefix(t.State.Function, "quantiles") != strings.HasPrefix(state.Function, "quantiles")
	})
	for _, prefix := range []string{"quantiles", "quantile", "median"} {
		if method, isQuantile := strings.CutPrefix(state.Function, prefix); isQuantile && hasOtherLevels {
			state.Function, state.Parameters = "quantiles"+method, nil
			return column.StateOf(state)
		}
	}
	return types[0]
}

func findNestedSupertype(types []*column.Type) *column.Type {
	first := types[0]
	result := &column.Type{Kind: first.Kind, FieldNames: first.FieldNames}
	for index := range first.Elements {
		var elements []*column.Type
		for _, t := range types {
			if t.Kind != first.Kind || len(t.Elements) != len(first.Elements) {
				return nil
			}
			if !slices.Equal(t.FieldNames, first.FieldNames) {
				result.FieldNames = nil
			}
			elements = append(elements, t.Elements[index])
		}
		element := findSupertype(elements)
		if element == nil {
			return nil
		}
		result.Elements = append(result.Elements, element)
	}
	return result
}

// findTemporalSupertype returns the first of the types with the finest resolution.
func findTemporalSupertype(types []*column.Type) *column.Type {
	result, hasDate32 := types[0], false
	for _, t := range types {
		hasDate32 = hasDate32 || t.Kind == column.KindDate32
		if t.Kind > result.Kind || t.Scale > result.Scale {
			result = t
		}
	}
	if hasDate32 && result.Kind == column.KindDateTime {
		return &column.Type{Kind: column.KindDateTime64}
	}
	return result
}

func findNumberSupertype(types []*column.Type) *column.Type {
	signedBits, unsignedBits, mantissaBits := 0, 0, 0
	for _, t := range types {
		switch storage := GetStorageType(t); {
		case t.Kind == column.KindFloat32:
			mantissaBits = max(mantissaBits, 24)
		case t.Kind == column.KindFloat64:
			mantissaBits = 53
		case storage.Kind.IsSigned():
			signedBits = max(signedBits, GetBitCount(t))
		default:
			unsignedBits = max(unsignedBits, GetBitCount(t))
		}
	}
	bitCount := max(signedBits, unsignedBits+int(column.ToByte(signedBits > 0)))
	switch {
	case mantissaBits > 0 && max(bitCount, mantissaBits) <= 24:
		return column.Float32
	case mantissaBits > 0 && bitCount <= 53:
		return column.Float64
	case mantissaBits > 0 || bitCount > 64:
		return nil
	}
	return GetIntegerType(signedBits > 0, bitCount)
}

func findDecimalSupertype(types []*column.Type) *column.Type {
	precision, scale, integerDigits := 0, 0, 0
	for _, t := range types {
		if t.Kind == column.KindDecimal {
			precision, scale = max(precision, t.Precision), max(scale, t.Scale)
		} else {
			digits := map[int]int{8: 3, 16: 5, 32: 10, 64: 19}[GetBitCount(t)]
			integerDigits = max(integerDigits, digits+int(column.ToByte(t.Kind == column.KindUInt64)))
		}
	}
	required := scale + integerDigits
	if scale == 0 && (integerDigits == 10 || integerDigits == 19) {
		required-- // The storage of a decimal without a scale holds every signed integer of its width.
	}
	if required > 38 {
		return nil
	}
	return column.DecimalOf(GetStoragePrecision(column.DecimalOf(max(precision, required), scale)), scale)
}

// WidenBooleans returns t with UInt8 for each Bool that is a UInt8 in source.
func WidenBooleans(t, source *column.Type) *column.Type {
	widened := *t
	if t.Kind == column.KindBool && source.Kind == column.KindUInt8 {
		widened.Kind = column.KindUInt8
	}
	widened.Elements = slices.Clone(t.Elements)
	for index := range min(len(t.Elements), len(source.Elements)) {
		widened.Elements[index] = WidenBooleans(t.Elements[index], source.Elements[index])
	}
	return &widened
}
