package ingest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
)

// valueHasher hashes the values of an insert so that DROP COLUMN does not change the result. The values of a name count
// as those of the oldest column with that name, dropped or not, whose type can hold them all.
type valueHasher struct {
	deduplication *schema.Deduplication
	// allowsRounding lets values count as those of a dropped column that holds them only approximately, such as a Float32.
	// Without a token that could equate two inserts. With one, the digest tells them apart.
	allowsRounding bool
	sortsMaps      bool

	supplied  *contentHasher
	unordered *unorderedHasher // If not nil, it replaces supplied.
	volatile  *contentHasher   // Of the defaults that count. Nil while there is none.
	derived   *contentHasher   // Of the omitted values of layout.ListDerivedColumns. Nil while there is none.
	// hasVaryingDefault says that volatile can differ between two inserts with the same input.
	hasVaryingDefault bool
	// namesakes lists, for the name of each dropped column in the input, the columns that hold its values so far.
	namesakes map[string][]schema.Column
	// excludedIDs are the columns in supplied that may not count.
	excludedIDs []schema.ColumnID
	// roundedIDs are the namesakes that hold some value only approximately.
	roundedIDs []schema.ColumnID
}

// addColumn adds one field of the current batch. current is its column, or nil if that was dropped.
func (h *valueHasher) addColumn(current *schema.Column, field column.Field, vector column.Vector, missing []uint8) {
	if h.sortsMaps && current != nil {
		vector = sortMapEntries(vector, field.Type)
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
		vector = vector.Gather(listZeroRows(missing))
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
			converted = sortMapEntries(converted, target.Type)
		}
		h.supplied.addValues(target.ID, target.Type, converted, missing)
		return false
	})
}

// listNamesakes returns nil unless a column with the name was dropped.
func (h *valueHasher) listNamesakes(name string, current *schema.Column) (namesakes []schema.Column) {
	for _, dropped := range h.deduplication.DroppedColumns {
		if dropped.Name == name {
			namesakes = append(namesakes, dropped)
		}
	}
	if namesakes == nil {
		return nil
	}
	if current != nil && !slices.ContainsFunc(namesakes, func(c schema.Column) bool { return c.Type.Equal(current.Type) }) {
		namesakes = append(namesakes, *current)
	}
	slices.SortFunc(namesakes, func(a, b schema.Column) int { return int(a.ID) - int(b.ID) })
	for _, namesake := range namesakes {
		h.excludedIDs = append(h.excludedIDs, namesake.ID)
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

// addDefaults adds the values that a default such as now() gave to the current batch to hasher, or to a new one if that is nil,
// and returns it. missing is 1 for those rows, or nil if they are all rows.
func (h *valueHasher) addDefaults(hasher *contentHasher, target *schema.Column, vector column.Vector, missing []uint8) *contentHasher {
	if hasher == nil {
		hasher = contentHashers.Get().(*contentHasher)
	}
	hasher.rowCount = h.supplied.rowCount
	hasher.addColumn(target.ID, target.Type, vector, column.MapSlice(missing, func(flag uint8) uint8 { return 1 - flag }))
	hasher.rowCount = 0 // The sum covers it, and must not depend on the batches.
	return hasher
}

// summarizeDerivedDefaults covers the columns with an ID below endID, or all if that is 0. It returns nil if there is none.
func (h *valueHasher) summarizeDerivedDefaults(endID schema.ColumnID) []byte {
	isIncluded := func(id schema.ColumnID) bool { return endID == 0 || id < endID }
	if h.derived == nil || !isIncluded(h.derived.columns[0].id) {
		return nil
	}
	return h.derived.summarizeColumns(isIncluded, appendStreamDigest)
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

// sumWithDefaults is sum that also covers the volatile defaults.
func (h *valueHasher) sumWithDefaults(endID schema.ColumnID) schema.ContentHash {
	return h.addDefaultsHash(h.sum(endID))
}

func (h *valueHasher) addDefaultsHash(hash schema.ContentHash) schema.ContentHash {
	if h.volatile == nil {
		return hash
	}
	return combineHashes(hash, h.volatile.sum())
}

// listAddedColumns returns the columns from ADD COLUMN that have values in source, the newest first.
func (h *valueHasher) listAddedColumns(source *contentHasher) (ids []schema.ColumnID) {
	firstID := h.deduplication.FirstAddedColumnID
	for _, hasher := range slices.Backward(source.columns) {
		if firstID != 0 && hasher.id >= firstID && hasher.rangeEnd > 0 && (source != h.supplied || h.isCounted(hasher.id)) {
			ids = append(ids, hasher.id)
		}
	}
	return ids
}

func (h *valueHasher) release() {
	for _, hasher := range []*contentHasher{h.supplied, h.volatile, h.derived} {
		if hasher != nil {
			hasher.release()
		}
	}
}
