package cast

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// GetCorrectionVersion returns the last function version that has changed a result of the conversion, or 0 if none after
// version 2 has. It selects the expressions that are reported as outdated, and no value.
func GetCorrectionVersion(from, to *column.Type, mode Mode) (version int) {
	for index := range min(len(from.Elements), len(to.Elements)) {
		version = max(version, GetCorrectionVersion(from.Elements[index], to.Elements[index], mode))
	}
	switch {
	case from.Kind.IsString() && to.Kind.IsTemporal() && !IsDate(to) && mode&BasicTimes == 0,
		to.Kind == column.KindString && CanExceedCalendar(from):
		return schema.FunctionVersion4
	case from.Kind.IsString() && to.Kind.IsTemporal() && !IsDate(to),
		from.Kind.IsFloat() && to.Kind == column.KindDateTime64 && mode&Lossless != 0,
		from.Kind == column.KindDate && to.Kind == column.KindDateTime && GetZone(to).GetOffset(0) > 0:
		return max(version, schema.FunctionVersion3)
	}
	return version
}

// CanExceedCalendar reports whether t, or a type inside it, can hold a date outside the years 0 to 9999.
func CanExceedCalendar(t *column.Type) bool {
	return t.Kind == column.KindDate32 || t.Kind == column.KindDateTime64 && t.Scale < 9 || slices.ContainsFunc(t.Elements, CanExceedCalendar)
}

// CanRoundToFloat reports whether ExactFloats can refuse a value of from, or one inside it.
func CanRoundToFloat(from, to *column.Type) bool {
	for index := range min(len(from.Elements), len(to.Elements)) {
		if CanRoundToFloat(from.Elements[index], to.Elements[index]) {
			return true
		}
	}
	return to.Kind.IsFloat() && (from.Kind.IsInteger() || from.Kind == column.KindFloat64 && to.Kind == column.KindFloat32)
}
