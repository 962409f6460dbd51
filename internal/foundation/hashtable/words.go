package hashtable

import (
	"math/bits"
	"slices"
)

// maximumDirectKey bounds the array that small keys index: 1 MiB, the size of a level 2 cache.
const maximumDirectKey = 1<<18 - 1

// wordTable numbers keys of width 64-bit words.
type wordTable struct {
	slotArray
	width int
	keys  []uint64 // The key with ID i is keys[i*width : (i+1)*width].
	// direct caches the ID plus 1 of small one-word keys, and holds 0 for the others.
	direct []uint32
}

func (t *wordTable) getSizeBytes() int { return 8*(len(t.slots)+cap(t.keys)) + 4*len(t.direct) }

func (t *wordTable) reset() {
	t.slotArray.reset()
	t.keys = t.keys[:0]
	clear(t.direct)
}

func (t *wordTable) insert(ids []uint32, keys []uint64) {
	if t.width == 1 && insertDirect(t, ids, keys) {
		return
	}
	if t.width == 2 {
		t.insertTwoWords(ids, keys)
		return
	}
	var hashes [probeBatchRows]uint64
	for start := 0; start < len(ids); start += probeBatchRows {
		end := min(start+probeBatchRows, len(ids))
		batchKeys, batchHashes := keys[start*t.width:end*t.width], hashes[:end-start]
		t.hashKeys(batchHashes, batchKeys)
		t.reserveKeys(end - start)
		t.prefetchSlots(batchHashes)
		if t.width == 1 {
			t.insertNarrow(ids[start:end], batchKeys, batchHashes)
		} else {
			t.insertWide(ids[start:end], batchKeys, batchHashes)
		}
	}
}

// insertTwoWords looks up only the first of adjacent equal keys. Sorted rows have many, even if their runs are too short for an Assignment.
func (t *wordTable) insertTwoWords(ids []uint32, keys []uint64) {
	var distinct [2 * probeBatchRows]uint64
	var hashes [probeBatchRows]uint64
	var distinctIDs [probeBatchRows]uint32
	for start := 0; start < len(ids); start += probeBatchRows {
		batchIDs := ids[start:min(start+probeBatchRows, len(ids))]
		count := listRunKeys(&distinct, batchIDs, keys[2*start:])
		for index := range hashes[:count] {
			hashes[index] = hashWord(hashWord(distinct[2*index]) ^ distinct[2*index+1])
		}
		t.reserveKeys(count)
		t.prefetchSlots(hashes[:count])
		slots, stored, shift, mask := t.slots, t.keys, t.shift&63, uint64(len(t.slots)-1)
		for index, hash := range hashes[:count] {
			first, second := distinct[2*index], distinct[2*index+1]
			for position := hash >> shift; ; position = (position + 1) & mask {
				slot := slots[position]
				if slot == 0 {
					distinctIDs[index], stored = uint32(len(stored)/2), append(stored, first, second)
					slots[position] = hash&tagMask | uint64(len(stored)/2)
					break
				}
				if id := uint32(slot) - 1; (slot^hash)&tagMask == 0 && stored[2*int(id)] == first && stored[2*int(id)+1] == second {
					distinctIDs[index] = id
					break
				}
			}
		}
		t.keys, t.count = stored, len(stored)/2
		for row, index := range batchIDs {
			batchIDs[row] = distinctIDs[index%probeBatchRows]
		}
	}
}

// listRunKeys copies the key of each run to distinct, sets the index of each row's run, and returns the run count. No branch depends on the keys.
func listRunKeys(distinct *[2 * probeBatchRows]uint64, runIndexes []uint32, keys []uint64) int {
	index, first, second := uint32(0), keys[0], keys[1]
	for row := range runIndexes {
		difference := (keys[2*row] ^ first) | (keys[2*row+1] ^ second)
		index += uint32((difference | -difference) >> 63)
		first, second = keys[2*row], keys[2*row+1]
		distinct[index%probeBatchRows*2], distinct[index%probeBatchRows*2+1], runIndexes[row] = first, second, index
	}
	return int(index) + 1
}

func (t *wordTable) reserveKeys(extraCount int) {
	t.reserve(extraCount)
	t.keys = Grow(t.keys, len(t.keys)+extraCount*t.width)[:len(t.keys)]
}

