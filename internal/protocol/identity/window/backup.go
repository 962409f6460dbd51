package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ListAmbiguousRows takes a block without an origin ID from a backup's file, which has the block numbers frozen and ends in epoch.
// It returns the rows that a load takes for those of block, although they can belong to a distinct equal insert. Only their attempt IDs
// can still identify them. indexed holds the records for the IDs of block.
func ListAmbiguousRows(state *manifest.Manifest, block manifest.Block, frozen manifest.Range, epoch manifest.Epoch, indexed []manifest.BlockWrite) (rows []manifest.Range) {
	isInHistory := state.HasIndexedHistory(manifest.Position{Epoch: epoch, Index: frozen.Max})
	tombstone, isRemoved := state.FindTombstone(frozen.Partition, frozen.Max)
	block.OriginRule, block.IsReloaded = manifest.RefuseOtherOrigin, isInHistory && isRemoved && !tombstone.Voided
	partitionCount, hasPartition := 0, map[string]bool{}
	for _, write := range state.ListLiveWrites(indexed) {
		if write.Generation != block.Generation {
			continue
		}
		// A generation is freed only with the last of its rows, so rows that are as old as the file have held it ever since.
		isSameInsert := write.Position.Index <= frozen.Max || slices.ContainsFunc(indexed, func(original manifest.BlockWrite) bool {
			isFrozen := slices.Contains(original.Partitions, frozen.Partition) && frozen.Min <= original.Position.Index && original.Position.Index <= frozen.Max
			return isFrozen && original.Generation == block.Generation && write.GetWindow() != manifest.Window{} && write.GetWindow().Includes(original.Clock, write.Clock)
		})
		if isInHistory && isSameInsert || isOtherInsert(state, block, write, indexed) {
			return nil
		}
		partitionCount = int(write.PartitionCount)
		for _, id := range write.Partitions {
			rows, hasPartition[id] = append(rows, write.GetRange(id)), true
		}
	}
	if len(hasPartition) < partitionCount && !hasPartition[frozen.Partition] {
		return nil // A load does not skip a partition that an incomplete insert lacks.
	}
	return rows
}
