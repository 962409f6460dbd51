package manifest

import (
	"cmp"
	"slices"
)

// maxExpiredRowsLength bounds each list of an ExpiredRows, so that it fits in one entry of the catalog or of a group.
const maxExpiredRowsLength = 1000

// ExpiredRows names rows that the TTL had dropped in a group at table version Version. The catalog keeps it when the TTL
// changes, because a history that has missed those drops can no longer derive them from the definition.
type ExpiredRows struct {
	Version uint64     `cbor:"1,keyasint" json:"version"`
	Epochs  []Position `cbor:"2,keyasint" json:"epochs"` // A suffix of Manifest.Epochs. It identifies the branch of Ranges.
	Ranges  []Range    `cbor:"3,keyasint" json:"ranges"`
	// Previous is the group's preceding record in the catalog, or nil. It can describe a branch that a forced restore has abandoned.
	Previous *ExpiredRows `cbor:"-" json:"-"`
}

// GetExpiredRows returns the newest tombstones of the TTL, or nil if there is none.
func (m *Manifest) GetExpiredRows() *ExpiredRows {
	var ranges []Range
	for _, partition := range m.ListPartitions() {
		for _, tombstone := range partition.Tombstones {
			if tombstone.IsExpired {
				ranges = append(ranges, Range{Partition: partition.ID, Min: tombstone.Min, Max: tombstone.Max})
			}
		}
	}
	if ranges == nil {
		return nil
	}
	slices.SortStableFunc(ranges, func(a, b Range) int { return cmp.Compare(b.Max, a.Max) })
	// A history from part files can mix branches before RebuiltIn.
	epochs := slices.DeleteFunc(slices.Clone(m.Epochs), func(start Position) bool { return start.Epoch < m.RebuiltIn })
	return &ExpiredRows{Version: m.Version, Epochs: epochs[max(len(epochs)-maxExpiredRowsLength, 0):], Ranges: ranges[:min(len(ranges), maxExpiredRowsLength)]}
}

// Contains reports whether e, which can be nil, or a preceding record has all of rows. epoch is that of the entry at rows.Max.
func (e *ExpiredRows) Contains(rows Range, epoch Epoch) bool {
	containsRows := func(r Range) bool { return r.Partition == rows.Partition && r.Min <= rows.Min && rows.Max <= r.Max }
	return e != nil && (e.hasPosition(epoch, rows.Max) && slices.ContainsFunc(e.Ranges, containsRows) || e.Previous.Contains(rows, epoch))
}

// hasPosition reports whether the entry at index, and so every earlier one, is on the branch of e.
func (e *ExpiredRows) hasPosition(epoch Epoch, index uint64) bool {
	return epoch != 0 && (&Manifest{Epochs: e.Epochs}).GetEpoch(index) == epoch
}

// listMissedDrops returns the parts that have only rows of expired. It is empty once the history has reached expired.Version:
// a repeat or a load of a backup can then have relied on those rows.
func (m *Manifest) listMissedDrops(expired *ExpiredRows) (drops []Range) {
	if expired == nil || m.Version >= expired.Version || m.NeedsInspection() {
		return nil
	}
	for _, r := range expired.Ranges {
		partition := cmp.Or(m.Partitions[r.Partition], &Partition{})
		start, end := partition.FindParts(r.Min, r.Max)
		parts := slices.DeleteFunc(slices.Clone(partition.Parts[start:end]), func(part Part) bool {
			return part.Min < r.Min || part.Max > r.Max || !expired.hasPosition(m.GetEpoch(part.Max), part.Max)
		})
		if len(parts) > 0 {
			drops = append(drops, Range{Partition: r.Partition, Min: parts[0].Min, Max: parts[len(parts)-1].Max})
		}
	}
	return drops
}

// FindMaxIndex returns an upper bound of the block numbers that had expired in partition at e, which can be nil, or at a preceding record.
func (e *ExpiredRows) FindMaxIndex(partition string) (maxIndex uint64) {
	for ; e != nil; e = e.Previous {
		for offset, r := range e.Ranges {
			if r.Partition == partition || offset == maxExpiredRowsLength-1 { // The omitted ranges are older than the last one.
				maxIndex = max(maxIndex, r.Max)
			}
		}
	}
	return maxIndex
}

// ExcludeRows returns a copy of e, which can be nil, and of its preceding records, without the block numbers up to maxIndexes[partition].
func (e *ExpiredRows) ExcludeRows(maxIndexes map[string]uint64) *ExpiredRows {
	if e == nil {
		return nil
	}
	remaining := &ExpiredRows{Version: e.Version, Epochs: e.Epochs, Previous: e.Previous.ExcludeRows(maxIndexes)}
	for _, r := range e.Ranges {
		if r.Min = max(r.Min, maxIndexes[r.Partition]+1); r.Min <= r.Max {
			remaining.Ranges = append(remaining.Ranges, r)
		}
	}
	return remaining
}