// insertDirect inserts one-word keys through t.direct. It returns false if a key is too large for that.
func insertDirect[T uint32 | uint64](t *wordTable, ids []uint32, keys []T) bool {
	for row := 0; ; row++ {
		if row += translateKnown(ids[row:], keys[row:], t.direct, 1); row == len(keys) {
			return true
		}
		if keys[row] > maximumDirectKey {
			return false
		}
		ids[row] = t.insertSmallKey(uint64(keys[row]))
	}
}

// translateKnown sets ids[i] to table[keys[i]] - bias, up to the first key whose entry is absent or 0. It returns
// the index of that key. The loop is a function of its own, because a call inside it would spill its registers.
//
//go:noinline
func translateKnown[T uint32 | uint64](ids []uint32, keys []T, table []uint32, bias uint32) int {
	ids = ids[:len(keys)]
	for row, key := range keys {
		if uint64(key) >= uint64(len(table)) || table[key] == 0 {
			return row
		}
		ids[row] = table[key] - bias
	}
	return len(keys)
}

func (t *wordTable) insertSmallKey(key uint64) uint32 {
	if key >= uint64(len(t.direct)) {
		t.direct = append(t.direct, make([]uint32, 1<<bits.Len64(key)-len(t.direct))...)
	}
	var id [1]uint32
	t.reserveKeys(1)
	t.insertNarrow(id[:], []uint64{key}, []uint64{hashWord(key)})
	t.direct[key] = id[0] + 1
	return id[0]
}

// hashWord returns a hash of word whose high bits are well distributed.
func hashWord(word uint64) uint64 {
	word *= 0x9e3779b97f4a7c15
	return (word ^ word>>32) * 0xd6e8feb86659fd93
}

func (t *wordTable) hashKeys(hashes, keys []uint64) {
	if t.width == 1 {
		for row, key := range keys[:len(hashes)] {
			hashes[row] = hashWord(key)
		}
		return
	}
	for row := range hashes {
		hash := uint64(0)
		for _, word := range keys[row*t.width : (row+1)*t.width] {
			hash = hashWord(hash ^ word)
		}
		hashes[row] = hash
	}
}

func (t *wordTable) insertNarrow(ids []uint32, keys, hashes []uint64) {
	slots, stored, shift, mask := t.slots, t.keys, t.shift&63, uint64(len(t.slots)-1)
	ids, keys = ids[:len(hashes)], keys[:len(hashes)]
	for row, hash := range hashes {
		for position := hash >> shift; ; position = (position + 1) & mask {
			slot := slots[position]
			if slot == 0 {
				ids[row] = uint32(len(stored))
				stored = append(stored, keys[row])
				slots[position] = hash&tagMask | uint64(len(stored))
				break
			}
			if id := uint32(slot) - 1; (slot^hash)&tagMask == 0 && stored[id] == keys[row] {
				ids[row] = id
				break
			}
		}
	}
	t.keys, t.count = stored, len(stored)
}

func (t *wordTable) insertWide(ids []uint32, keys, hashes []uint64) {
	for row, hash := range hashes {
		key := keys[row*t.width : (row+1)*t.width]
		id, position := t.probe(key, hash)
		if id == NotFound {
			id = uint32(t.count)
			t.count++
			t.keys = append(t.keys, key...)
			t.slots[position] = hash&tagMask | uint64(t.count)
		}
		ids[row] = id
	}
}

// probe returns the ID of key, or NotFound and the position of the empty slot for it.
func (t *wordTable) probe(key []uint64, hash uint64) (id uint32, position uint64) {
	mask := uint64(len(t.slots) - 1)
	for position = hash >> (t.shift & 63); ; position = (position + 1) & mask {
		slot := t.slots[position]
		id = uint32(slot) - 1
		if slot == 0 || (slot^hash)&tagMask == 0 && slices.Equal(t.keys[int(id)*len(key):][:len(key)], key) {
			return id, position
		}
	}
}

func (t *wordTable) find(ids []uint32, keys []uint64) {
	var hash [1]uint64
	for row := range ids {
		ids[row] = NotFound
		if t.count > 0 {
			key := keys[row*t.width : (row+1)*t.width]
			t.hashKeys(hash[:], key)
			ids[row], _ = t.probe(key, hash[0])
		}
	}
}
