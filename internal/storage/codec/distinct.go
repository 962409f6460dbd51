package codec

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// uniqueProbeEntries is the count of strings after which a column without repeats is no longer hashed.
	uniqueProbeEntries = 1 << 15
	hashBatchEntries   = 256
)

// hashSeeds keeps input from being chosen to collide.
var hashSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

func mixWords(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

// The strings of shortMinimumBytes to shortMaximumBytes, which include most compressed ones, are read as four words.
const (
	shortMinimumBytes = 8
	shortMaximumBytes = 32
)

func isShort(value []byte) bool {
	return uint(len(value)-shortMinimumBytes) <= shortMaximumBytes-shortMinimumBytes
}

// loadWord returns the 8 bytes of value from position, which the caller has checked.
func loadWord(value []byte, position int) uint64 {
	return *(*uint64)(unsafe.Add(unsafe.Pointer(unsafe.SliceData(value)), position))
}

// mixBytes folds the 16 bytes of value from position, which the caller has checked, into hash.
func mixBytes(hash uint64, value []byte, position int) uint64 {
	return mixWords(loadWord(value, position+8)^hashSeeds[0], loadWord(value, position)^hash)
}

// loadShort returns words that together cover value, for which isShort holds. They overlap instead of branching.
func loadShort(value []byte) (first, second, third, fourth uint64) {
	last := len(value) - 8
	step := int(uint(last+2) * 22 >> 6) // At least a third of last, and at most 8.
	return loadWord(value, 0), loadWord(value, step), loadWord(value, last-step), loadWord(value, last)
}

// hashStrings hashes the strings between offsets. Each class of lengths is wide and has no further branch, because
// a mispredicted length costs more than hashing some bytes twice.
func hashStrings(hashes []uint64, data []byte, offsets []uint32) {
	offsets = offsets[:len(hashes)+1]
	for index := range hashes {
		value := data[offsets[index]:offsets[index+1]]
		length := len(value)
		hash := hashSeeds[1] + uint64(length)*hashMultiplier
		switch {
		case isShort(value):
			first, second, third, fourth := loadShort(value)
			hash = mixWords(fourth^hashSeeds[0], third^mixWords(second^hashSeeds[0], first^hash))
		case length < shortMinimumBytes:
			var padded [8]byte
			word := data[offsets[index]:]
			if len(word) < len(padded) {
				copy(padded[:], value)
				word = padded[:]
			}
			hash = mixWords(hashSeeds[0], binary.LittleEndian.Uint64(word)&(1<<(8*uint(length)&63)-1)^hash)
		case length <= 96:
			first, middle, last := hash, hash+hashMultiplier, hash-hashMultiplier // Independent chains overlap.
			first = mixBytes(mixBytes(first, value, 0), value, 16)
			middle = mixBytes(mixBytes(middle, value, length/2-16), value, length/2)
			hash = first ^ middle ^ mixBytes(mixBytes(last, value, length-32), value, length-16)
		default:
			hash ^= xxh3.Hash(value)
		}
		hashes[index] = mixWords(hash, hashMultiplier)
	}
}

// distinctFinder numbers the distinct values of a string vector. Each stage runs over a batch without
// unpredictable branches, so that the cache misses of a batch overlap.
type distinctFinder struct {
	// A slot is 0, or a nonzero tag from the hash above idBits bits that hold an ID.
	slots  []uint32
	idBits uint
	// firstEntries has the index of the first value with each ID.
	firstEntries []uint32
	loadedSum    uint32 // Keeps the compiler from removing the loads that only fetch cache lines.
}

// assignIDs sets ids to numbers from 0 that are equal only for equal values. Equal values almost always get equal
// numbers. If mayStop is set and the leading values have almost no repeats, it treats the others as distinct.
func (f *distinctFinder) assignIDs(ids []uint32, values *column.Strings, mayStop bool) {
	f.slots = column.Resize(f.slots, 1<<bits.Len(uint(len(ids)+len(ids)/2+min(len(ids), 1<<14))))
	clear(f.slots)
	f.idBits, f.firstEntries = uint(bits.Len(uint(len(ids)))), column.Resize(f.firstEntries, len(ids)+1)[:0]
	var hashes [hashBatchEntries]uint64
	for start := 0; start < len(ids); start += hashBatchEntries {
		if mayStop && start == uniqueProbeEntries && len(f.firstEntries) > start-start/128 {
			for entry := start; entry < len(ids); entry++ {
				ids[entry], f.firstEntries = uint32(len(f.firstEntries)), append(f.firstEntries, uint32(entry))
			}
			return
		}
		batch := ids[start:min(start+hashBatchEntries, len(ids))]
		hashStrings(hashes[:len(batch)], values.Data, values.Offsets[start:])
		f.insertHashes(batch, hashes[:len(batch)], uint32(start))
		f.confirmMatches(batch, values, uint32(start))
	}
}

// insertHashes gives each entry from firstEntry the ID of the slot with its tag, or a new one.
func (f *distinctFinder) insertHashes(ids []uint32, hashes []uint64, firstEntry uint32) {
	slots, mask, idMask := f.slots, uint64(len(f.slots)-1), uint32(1)<<f.idBits-1
	if len(slots) > 1<<16 {
		sum := uint32(0)
		for _, hash := range hashes {
			sum += slots[hash&mask]
		}
		f.loadedSum = sum
	}
	firstEntries, nextID := f.firstEntries[:cap(f.firstEntries)], uint32(len(f.firstEntries))
	ids = ids[:len(hashes)]
	for index, hash := range hashes {
		tag := (uint32(hash>>32) | 1<<31) &^ idMask
		position := hash & mask
		slot := slots[position]
		for min(slot, slot^tag) > idMask { // The slot is neither empty nor has the tag.
			position = (position + 1) & mask
			slot = slots[position]
		}
		isNew := ^slot >> 31
		slot |= (tag | nextID) & -isNew
		slots[position], ids[index], firstEntries[nextID] = slot, slot&idMask, firstEntry+uint32(index)
		nextID += isNew
	}
	f.firstEntries = firstEntries[:nextID]
}

// confirmMatches compares each entry that got an existing ID with that ID's value, and separates it if they differ.
func (f *distinctFinder) confirmMatches(ids []uint32, values *column.Strings, firstEntry uint32) {
	var entries, candidates [hashBatchEntries]uint32
	count := uint(0)
	for index, id := range ids {
		entry, candidate := firstEntry+uint32(index), f.firstEntries[id]
		entries[count%hashBatchEntries], candidates[count%hashBatchEntries] = entry, candidate
		count += uint(convertBool(entry != candidate))
	}
	// Each loop has one level of loads, none of which depends on another, so their cache misses overlap.
	var starts, ends [hashBatchEntries]uint32
	offsets, data := values.Offsets, values.Data
	for index, candidate := range candidates[:count] {
		starts[index], ends[index] = offsets[candidate], offsets[candidate+1]
	}
	if len(data) > cachedBytes {
		sum := uint32(0)
		for index, start := range starts[:count] {
			if end := ends[index]; start < end {
				sum += uint32(data[start]) + uint32(data[end-1])
			}
		}
		f.loadedSum = sum
	}
	for index, entry := range entries[:count] {
		value, other := data[offsets[entry]:offsets[entry+1]], data[starts[index]:ends[index]]
		if len(value) == len(other) && isShort(value) {
			first, second, third, fourth := loadShort(value)
			otherFirst, otherSecond, otherThird, otherFourth := loadShort(other)
			if (first^otherFirst)|(second^otherSecond)|(third^otherThird)|(fourth^otherFourth) == 0 {
				continue
			}
		} else if string(value) == string(other) {
			continue
		}
		ids[entry-firstEntry], f.firstEntries = uint32(len(f.firstEntries)), append(f.firstEntries, entry)
	}
}
