package manifest

import "slices"

// HasIndexedHistory reports whether deduplication in this history has known every insert up to position.
func (m *Manifest) HasIndexedHistory(position Position) bool {
	return position.Epoch >= m.RebuiltIn && m.Contains(position)
}

// HasDropBetween reports whether DDL had dropped the rows that partition received at the lower of two versions by the higher one.
func (t *Table) HasDropBetween(partition string, firstVersion, secondVersion uint64) bool {
	visibility, dropVersion := t.applyOperationsToRow(partition, min(firstVersion, secondVersion))
	return visibility == Dropped && dropVersion <= max(firstVersion, secondVersion)
}

// FindVersion returns the Version of the earliest record up to e, which can be nil, that has block rows.Max, or 0.
// epoch is that of the entry at rows.Max. An overlap is not sufficient, because a merged part can span other rows that have expired.
func (e *ExpiredRows) FindVersion(rows Range, epoch Epoch) (version uint64) {
	hasLastBlock := func(r Range) bool { return r.Overlaps(rows.Partition, rows.Max, rows.Max) }
	for ; e != nil; e = e.Previous {
		if e.hasPosition(epoch, rows.Max) && slices.ContainsFunc(e.Ranges, hasLastBlock) {
			version = e.Version
		}
	}
	return version
}
