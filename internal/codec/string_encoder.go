package codec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone/internal/column"
)

const (
	// A reader loads the whole dictionary for any one block, so its size bounds the cost of a point query.
	maximumDictionaryBytes   = 4 << 20
	maximumDictionaryEntries = 1<<16 - 1
	// A column with at most this many distinct values has all of them in the dictionary, sorted.
	sortedDictionaryEntries = 256
	maximumBoundBytes       = 256
	// uniqueProbeEntries is the count of strings after which a column without repeats is no longer hashed.
	uniqueProbeEntries = 1 << 15
	hashBatchEntries   = 256
)

// stringEncoder encodes one string vector for one segment. Frequent values go into the segment's dictionary.
// Each other value is a literal in the block of its row.
type stringEncoder struct {
	// Row i is values.Get(rowEntries[i]), or values.Get(i) if rowEntries is nil.
	values     *column.Strings
	rowEntries []uint32
	model      *stringModel
	entryCodes []uint32 // For each of values: its index in shared, or len(shared) for a literal.
	shared     []uint32 // The dictionary, as indexes into values.
	// sharedLengths has the length of each of shared, and 0 for the literal code.
	sharedLengths []uint32
	hasLiterals   bool
	isSorted      bool
}

// beginStrings chooses the dictionary of vector and appends it to buffer.
func (e *Encoder) beginStrings(buffer []byte, s *stringEncoder, key leafKey, vector column.Vector) []byte {
	if dictionary, ok := vector.(*column.Dictionary); ok && dictionary.Values.Len() <= 4*dictionary.Len() {
		s.values, s.rowEntries = dictionary.Values, dictionary.Codes
	} else {
		s.values, s.rowEntries = column.ToStrings(vector), nil
	}
	// entryCodes first holds the index of each entry's first equal entry.
	s.entryCodes = column.Resize(s.entryCodes, s.values.Len())
	e.findFirstEqual(s.entryCodes, s.values, s.rowEntries == nil)
	counts := e.countRows(s)
	distinct, distinctBytes := e.distinct[:0], 0
	for entry, count := range counts {
		if count > 0 {
			distinct = append(distinct, uint32(entry))
			distinctBytes += len(s.values.Get(entry))
		}
	}
	e.distinct = distinct
	s.chooseShared(distinct, counts, distinctBytes)

	// The counts are no longer needed, so their buffer maps each first entry to its code.
	codes := counts
	fillValues(codes, uint32(len(s.shared)))
	s.sharedLengths = s.sharedLengths[:0]
	for code, entry := range s.shared {
		codes[entry] = uint32(code)
		s.sharedLengths = append(s.sharedLengths, uint32(len(s.values.Get(int(entry)))))
	}
	s.sharedLengths = append(s.sharedLengths, 0)
	column.GatherValues(s.entryCodes, codes, s.entryCodes)

	if s.model = e.getModel(key, s.values, distinct, distinctBytes); s.model.method == methodSymbols {
		buffer = s.model.matcher.table.appendTo(buffer)
	} else {
		buffer = append(buffer, 0)
	}
	buffer, _ = e.appendStringList(buffer, s.model, s.values, s.shared)
	return buffer
}

// countRows returns the row count of each value, at the index of its first entry.
func (e *Encoder) countRows(s *stringEncoder) []uint32 {
	e.counts = column.Resize(e.counts, len(s.entryCodes))
	counts := e.counts
	if s.rowEntries == nil {
		fillValues(counts, 1)
	} else {
		clear(counts)
		for _, entry := range s.rowEntries {
			counts[entry]++
		}
	}
	for entry, first := range s.entryCodes {
		count := counts[entry]
		counts[entry] = 0
		counts[first] += count
	}
	return counts
}

// chooseShared selects the most frequent values that fit into a dictionary.
func (s *stringEncoder) chooseShared(distinct, counts []uint32, distinctBytes int) {
	s.shared = s.shared[:0]
	s.isSorted = len(distinct) <= sortedDictionaryEntries && distinctBytes <= sortedDictionaryEntries*maximumBoundBytes
	if s.isSorted {
		s.shared, s.hasLiterals = append(s.shared, distinct...), false
		slices.SortFunc(s.shared, func(a, b uint32) int { return bytes.Compare(s.values.Get(int(a)), s.values.Get(int(b))) })
		return
	}
	// A value's cost is its bytes, but at least its share of the entry limit, so one budget enforces both limits.
	getCost := func(entry uint32) int {
		return max(len(s.values.Get(int(entry))), maximumDictionaryBytes/maximumDictionaryEntries+1)
	}
	const highestCount = 255
	var costsByCount [highestCount + 1]int
	for _, entry := range distinct {
		costsByCount[min(counts[entry], highestCount)] += getCost(entry)
	}
	// Values above threshold all fit. Those at threshold share the remaining budget.
	threshold, budget := uint32(highestCount), maximumDictionaryBytes
	for threshold > 2 && costsByCount[threshold] <= budget {
		budget -= costsByCount[threshold]
		threshold--
	}
	for _, entry := range distinct {
		count := min(counts[entry], highestCount)
		if count == threshold && getCost(entry) <= budget {
			budget -= getCost(entry)
		} else if count <= threshold {
			continue
		}
		s.shared = append(s.shared, entry)
	}
	s.hasLiterals = len(s.shared) < len(distinct)
}

