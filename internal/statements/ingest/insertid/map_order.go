package insertid

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// Drivers send a map in its iteration order, which can differ in each attempt, so its entries are hashed in the order of their keys.

// HasMap reports whether t has a Map at any depth.
func HasMap(t *column.Type) bool {
	return t.Kind == column.KindMap || slices.ContainsFunc(t.Elements, HasMap)
}

func hasMapColumn(columns []schema.Column) bool {
	return slices.ContainsFunc(columns, func(c schema.Column) bool { return HasMap(c.Type) })
}

// SortMapEntries returns vector, of type t, with each map sorted by the serialized keys. Entries with equal keys keep their
// order, because a lookup returns the first. Stored hashes depend on this order.
func SortMapEntries(vector column.Vector, t *column.Type) column.Vector {
	if !HasMap(t) {
		return vector
	}
	switch v := vector.(type) {
	case *column.Nullable:
		return &column.Nullable{Nulls: v.Nulls, Values: SortMapEntries(v.Values, t)}
	case *column.Tuple:
		sorted := &column.Tuple{Fields: make([]column.Vector, len(v.Fields))}
		for index, field := range v.Fields {
			sorted.Fields[index] = SortMapEntries(field, t.Elements[index])
		}
		return sorted
	}
	array := vector.(*column.Array)
	sorted := &column.Array{
		Offsets:  column.MapSlice(array.Offsets, func(offset uint32) uint32 { return offset - array.Offsets[0] }),
		Elements: SortMapEntries(array.UsedElements(), t.ElementType()),
	}
	if t.Kind == column.KindMap {
		sorted.Elements = sorted.Elements.Gather(orderMapEntries(sorted))
	}
	return sorted
}

// orderMapEntries returns the indexes of the entries of maps, sorted within each row.
func orderMapEntries(maps *column.Array) []uint32 {
	type entry struct {
		index uint32
		key   []byte
	}
	keys, order := maps.Elements.(*column.Tuple).Fields[0], make([]uint32, 0, maps.Elements.Len())
	var entries []entry
	var keyBytes []byte
	for row := range maps.Len() {
		entries, keyBytes = entries[:0], keyBytes[:0]
		for index := maps.Offsets[row]; index < maps.Offsets[row+1]; index++ {
			start := len(keyBytes)
			keyBytes = column.AppendSerialized(keyBytes, keys, int(index))
			entries = append(entries, entry{index, keyBytes[start:]})
		}
		slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
		for _, sorted := range entries {
			order = append(order, sorted.index)
		}
	}
	return order
}
