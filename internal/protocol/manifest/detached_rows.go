package manifest

import (
	"cmp"
	"slices"
)

// maxDetachedRowsLength bounds each list of a DetachedRows, so that it fits in one entry of the catalog.
const maxDetachedRowsLength = 4000

// DetachedRows names rows that were detached in a group at table version Version. The catalog keeps it in place of the
// operations that format version 1 has discarded.
type DetachedRows struct {
	Version uint64     `cbor:"1,keyasint" json:"version"`
	Epochs  []Position `cbor:"2,keyasint" json:"epochs"` // A run of Manifest.Epochs. It identifies the branch of Ranges.
	Ranges  []Range    `cbor:"3,keyasint" json:"ranges"`
}

// contains reports whether d, which can be nil, has all of rows. epoch is that of the entry at rows.Max.
func (d *DetachedRows) contains(rows Range, epoch Epoch) bool {
	containsRows := func(r Range) bool { return r.Partition == rows.Partition && r.Min <= rows.Min && rows.Max <= r.Max }
	return d != nil && epoch != 0 && (&Manifest{Epochs: d.Epochs}).GetEpoch(rows.Max) == epoch && slices.ContainsFunc(d.Ranges, containsRows)
}

// GetDetachedRows returns the oldest runs of detached parts, without any rows of a tombstone.
func (m *Manifest) GetDetachedRows() *DetachedRows {
	var ranges []Range
	for _, partition := range m.ListPartitions() {
		for index, part := range partition.Parts[:len(partition.Parts)-len(partition.GetAttachedParts())] {
			separatesParts := func(t Tombstone) bool { return t.Max > partition.Parts[index-1].Max && t.Min < part.Min }
			if index == 0 || slices.ContainsFunc(partition.Tombstones, separatesParts) {
				ranges = append(ranges, Range{Partition: partition.ID, Min: part.Min})
			}
			ranges[len(ranges)-1].Max = part.Max
		}
	}
	rows := &DetachedRows{Version: m.Version}
	if ranges == nil {
		return rows
	}
	slices.SortStableFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Max, b.Max) })
	rows.Ranges = ranges[:min(len(ranges), maxDetachedRowsLength)]
	maxIndex := rows.Ranges[len(rows.Ranges)-1].Max
	// A history from part files can mix branches before RebuiltIn.
	epochs := slices.DeleteFunc(slices.Clone(m.Epochs), func(start Position) bool { return start.Epoch < m.RebuiltIn || start.Index > maxIndex })
	rows.Epochs = epochs[max(len(epochs)-maxDetachedRowsLength, 0):]
	return rows
}

// GetPartVisibility is GetVisibility for the rows of a part, which t.DetachedRows can name. epoch is that of the entry at rows.Max.
func (t *Table) GetPartVisibility(rows Range, epoch Epoch, insertVersion uint64) Visibility {
	if !t.DetachedRows.contains(rows, epoch) {
		return t.GetVisibility(rows.Partition, insertVersion)
	}
	for _, operation := range t.ListOperationsAfter(t.DetachedRows.Version) {
		if operation.Kind == AttachPartition && operation.AffectsRows(rows.Partition) {
			return t.GetVisibility(rows.Partition, operation.Version)
		}
	}
	return Detached
}