// hashString is xxh3 for long strings, and one multiplication for those that fit into a word.
func hashString(data []byte, start, end uint32) uint64 {
	if length := end - start; length < 8 && int(start)+8 <= len(data) {
		return hashShortString(binary.LittleEndian.Uint64(data[start:]), length)
	} else if length < 8 {
		var word [8]byte
		copy(word[:], data[start:end])
		return hashShortString(binary.LittleEndian.Uint64(word[:]), length)
	}
	return xxh3.Hash(data[start:end])
}

func hashShortString(word uint64, length uint32) uint64 {
	high, low := bits.Mul64(word&(1<<(8*length)-1)|uint64(length)<<56, hashMultiplier)
	return high ^ low
}

// findFirstEqual sets firstEqual[i] to the first index of the value i. If mayStop is set and the leading values
// have almost no repeats, it treats the remaining ones as distinct.
func (e *Encoder) findFirstEqual(firstEqual []uint32, values *column.Strings, mayStop bool) {
	// A slot is 0, or the high half of a hash above an index plus 1.
	e.slots = column.Resize(e.slots, 1<<bits.Len(uint(min(len(firstEqual), 4*hashBatchEntries)*2)))
	clear(e.slots)
	var hashes [hashBatchEntries]uint32
	distinctCount := 0
	for start := 0; start < len(firstEqual); start += hashBatchEntries {
		if mayStop && start == uniqueProbeEntries && distinctCount > start-start/128 {
			for index := start; index < len(firstEqual); index++ {
				firstEqual[index] = uint32(index)
			}
			return
		}
		batch := firstEqual[start:min(start+hashBatchEntries, len(firstEqual))]
		if 2*(distinctCount+len(batch)) > len(e.slots) {
			e.growSlots(len(firstEqual) * distinctCount / start)
		}
		offsets := values.Offsets[start : start+len(batch)+1]
		for index := range batch {
			hashes[index] = uint32(hashString(values.Data, offsets[index], offsets[index+1]) >> 32)
		}
		distinctCount += e.insertBatch(batch, hashes[:len(batch)], values, start)
	}
}

// insertBatch looks up the values from index start, inserts the new ones, and returns their count.
func (e *Encoder) insertBatch(firstEqual, hashes []uint32, values *column.Strings, start int) (newCount int) {
	slots, mask := e.slots, uint32(len(e.slots)-1)
	for index, hash := range hashes {
		entry := start + index
		for position := hash & mask; ; position = (position + 1) & mask {
			slot := slots[position]
			if slot == 0 {
				slots[position], firstEqual[index] = uint64(hash)<<32|uint64(entry+1), uint32(entry)
				newCount++
				break
			}
			if uint32(slot>>32) == hash && string(values.Get(int(uint32(slot)-1))) == string(values.Get(entry)) {
				firstEqual[index] = uint32(slot) - 1
				break
			}
		}
	}
	return newCount
}

// growSlots at least doubles the hash table. expectedCount is an upper estimate of the final entry count.
func (e *Encoder) growSlots(expectedCount int) {
	oldSlots := e.slots
	slots := column.Resize(e.spareSlots, min(max(2*len(oldSlots), 1<<bits.Len(uint(expectedCount))), 32*len(oldSlots)))
	clear(slots)
	mask := uint32(len(slots) - 1)
	for _, slot := range oldSlots {
		if slot == 0 {
			continue
		}
		position := uint32(slot>>32) & mask
		for slots[position] != 0 {
			position = (position + 1) & mask
		}
		slots[position] = slot
	}
	e.slots, e.spareSlots = slots, oldSlots
}

// appendStrings encodes rows as their codes and a list of literals.
func (e *Encoder) appendStrings(buffer []byte, s *stringEncoder, rows []uint32) []byte {
	entries := rows
	if s.rowEntries != nil {
		e.entries = column.GatherValues(e.entries, s.rowEntries, rows)
		entries = e.entries
	}
	e.codes = column.GatherValues(e.codes, s.entryCodes, entries)
	buffer, minimum, maximum := appendIntegers(&e.integers, buffer, e.codes)
	sizeBytes := 4 * len(rows)
	for _, code := range e.codes {
		sizeBytes += int(s.sharedLengths[code])
	}
	literalCount := 0
	if s.hasLiterals {
		e.literals = column.Resize(e.literals, len(rows))
		literals, literalCode := e.literals, uint32(len(s.shared))
		for index, code := range e.codes {
			literals[literalCount] = entries[index]
			literalCount += convertBool(code == literalCode)
		}
	}
	buffer, literalBytes := e.appendStringList(buffer, s.model, s.values, e.literals[:literalCount])
	e.statistics.SizeBytes += sizeBytes + literalBytes
	if s.isSorted {
		e.statistics.Minimum, e.statistics.Maximum = s.values.Get(int(s.shared[minimum])), s.values.Get(int(s.shared[maximum]))
		e.statistics.HasBounds = max(len(e.statistics.Minimum), len(e.statistics.Maximum)) <= maximumBoundBytes
	}
	return buffer
}
