package function

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// omitsCorrection reports whether b compiles a stored expression from before the correction that version introduced. It then
// adds the function to OutdatedFunctions, so a binder calls it only for arguments whose result the correction can change.
func (b *Builder) omitsCorrection(version int) bool {
	if b.Version >= version {
		return false
	}
	if name := cmp.Or(b.name, "CAST"); !slices.Contains(b.OutdatedFunctions, name) {
		b.OutdatedFunctions = append(b.OutdatedFunctions, name)
	}
	return true
}

// getConversionMode returns mode with the flags of the version of b, for a conversion between the given types.
func (b *Builder) getConversionMode(from, to *column.Type, mode cast.Mode) cast.Mode {
	b.omitsCorrection(cast.GetCorrectionVersion(from, to, mode))
	return mode | b.getVersionMode()
}

func (b *Builder) getVersionMode() cast.Mode {
	switch b.Version {
	case schema.FunctionVersion1:
		return cast.Version1Text
	case schema.FunctionVersion2:
		return 0
	case schema.FunctionVersion3:
		return cast.FloatSeconds | cast.Version3
	}
	return cast.FloatSeconds | cast.Version3 | cast.Version4
}
