package manifest

import "slices"

// HasIndexedHistory reports whether deduplication in this history has known every insert up to position.
func (m *Manifest) HasIndexedHistory(position Position) bool {
	return position.Epoch >= m.RebuiltIn && m.Contains(position)
}

// ListAmbiguousRows takes a block without an origin ID from a backup's file, which has the block numbers frozen and ends in epoch.
// It returns the rows that a load takes for those of block, although they can belong to a distinct equal insert. Only their attempt IDs
// can still identify them. indexed holds the records for the IDs of block.
func (m *Manifest) ListAmbiguousRows(block Block, frozen Range, epoch Epoch, indexed []BlockWrite) (rows []Range) {
	isInHistory := m.HasIndexedHistory(Position{Epoch: epoch, Index: frozen.Max})
	tombstone, isRemoved := m.findTombstone(frozen.Partition, frozen.Max)
	block.OriginRule, block.IsReloaded = RefuseOtherOrigin, isInHistory && isRemoved && !tombstone.Voided
	partitionCount, hasPartition := 0, map[string]bool{}
	for _, write := range m.listLiveWrites(indexed) {
		if write.Generation != block.Generation {
			continue
		}
		// A generation is freed only with the last of its rows, so rows that are as old as the file have held it ever since.
		isSameInsert := write.Position.Index <= frozen.Max || slices.ContainsFunc(indexed, func(original BlockWrite) bool {
			isFrozen := slices.Contains(original.Partitions, frozen.Partition) && frozen.Min <= original.Position.Index && original.Position.Index <= frozen.Max
			return isFrozen && original.Generation == block.Generation && write.getWindow() != Window{} && write.getWindow().includes(original.Clock, write.Clock)
		})
		if isInHistory && isSameInsert || m.isOtherInsert(block, write, indexed) {
			return nil
		}
		partitionCount = int(write.PartitionCount)
		for _, id := range write.Partitions {
			rows, hasPartition[id] = append(rows, write.getRange(id)), true
		}
	}
	if len(hasPartition) < partitionCount && !hasPartition[frozen.Partition] {
		return nil // A load does not skip a partition that an incomplete insert lacks.
	}
	return rows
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
