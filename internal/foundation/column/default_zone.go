package column

import "slices"

func (t *Type) lacksZone() bool {
	return t.TimeZone == "" && (t.Kind == KindDateTime || t.Kind == KindDateTime64)
}

// UsesDefaultZone reports whether t or one of its elements is a time whose type names no zone.
func (t *Type) UsesDefaultZone() bool {
	return t.lacksZone() || slices.ContainsFunc(t.Elements, (*Type).UsesDefaultZone)
}

// WithDefaultZone returns a type with the name of t, whose times without a zone are parsed, converted and formatted in zoneName.
func (t *Type) WithDefaultZone(zoneName string) *Type {
	if zoneName == "" || !t.UsesDefaultZone() {
		return t
	}
	return t.mapLevels(func(level *Type) {
		if level.lacksZone() {
			level.TimeZone, level.IsZoneImplicit = zoneName, true
		}
	})
}

// DiffersOnlyInZone reports whether t and other are equal but for a time zone. A time without one is in UTC.
func (t *Type) DiffersOnlyInZone(other *Type) bool {
	removeZone := func(level *Type) { level.TimeZone = "" }
	return !t.WithDefaultZone("UTC").Equal(other.WithDefaultZone("UTC")) && t.mapLevels(removeZone).Equal(other.mapLevels(removeZone))
}

// CastKeepsZoneOf reports whether a CAST from source to t only keeps the zone of source, which t lacks.
func (t *Type) CastKeepsZoneOf(source *Type) bool {
	return t.lacksZone() && t.DiffersOnlyInZone(source)
}
