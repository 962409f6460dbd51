package ingest

import (
	"bytes"
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

// legacyBatches follows the batches that data format 2 hashed. Its hash of the volatile defaults covered the index of the
// first row of the last batch that had one. It divided a large batch of the reader into chunks.
type legacyBatches struct {
	startRows []uint64 // Of the reader's batches after the first, ascending.
	// defaultRow is the last row with a volatile default, and hashedStartRow the first row of the batch in which this build has hashed it.
	defaultRow, hashedStartRow uint64
}

// RecordLegacyBatch is format.ReaderOptions.RecordLegacyBatch.
func (i *Insert) RecordLegacyBatch(startRow int) {
	if startRow > 0 && i.layout.ListVolatileColumns() != nil {
		i.legacyBatches.startRows = append(i.legacyBatches.startRows, uint64(startRow))
	}
}

// recordDefaults records a hashed batch with a volatile default. missing is 1 for its rows, or nil if they are all rows.
func (b *legacyBatches) recordDefaults(startRow uint64, rowCount int, missing []uint8) {
	lastRow := rowCount - 1
	if slices.Contains(missing, 1) {
		lastRow = bytes.LastIndexByte(missing, 1)
	}
	b.defaultRow, b.hashedStartRow = max(b.defaultRow, startRow+uint64(lastRow)), startRow
}

// listStartRows returns the candidates for the row index in the stored hash. The second applies if large defaults have made the chunks smaller.
func (b *legacyBatches) listStartRows(chunkRowCount int) []uint64 {
	batchOffset := b.defaultRow
	if index, _ := slices.BinarySearch(b.startRows, b.defaultRow+1); index > 0 {
		batchOffset -= b.startRows[index-1]
	}
	return slices.Compact([]uint64{b.defaultRow - batchOffset%uint64(chunkRowCount), b.hashedStartRow})
}

// IsLegacyDroppedField reports whether an earlier release has dropped the named one of ListDroppedFields. Its stored hashes depend on
// which values that release could parse.
func (i *Insert) IsLegacyDroppedField(name string) bool {
	for _, dropped := range slices.Backward(i.table.Deduplication.DroppedColumns) {
		if dropped.Name == name {
			return dropped.FunctionVersion == 0
		}
	}
	return false
}

func hasVolatileDefault(table *schema.Table) bool {
	tableLayout, err := layout.Get(table)
	return err == nil && tableLayout.ListVolatileColumns() != nil
}

// listLegacyLookups returns the lookups of an attempt from before the upgrade, which had unsorted maps, legacyBatches, and neither
// a scope nor skippedValues. contents is the result of listContentIdentities. The lookups have the digests of current, so that among the
// records with digests they match only its attempts.
func (i *Insert) listLegacyLookups(contents []identity, current identity, scope insertScope) (lookups []identity) {
	if i.service.getPassedFenceVersion(i.table) != 0 {
		return nil
	}
	values := *cmp.Or(i.unsortedValues, i.values)
	for _, startRow := range i.legacyBatches.listStartRows(i.getChunkRowCount(i.layout.GetMinimumRowBytes())) {
		if values.volatile != nil {
			values.volatile = &contentHasher{columns: values.volatile.columns, rowCount: startRow}
		}
		for _, legacy := range i.listContentIdentities(&values, nil) {
			hasSameID := func(other identity) bool { return other.blockID == legacy.blockID }
			if scope.isEmpty() && slices.ContainsFunc(contents, hasSameID) {
				continue
			}
			lookup := current
			lookup.blockID, lookup.routingID = legacy.blockID, legacy.routingID
			lookup.isLookup, lookup.precedesFence, lookup.isLegacy = true, true, true
			lookup.addID(current.blockID)
			lookups = append(lookups, lookup)
		}
	}
	return lookups
}
