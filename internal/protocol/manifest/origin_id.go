package manifest

import (
	"encoding/binary"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// MakeOriginBlockID returns the block ID that the attempts with one insert_fallback_token and equal values share. It is in the index.
func MakeOriginBlockID(originID uint64) schema.BlockID {
	return schema.BlockID(binary.LittleEndian.AppendUint64([]byte("originID"), originID))
}

func (b BlockIdentity) hasOriginBlockID() bool {
	return b.HasAlias && b.Keys.RequestID != schema.BlockID{} && b.Keys.OriginID != 0
}
