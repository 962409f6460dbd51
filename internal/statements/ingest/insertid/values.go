package insertid

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// valueHasher hashes the values of an insert so that DROP COLUMN and MODIFY COLUMN do not change the result. The values of a name count
// as those of the oldest column with that name, dropped or not, in the oldest of its types that can hold them all.
type valueHasher struct {
	deduplication *schema.Deduplication
	// allowsRounding lets values count as those of a dropped column that holds them only approximately, such as a Float32.
	// Without a token that could equate two inserts. With one, the digest tells them apart, and in a stream the offsets.
	allowsRounding bool
	sortsMaps      bool

	supplied  *ColumnSetHasher
	unordered *unorderedHasher // If not nil, it replaces supplied.
	// namesakes lists, for the name of each dropped column in the input, the columns that hold its values so far.
	namesakes map[string][]schema.Column
	// excludedIDs are the columns in supplied that may not count.
	excludedIDs []schema.ColumnID
	// convertedIDs are the namesakes with another type than the present column. roundedIDs hold some value only approximately.
	convertedIDs, roundedIDs []schema.ColumnID
}

// addColumn adds one field of the current batch. current is its column, or nil if that was dropped.
func (h *valueHasher) addColumn(current *schema.Column, field column.Field, vector column.Vector, missing []uint8) {
	if h.sortsMaps && current != nil {
		vector = SortMapEntries(vector, field.Type)
	}
	namesakes, isKnown := h.namesakes[field.Name]
	if !isKnown {
		namesakes = h.listNamesakes(field.Name, current)
	}
	if namesakes == nil {
		h.supplied.addColumn(current.ID, current.Type, vector, missing)
		return
	}
	if slices.Contains(missing, 1) {
		vector = vector.Gather(ListZeroRows(missing))
	}
	h.namesakes[field.Name] = slices.DeleteFunc(namesakes, func(target schema.Column) bool {
		converted, err := cast.Exact(vector, field.Type, target.Type)
		if err != nil {
			return true
		}
		if current != nil && !slices.Contains(h.roundedIDs, target.ID) && !isReversible(vector, converted, field.Type, target.Type) {
			if !h.allowsRounding {
				return true
			}
			h.roundedIDs = append(h.roundedIDs, target.ID)
		}
		if h.sortsMaps && current == nil { // As before the drop, when the conversion preceded the hash.
			converted = SortMapEntries(converted, target.Type)
		}
		h.supplied.addValues(target.ID, target.Type, converted, missing)
		return false
	})
}

// listNamesakes returns nil unless a column with the name was dropped, or had another type.
func (h *valueHasher) listNamesakes(name string, current *schema.Column) (namesakes []schema.Column) {
	for _, dropped := range h.deduplication.DroppedColumns {
		if dropped.Name == name {
			namesakes = append(namesakes, dropped)
		}
	}
	if namesakes == nil && (current == nil || current.EarlierTypes == nil) {
		return nil
	}
	if current != nil {
		for _, hashed := range current.ListHashedTypes() {
			if !slices.ContainsFunc(namesakes, func(c schema.Column) bool { return c.Type.Equal(hashed.Type) }) {
				namesakes = append(namesakes, hashed)
			}
		}
	}
	slices.SortFunc(namesakes, func(a, b schema.Column) int { return int(a.ID) - int(b.ID) })
	for _, namesake := range namesakes {
		h.excludedIDs = append(h.excludedIDs, namesake.ID)
		if current != nil && !namesake.Type.Equal(current.Type) {
			h.convertedIDs = append(h.convertedIDs, namesake.ID)
		}
	}
	if h.namesakes == nil {
		h.namesakes = map[string][]schema.Column{}
	}
	return namesakes
}

// isReversible reports whether converted, of type to, converts back to the values of original, of type from.
func isReversible(original, converted column.Vector, from, to *column.Type) bool {
	restored, err := cast.Exact(converted, to, from)
	return err == nil && (restored == original || column.HaveEqualBytes(original, restored))
}

func (h *valueHasher) isCounted(id schema.ColumnID) bool { return h.isCountedWithout(id, nil) }

// isCountedWithout reports whether the column counts if the namesakes with ignoredIDs cannot.
func (h *valueHasher) isCountedWithout(id schema.ColumnID, ignoredIDs []schema.ColumnID) bool {
	if !slices.Contains(h.excludedIDs, id) {
		return true
	}
	for _, namesakes := range h.namesakes {
		index := slices.IndexFunc(namesakes, func(c schema.Column) bool { return !slices.Contains(ignoredIDs, c.ID) })
		if index >= 0 && namesakes[index].ID == id {
			return true
		}
	}
	return false
}

// sum returns the hash of the columns with an ID below endID, or of all if that is 0. An unordered hash covers all.
func (h *valueHasher) sum(endID schema.ColumnID) schema.ContentHash {
	if h.unordered != nil {
		return h.unordered.sum()
	}
	return h.supplied.sumColumns(func(id schema.ColumnID) bool { return (endID == 0 || id < endID) && h.isCounted(id) })
}

// listAddedColumns returns the columns from ADD COLUMN that count, the newest first.
func (h *valueHasher) listAddedColumns() []schema.ColumnID {
	return slices.DeleteFunc(ListAddedColumns(h.deduplication, h.supplied), func(id schema.ColumnID) bool { return !h.isCounted(id) })
}

// ListAddedColumns returns the columns from ADD COLUMN that have values in source, the newest first.
func ListAddedColumns(deduplication *schema.Deduplication, source *ColumnSetHasher) (ids []schema.ColumnID) {
	for _, id := range slices.Backward(source.ListColumnIDs()) {
		if firstID := deduplication.FirstAddedColumnID; firstID != 0 && id >= firstID {
			ids = append(ids, id)
		}
	}
	return ids
}

// mayEquateValues reports whether a record without digests can have the same sum for other values. A dropped type can have rounded
// those of this insert, or, if it was dropped before digests existed, those of the record.
func (h *valueHasher) mayEquateValues() bool {
	return slices.ContainsFunc(h.deduplication.DroppedColumns, func(dropped schema.Column) bool {
		mayBeRounded := slices.Contains(h.roundedIDs, dropped.ID) || dropped.FunctionVersion == 0 && slices.Contains(h.convertedIDs, dropped.ID)
		return mayBeRounded && h.isCounted(dropped.ID)
	})
}
