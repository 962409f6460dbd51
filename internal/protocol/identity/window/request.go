package window

import (
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MakeRequestID returns the block ID of the attempts with one insert_fallback_token and one input. The result is stored.
func MakeRequestID(tokenID, inputID schema.BlockID) schema.BlockID {
	return xxh3.Hash128(slices.Concat(tokenID[:], inputID[:])).Bytes()
}

// MakeOriginID returns the origin of the attempts with one insert_fallback_token and equal supplied values. It reads only the half of
// valueHash that the record of a token has. The result is stored.
func MakeOriginID(tokenID schema.BlockID, valueHash schema.ContentHash) uint64 {
	valueHash = valueHash.JoinInputHash(schema.ContentHash{})
	return max(xxh3.Hash(slices.Concat(tokenID[:], valueHash[:])), 1)
}

// hasUnconfirmedAttempt reports whether one of writes has the MakeOriginID of block, but neither its input nor its defaults and skipped fields.
func hasUnconfirmedAttempt(block manifest.Block, writes []manifest.BlockWrite) bool {
	return slices.ContainsFunc(writes, func(write manifest.BlockWrite) bool {
		return block.Keys.HasOriginOf(write.Keys) && !write.HasContentOf(block.BlockIdentity)
	})
}

// selectTokenWrites returns the records of the inserts that block.TokenID selects. An attempt without a hash of its input
// has the request ID as its alias.
func selectTokenWrites(block manifest.Block, indexed, pending []manifest.BlockWrite) (selectedIndexed, selectedPending []manifest.BlockWrite) {
	if block.TokenID == (schema.BlockID{}) {
		return indexed, pending
	}
	hasToken := map[uint64]bool{} // By origin.
	for _, write := range slices.Concat(indexed, pending) {
		aliasID := schema.BlockID(write.ContentHash)
		if write.ID == block.ID && (write.Keys.RequestID == MakeRequestID(block.TokenID, aliasID) || aliasID == MakeRequestID(block.TokenID, block.ID)) {
			hasToken[write.Keys.OriginID] = true
		}
	}
	lacksToken := func(write manifest.BlockWrite) bool { return !hasToken[write.Keys.OriginID] }
	return slices.DeleteFunc(slices.Clone(indexed), lacksToken), slices.DeleteFunc(slices.Clone(pending), lacksToken)
}
