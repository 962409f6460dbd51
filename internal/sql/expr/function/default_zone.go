package function

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// No node has the zone of a session in its type. A binder applies Builder.DefaultZone where it reads the zone of a type.

// localize returns t with the default zone, and counts the use of that.
func (b *Builder) localize(t *column.Type) *column.Type {
	localized := t.WithDefaultZone(b.DefaultZone)
	if localized != t {
		b.DefaultZoneUseCount++
	}
	return localized
}

func (b *Builder) getZone(t *column.Type) *textvalue.Zone { return cast.GetZone(b.localize(t)) }

// prepareConversion is cast.Prepare in the default zone.
func (b *Builder) prepareConversion(from, to *column.Type, mode cast.Mode) (cast.Conversion, error) {
	hasNoLocalTime := func(t *column.Type) bool {
		return hasTimeOfDay(t.Kind) || isNumber(t.Kind) || t.Kind == column.KindNothing
	}
	if !hasNoLocalTime(from) || !hasNoLocalTime(to) {
		from, to = b.localize(from), b.localize(to)
	}
	if b.DefaultZone != "" && mode&cast.Lossless == 0 {
		to = b.localizeDates(from, to)
	}
	return cast.Prepare(from, to, mode)
}

// localizeDates returns to with the default zone in each date that is converted from a number, because that can be a Unix time.
func (b *Builder) localizeDates(from, to *column.Type) *column.Type {
	localized := *to
	if cast.IsDate(to) && isNumber(from.Kind) && from.Kind != column.KindUInt16 {
		localized.TimeZone = b.DefaultZone
		b.DefaultZoneUseCount++
	}
	localized.Elements = slices.Clone(to.Elements)
	for index := range min(len(from.Elements), len(to.Elements)) {
		localized.Elements[index] = b.localizeDates(from.Elements[index], to.Elements[index])
	}
	return &localized
}
