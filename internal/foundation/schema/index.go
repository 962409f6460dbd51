package schema

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Index is a skip index, as declared. It never changes a result.
type Index struct {
	Name        string `json:"name"`
	Expression  string `json:"expression"`
	Type        string `json:"type"` // With its arguments.
	Granularity uint64 `json:"granularity"`
	// Filter is the bloom filter that new parts store for the index, if BitsPerValue is not 0.
	Filter       FilterKey `json:"filter,omitzero"`
	BitsPerValue int       `json:"bits_per_value,omitempty"`
}

// FindIndex returns the index in Indexes of the skip index with the given name, or -1.
func (t *Table) FindIndex(name string) int {
	return slices.IndexFunc(t.Indexes, func(index Index) bool { return index.Name == name })
}

// FilterComponent selects the values of a column that a bloom filter holds.
type FilterComponent uint8

// The components. Parts store these numbers.
const (
	FilterValues    FilterComponent = iota // The values of a column, or the elements of its arrays.
	FilterMapKeys                          // The keys of its maps.
	FilterMapValues                        // The values of its maps.
)

// MapComponents has the components of a map by the name of the function that returns them.
var MapComponents = map[string]FilterComponent{"mapKeys": FilterMapKeys, "mapValues": FilterMapValues}

// FilterKey identifies a bloom filter within a segment.
type FilterKey struct {
	ColumnID  ColumnID        `json:"column_id"`
	Component FilterComponent `json:"component,omitempty"`
}

// HasFilter reports whether new parts store a bloom filter of the column id.
func (t *Table) HasFilter(id ColumnID) bool {
	return slices.ContainsFunc(t.Indexes, func(index Index) bool { return index.BitsPerValue > 0 && index.Filter.ColumnID == id })
}

// GetValueType returns the type of the values that the component selects from a column of the type t. It returns nil if there are
// none, or if equal ones can have different bytes.
func (c FilterComponent) GetValueType(t *column.Type) *column.Type {
	switch {
	case (c != FilterValues) != (t.Kind == column.KindMap):
		return nil
	case c != FilterValues:
		t = t.Elements[c-FilterMapKeys]
	case t.Kind == column.KindArray:
		t = t.Elements[0]
	}
	if len(t.Elements) > 0 || t.Kind.IsFloat() || t.Kind == column.KindBool || !t.Kind.IsInteger() && !t.Kind.IsString() && !t.Kind.IsTemporal() &&
		t.Kind != column.KindUUID && t.Kind != column.KindIPv4 && t.Kind != column.KindIPv6 {
		return nil
	}
	return t.WithNullable(false)
}
