package cast

import (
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
	case from.Kind.IsString() && to.Kind.IsTemporal() && !IsDate(to),
		from.Kind.IsFloat() && to.Kind == column.KindDateTime64 && mode&Lossless != 0,
		from.Kind == column.KindDate && to.Kind == column.KindDateTime && GetZone(to).GetOffset(0) > 0:
		return schema.FunctionVersion3
	}
	return version
}
