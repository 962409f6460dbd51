package manifest

import "slices"

// A drop spares detached rows, and so can remove a retry while the first attempt survives in a file that awaits salvage.
// Every other drop of the retry also drops that file.

// IsDetachedAtLastDrop reports whether partition was dropped, and was detached when that last happened.
func (t *Table) IsDetachedAtLastDrop(partition string) bool {
	hasDrop := false
	for _, operation := range slices.Backward(t.Operations) {
		switch {
		case !operation.AffectsRows(partition):
		case operation.Kind == DropPartition:
			hasDrop = true
		case hasDrop:
			return operation.Kind == DetachPartition
		}
	}
	return false
}

// HasDroppedRetry reports whether DDL has dropped the rows in partition of an attempt of block that was logged after source.
// indexed holds the records for the IDs of block. A load of a backup is no attempt.
func (m *Manifest) HasDroppedRetry(block Block, partition string, source Position, indexed []BlockWrite) bool {
	return slices.ContainsFunc(indexed, func(write BlockWrite) bool {
		isAttempt := !write.IsUncounted && !write.IsReloaded && (write.Generation == block.Generation || block.isOriginOf(write))
		hasSameRows := block.matchesWrite(write) && !block.hasMovedFrom(write.BlockIdentity) && slices.Contains(write.Partitions, partition)
		return isAttempt && hasSameRows && write.Position.Compare(source) > 0 && m.isDroppedByDDL(write, partition)
	})
}

// MayRecordDroppedRetry reports whether a salvage under table can need one of writes for HasDroppedRetry.
func (m *Manifest) MayRecordDroppedRetry(table *Table, writes []BlockWrite) bool {
	return slices.ContainsFunc(writes, func(write BlockWrite) bool {
		return slices.ContainsFunc(write.Partitions, func(id string) bool { return m.isDroppedByDDL(write, id) && table.IsDetachedAtLastDrop(id) })
	})
}

func (m *Manifest) isDroppedByDDL(write BlockWrite, partition string) bool {
	tombstone, isRemoved := m.findTombstone(partition, write.Position.Index)
	return isRemoved && !tombstone.Voided && !tombstone.IsExpired && m.hasRemovedRows(write)
}
