package hashtable

import "lodestone.example/lodestone.git/internal/foundation/column"

const (
	pairCacheBits = 10
	// A miss of the cache allocates its key, so a block may have one for every rowsPerPairMiss rows.
	rowsPerPairMiss = 128
	// A block whose first probedPairRows have fewer than minimumPairChanges is left to the path for runs.
	probedPairRows     = 512
	minimumPairChanges = 8
	// After a block with too many misses, skippedPairBlocks take the other paths at once.
	skippedPairBlocks = 32
)

// pairCache maps the few distinct values of two 32-bit keys to IDs, such as a time bucket and the code of an
// event type. It is direct-mapped, and valid for one block, because codes are.
type pairCache struct {
	entries      *[1 << pairCacheBits]pairEntry
	skippedCount int // The blocks that remain to be skipped.
}

type pairEntry struct {
	pair uint64
	id   uint32 // Plus 1, so that 0 marks an unused entry.
}

func viewWords(key column.Vector) []uint32 {
	if dictionary, ok := key.(*column.Dictionary); ok {
		return dictionary.Codes
	}
	if fixed, ok := key.(column.FixedWidth); ok && fixed.Width() == 4 {
		return viewAs[uint32](fixed)
	}
	return nil
}

// insertPairs sets ids through the cache, and reports whether keys suit it. Otherwise it can have inserted
// the keys of the first rows.
func (t *Table) insertPairs(ids []uint32, keys []column.Vector) bool {
	if len(keys) != 2 || len(ids) < probedPairRows {
		return false
	}
	cache, first, second := &t.pairs, viewWords(keys[0]), viewWords(keys[1])
	if first == nil || second == nil {
		return false
	}
	if cache.skippedCount > 0 {
		cache.skippedCount--
		return false
	}
	changeCount := 0
	for row := 1; row < probedPairRows; row++ {
		changeCount += int(column.ToByte(first[row] != first[row-1]) | column.ToByte(second[row] != second[row-1]))
	}
	if changeCount < minimumPairChanges {
		return false
	}
	if cache.entries == nil {
		cache.entries = new([1 << pairCacheBits]pairEntry)
	}
	clear(cache.entries[:])
	for row, missCount := 0, 0; missCount <= len(ids)/rowsPerPairMiss; missCount++ {
		if row += translatePairs(ids[row:], first[row:], second[row:], cache.entries); row == len(ids) {
			return true
		}
		t.assignIDs(ids[row:row+1], t.gatherRows(keys, []uint32{uint32(row)}), &t.scratch, true)
		pair := uint64(first[row])<<32 | uint64(second[row])
		cache.entries[getPairIndex(pair)] = pairEntry{pair: pair, id: ids[row] + 1}
	}
	cache.skippedCount = skippedPairBlocks
	return false
}

func getPairIndex(pair uint64) uint64 { return pair * 0x9e3779b97f4a7c15 >> (64 - pairCacheBits) }

// translatePairs is translateKnown for the cache of pairs.
//
//go:noinline
func translatePairs(ids, first, second []uint32, entries *[1 << pairCacheBits]pairEntry) int {
	first, second = first[:len(ids)], second[:len(ids)]
	for row := range ids {
		pair := uint64(first[row])<<32 | uint64(second[row])
		entry := &entries[getPairIndex(pair)]
		if entry.pair != pair || entry.id == 0 {
			return row
		}
		ids[row] = entry.id - 1
	}
	return len(ids)
}
