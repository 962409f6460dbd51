package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// HasDroppedRetry reports whether DDL has dropped the rows in partition of an attempt of block that was logged after source.
// indexed holds the records for the IDs of block. A load of a backup is no attempt.
func HasDroppedRetry(state *manifest.Manifest, block manifest.Block, partition string, source manifest.Position, indexed []manifest.BlockWrite) bool {
	return slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool {
		isAttempt := !write.IsReplayed && !write.IsReloaded && (write.Generation == block.Generation || block.Keys.HasOriginOf(write.Keys))
		hasSameRows := matchesWrite(block, write) && !block.HasMovedFrom(write.BlockIdentity) && slices.Contains(write.Partitions, partition)
		return isAttempt && hasSameRows && write.Position.Compare(source) > 0 && isDroppedByDDL(state, write, partition)
	})
}

// MayRecordDroppedRetry reports whether a salvage under table can need one of writes for HasDroppedRetry.
func MayRecordDroppedRetry(state *manifest.Manifest, table *manifest.Table, writes []manifest.BlockWrite) bool {
	return slices.ContainsFunc(writes, func(write manifest.BlockWrite) bool {
		return slices.ContainsFunc(write.Partitions, func(id string) bool { return isDroppedByDDL(state, write, id) && table.IsDetachedAtLastDrop(id) })
	})
}

func isDroppedByDDL(state *manifest.Manifest, write manifest.BlockWrite, partition string) bool {
	tombstone, isRemoved := state.FindTombstone(partition, write.Position.Index)
	return isRemoved && !tombstone.Voided && !tombstone.IsExpired && state.HasRemovedRows(write)
}
