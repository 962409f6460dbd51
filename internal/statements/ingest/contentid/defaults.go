package contentid

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// defaultsHasher hashes the omitted values that tell two inserts with the same input apart.
type defaultsHasher struct {
	volatile *insertid.ColumnSetHasher // Of layout.ListVolatileColumns. Nil while there is none.
	derived  *insertid.ColumnSetHasher // Of layout.ListDerivedColumns. Nil while there is none.
	// hasVaryingDefault says that volatile can differ between two inserts with the same input.
	hasVaryingDefault bool
	// hasUserDefault says that a row takes a default that calls currentUser().
	hasUserDefault bool
}

func (h *defaultsHasher) recordUser(tableLayout *layout.Layout, supplied insertid.SuppliedColumns) {
	h.hasUserDefault = h.hasUserDefault || slices.ContainsFunc(tableLayout.ListUserColumns(), supplied.HasOmittedValue)
}

// addBatch adds the rows from firstRow of the insert. tableLayout has completed block, which has columns.
func (h *defaultsHasher) addBatch(columns []schema.Column, tableLayout *layout.Layout, isListed func(index int) bool,
	supplied insertid.SuppliedColumns, block *column.Block, firstRow uint64,
) {
	addColumn := func(hasher *insertid.ColumnSetHasher, index int) *insertid.ColumnSetHasher {
		if hasher == nil {
			hasher = insertid.NewColumnSetHasher()
		}
		hasher.AddOmittedValues(&columns[index], block.Vectors[index], supplied.GetMissing(index), firstRow)
		return hasher
	}
	for _, index := range tableLayout.ListVolatileColumns() {
		if isListed(index) && supplied.HasOmittedValue(index) {
			h.volatile = addColumn(h.volatile, index)
			h.hasVaryingDefault = h.hasVaryingDefault || !tableLayout.IsConstantWithoutSession(index)
		}
	}
	for _, index := range tableLayout.ListDerivedColumns(isListed) {
		if supplied.HasOmittedValue(index) {
			h.derived = addColumn(h.derived, index)
		}
	}
}

// coverVolatile returns hash combined with that of the volatile defaults, if any.
func (h *defaultsHasher) coverVolatile(hash schema.ContentHash) schema.ContentHash {
	if h.volatile == nil {
		return hash
	}
	return insertid.CombineHashes(hash, h.volatile.Sum())
}

// summarizeDerived covers the columns with an ID below endID, or all if that is 0. It returns nil if there is none.
func (h *defaultsHasher) summarizeDerived(endID schema.ColumnID) []byte {
	isIncluded := func(id schema.ColumnID) bool { return endID == 0 || id < endID }
	if h.derived == nil || !slices.ContainsFunc(h.derived.ListColumnIDs(), isIncluded) {
		return nil
	}
	return h.derived.SummarizeDigests(isIncluded)
}

func (h *defaultsHasher) release() {
	for _, hasher := range []*insertid.ColumnSetHasher{h.volatile, h.derived} {
		if hasher != nil {
			hasher.Release()
		}
	}
}
