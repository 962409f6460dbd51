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
