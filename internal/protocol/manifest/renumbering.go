package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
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

func (b BlockIdentity) isRenumbered() bool { return b.Generation&renumberedBit != 0 }

// HasContentID reports whether the insert has no token, so that a distinct one can have its block ID.
func (b Block) HasContentID() bool {
	return b.Keys.OriginID != 0 || b.HasAlias || b.ID == schema.MakeContentID(b.ContentHash)
}

// hasRenumberedCopy reports whether one of writes can hold the rows of a reloaded block under another generation.
func hasRenumberedCopy(block Block, writes []BlockWrite) bool {
	return block.IsReloaded && !block.isRenumbered() && slices.ContainsFunc(writes, func(write BlockWrite) bool {
		return write.isRenumbered() && write.hasOriginalGenerationOf(block.BlockIdentity)
	})
}

// mayHaveOtherAttempt reports whether one of writes can hold the rows of a renumbered block without an origin ID. The attempts
// of such an insert share only their original generation, which a distinct equal insert can have too.
func mayHaveOtherAttempt(block Block, writes []BlockWrite) bool {
	return block.isRenumbered() && block.SourcePartition != "" && slices.ContainsFunc(writes, func(write BlockWrite) bool {
		return write.hasOriginalGenerationOf(block.BlockIdentity) &&
			(slices.Contains(write.Partitions, block.SourcePartition) || block.hasMovedFrom(write.BlockIdentity))
	})
}

// hasOriginalGenerationOf reports whether neither has an origin ID, and both can have had one generation before any renumbering.
func (b BlockIdentity) hasOriginalGenerationOf(other BlockIdentity) bool {
	return b.Keys.OriginID == 0 && other.Keys.OriginID == 0 && (b.Generation^other.Generation)&originalGenerationMask == 0
}
