package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// A drop frees the generations of a block ID, so a later equal insert can take that of rows in a backup. A load renumbers
// those rows. Their generation then has renumberedBit and 31 bits of their origin ID. Rows without one take
// 16 bits of their attempt ID, and the low bits of the original generation.
const (
	renumberedBit          = 1 << 31
	originalGenerationMask = 1<<15 - 1
)

// RenumberGeneration depends only on an insert record, so every load of the record finds the rows of the others.
func RenumberGeneration(generation uint32, attemptID uint64) uint32 {
	return renumberedBit | uint32(attemptID)&^originalGenerationMask | generation&originalGenerationMask
}

func isRenumbered(generation uint32) bool { return generation&renumberedBit != 0 }

// hasRenumberedCopy reports whether one of writes can hold the rows of a reloaded block under another generation.
func hasRenumberedCopy(block manifest.Block, writes []manifest.BlockWrite) bool {
	return block.IsReloaded && !isRenumbered(block.Generation) && slices.ContainsFunc(writes, func(write manifest.BlockWrite) bool {
		return isRenumbered(write.Generation) && hasOriginalGenerationOf(write.BlockIdentity, block.BlockIdentity)
	})
}

// mayHaveOtherAttempt reports whether one of writes can hold the rows of a renumbered block without an origin ID. The attempts
// of such an insert share only their original generation, which a distinct equal insert can have too.
func mayHaveOtherAttempt(block manifest.Block, writes []manifest.BlockWrite) bool {
	return isRenumbered(block.Generation) && block.SourcePartition != "" && slices.ContainsFunc(writes, func(write manifest.BlockWrite) bool {
		return hasOriginalGenerationOf(write.BlockIdentity, block.BlockIdentity) &&
			(slices.Contains(write.Partitions, block.SourcePartition) || block.HasMovedFrom(write.BlockIdentity))
	})
}

// hasOriginalGenerationOf reports whether neither has an origin ID, and both can have had one generation before any renumbering.
func hasOriginalGenerationOf(block, other manifest.BlockIdentity) bool {
	return block.Keys.OriginID == 0 && other.Keys.OriginID == 0 && (block.Generation^other.Generation)&originalGenerationMask == 0
}
