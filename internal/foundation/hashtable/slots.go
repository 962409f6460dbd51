package hashtable

import (
	"math/bits"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/simd"
)

const (
	initialSlotCount = 256
	// A table with fewer than sparseSlotCount slots fits the cache, where a collision costs more than
	// memory does, so it is at most a quarter full. A larger one is at most half full.
	sparseSlotCount = 1 << 16
	// level1SlotCount is the largest table that stays in a level 1 cache.
	level1SlotCount = 1 << 12
	// From uncachedSlotCount slots on, the keys of a table are unlikely to be in a level 2 cache.
	uncachedSlotCount = 1 << 16
	// probeBatchRows is the number of rows whose slots are loaded before the first of them is probed.
	probeBatchRows = 128
	tagMask        = 0xffffffff_00000000
)

// slotArray is an open-addressing index with linear probing. A slot is 0 if it is empty. Otherwise it
// holds the high 32 bits of a hash (the tag) above the ID plus 1. The high bits of the hash select the
// first slot to probe, so growth reads no keys and writes almost sequentially.
type slotArray struct {
	slots []uint64
	shift uint
	count int
}

// reserve makes room for extraCount more keys.
func (s *slotArray) reserve(extraCount int) {
	slotCount := max(len(s.slots), initialSlotCount)
	for required := s.count + extraCount; 2*required > slotCount || 4*required > slotCount && slotCount < sparseSlotCount; {
		slotCount *= 2
	}
	if slotCount == len(s.slots) {
		return
	}
	slots, shift := Grow[uint64](nil, slotCount), uint(64-bits.TrailingZeros(uint(slotCount)))
	clear(slots) // A fresh page that is read before it is written faults twice.
	mask := uint64(slotCount - 1)
	for _, slot := range s.slots {
		if slot == 0 {
			continue
		}
		position := slot >> shift
		for slots[position] != 0 {
			position = (position + 1) & mask
		}
		slots[position] = slot
	}
	s.slots, s.shift = slots, shift
}

// prefetchSlots prefetches the first slot of each hash. Those cache misses overlap, which they cannot do between the
// unpredictable branches of probing.
func (s *slotArray) prefetchSlots(hashes []uint64) {
	if len(s.slots) <= level1SlotCount {
		return
	}
	positions, shift := make([]uint32, probeBatchRows)[:len(hashes)], s.shift&63
	for index, hash := range hashes {
		positions[index] = uint32(hash >> shift)
	}
	simd.PrefetchRows(s.slots, positions, 1)
}

// predictIDs returns the IDs that probing for hashes will probably find, so that their keys can be prefetched.
func (s *slotArray) predictIDs(buffer *[probeBatchRows]uint32, hashes []uint64) []uint32 {
	slots, shift, mask, count := s.slots, s.shift&63, uint64(len(s.slots)-1), 0
	for _, hash := range hashes {
		// With an equal tag, the high half is 0 and the low half is the ID. An empty slot is greater than any of those.
		tag := hash & tagMask
		id := min((slots[hash>>shift]^tag)-1, (slots[(hash>>shift+1)&mask]^tag)-1)
		buffer[count%probeBatchRows] = uint32(id)
		count += int(column.ToByte(id < NotFound))
	}
	return buffer[:count]
}

func (s *slotArray) reset() {
	clear(s.slots)
	s.count = 0
}
