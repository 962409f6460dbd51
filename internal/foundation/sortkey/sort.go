// Package sortkey orders rows by several columns.
//
// Sort turns each column into components: unsigned integers in the column's order, reduced to the bits that
// their range needs. It packs as many leading bits as fit into one 64-bit word together with the row's
// position, radix sorts the words, and repeats on each run of equal words with the bits that remain. A
// typical key fits into the first word. Strings and arrays become components through their ranks.
package sortkey

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// Column is one element of a sort key. NaN sorts between the other values and NULL: by default the order
// is values, NaN, NULL in both directions, and with NullsFirst it is NULL, NaN, values.
type Column struct {
	Vector     column.Vector
	Type       *column.Type
	Descending bool
	NullsFirst bool
}

// Sorter keeps the buffers of Sort between calls. The zero value is ready for use.
type Sorter struct {
	components  []component
	buffers     [][]uint64 // The first bufferCount hold components.
	bufferCount int
	words       []uint64
	spareWords  []uint64
	ctx         context.Context // Set during SortContext.
}

var sorterPool = sync.Pool{New: func() any { return new(Sorter) }}

// Sort returns the stable permutation that sorts rows [0, rowCount) by columns.
func Sort(columns []Column, rowCount int) []uint32 {
	sorter := sorterPool.Get().(*Sorter)
	defer sorterPool.Put(sorter)
	return sorter.Sort(nil, columns, rowCount)
}

// SortContext is Sort, but returns early with an error when ctx ends.
func SortContext(ctx context.Context, columns []Column, rowCount int) ([]uint32, error) {
	sorter := sorterPool.Get().(*Sorter)
	sorter.ctx = ctx
	rows := sorter.Sort(nil, columns, rowCount)
	sorter.ctx = nil
	sorterPool.Put(sorter)
	return rows, ctx.Err()
}

func (s *Sorter) isCancelled() bool { return s.ctx != nil && s.ctx.Err() != nil }

// Sort is like the function Sort, and reuses the capacity of buffer for the result.
func (s *Sorter) Sort(buffer []uint32, columns []Column, rowCount int) []uint32 {
	if rowCount < 2 {
		return column.FillSequence(buffer, rowCount)
	}
	s.words, s.spareWords = column.Resize(s.words, rowCount), column.Resize(s.spareWords, rowCount)
	s.components, s.bufferCount = s.components[:0], 0
	for _, key := range columns {
		s.addColumn(key, nil, rowCount)
	}
	defer clear(s.components) // They refer to the caller's vectors.
	// The sort is stable, so a last component that is already in order changes nothing.
	components := s.components
	for len(components) > 0 && components[len(components)-1].isSorted() {
		components = components[:len(components)-1]
	}
	if len(components) == 0 || s.isCancelled() {
		return column.FillSequence(buffer, rowCount)
	}
	key := keyBits{components, components[0].getBitCount()}
	rest, bitCount := key.pack(s.words, nil)
	if len(rest.components) == 0 {
		return s.sortCompleteKeys(column.Resize(buffer, rowCount), bitCount)
	}
	rows := column.FillSequence(buffer, rowCount)
	s.sortPacked(rows, 0, bitCount, rest)
	return rows
}

// keyBits is the low firstBitCount bits of components[0], followed by the other components.
type keyBits struct {
	components    []component
	firstBitCount int
}

// pack sets words to as many leading bits of the keys of rows as leave room for a position. Nil rows stands for all
// rows in order. It returns the remaining bits, and the count of those it took.
func (k keyBits) pack(words []uint64, rows []uint32) (rest keyBits, bitCount int) {
	const tileWords = 2048 // Stays in the L1 cache while each component adds its bits.
	limit := 64 - bits.Len(uint(len(words)-1))
	for start := 0; start < len(words); start += tileWords {
		tile, tileRows := words[start:min(start+tileWords, len(words))], rows[min(start, len(rows)):]
		clear(tile)
		for rest, bitCount = k, 0; len(rest.components) > 0 && bitCount < limit; {
			takenBits := min(rest.firstBitCount, limit-bitCount)
			rest.firstBitCount, bitCount = rest.firstBitCount-takenBits, bitCount+takenBits
			rest.components[0].packBits(tile, tileRows, start, rest.firstBitCount, takenBits)
			if rest.firstBitCount > 0 {
				break
			}
			if rest.components = rest.components[1:]; len(rest.components) > 0 {
				rest.firstBitCount = rest.components[0].getBitCount()
			}
		}
	}
	return rest, bitCount
}

// sortPacked sorts rows, which start at offset in the permutation, by their packed bitCount bits and then by rest.
func (s *Sorter) sortPacked(rows []uint32, offset, bitCount int, rest keyBits) {
	if s.isCancelled() {
		return
	}
	s.sortByWords(rows, offset, bitCount)
	if len(rest.components) == 0 {
		return
	}
	words := s.words[offset:][:len(rows)]
	for start, end := range findRuns(words) {
		if end-start > 1 {
			nextRest, nextBitCount := rest.pack(words[start:end], rows[start:end])
			s.sortPacked(rows[start:end], offset+start, nextBitCount, nextRest)
		}
	}
}

// sortCompleteKeys fills rows with the permutation that sorts s.words. It sorts each run of equal adjacent keys as
// one word, which pays in a merge, whose input consists of sorted pieces.
func (s *Sorter) sortCompleteKeys(rows []uint32, bitCount int) []uint32 {
	// A run's word has its key, its first row and its length minus 1, in as many bits as remain.
	words, positionBits := s.words, bits.Len(uint(len(rows)-1))
	lengthBits := uint(min(64-bitCount-positionBits, 16)) & 63
	keyShift, lengthMask := (uint(positionBits)+lengthBits)&63, uint64(1)<<lengthBits-1
	last, previous, run := -1, ^words[0], uint64(0)
	for row, key := range words {
		isFirst, first := key^previous|(run&lengthMask+1)>>lengthBits != 0, key<<keyShift|uint64(row)<<lengthBits
		if run++; isFirst {
			run = first
		}
		last, previous = last+int(column.ToByte(isFirst)), key
		words[last] = run
	}
	sorted, _ := sortWords(words[:last+1], s.spareWords[:last+1], int(keyShift), bitCount)
	expandRuns(rows, sorted, lengthBits, 1<<positionBits-1)
	return rows
}

// expandRuns fills rows with the runs that the low bits of words describe.
func expandRuns(rows []uint32, words []uint64, lengthBits uint, rowMask uint64) {
	// Most runs are short. A fixed count of stores has no branch to mispredict; the next run overwrites the excess.
	const shortRun = 4
	position, lengthMask := 0, uint64(1)<<lengthBits-1
	for _, word := range words {
		start, length := uint32(word>>(lengthBits&63)&rowMask), int(word&lengthMask)+1
		if length <= shortRun && position+shortRun <= len(rows) {
			head := rows[position : position+shortRun]
			head[0], head[1], head[2], head[3] = start, start+1, start+2, start+3
		} else {
			for index, run := 0, rows[position:][:length]; index < len(run); index++ {
				run[index] = start + uint32(index)
			}
		}
		position += length
	}
}

// sortByWords sorts rows and their keys in s.words[offset:] together, stably. A key has bitCount bits, which
// must leave room for a position in rows.
func (s *Sorter) sortByWords(rows []uint32, offset, bitCount int) {
	words, spareWords := s.words[offset:][:len(rows)], s.spareWords[offset:][:len(rows)]
	positionBits := uint(bits.Len(uint(len(rows)-1))) & 63
	for position, key := range words {
		words[position] = key<<positionBits | uint64(position)
	}
	sorted, unused := sortWords(words, spareWords, int(positionBits), bitCount)
	unused = unused[:len(rows)]
	for position, row := range rows {
		unused[position] = uint64(row)
	}
	positionMask := uint64(1)<<positionBits - 1
	for index, word := range sorted[:len(rows)] {
		rows[index] = uint32(unused[word&positionMask])
	}
	for index, word := range sorted[:len(words)] {
		words[index] = word >> positionBits
	}
}

// findRuns yields the bounds of each run of equal words. The caller can overwrite the run that it received.
func findRuns(words []uint64) func(yield func(start, end int) bool) {
	return func(yield func(start, end int) bool) {
		for start := 0; start < len(words); {
			end := start + 1
			for end < len(words) && words[end] == words[start] {
				end++
			}
			if !yield(start, end) {
				return
			}
			start = end
		}
	}
}

const (
	// minimumRadixWords is the length below which clearing the histograms costs more than comparing.
	minimumRadixWords = 96
	// maximumDigitBits keeps the histogram and the write positions of one pass in the L1 and L2 caches.
	maximumDigitBits = 11
)

// sortWords sorts words by the bitCount bits above lowBit. The bits below lowBit must ascend. It returns words
// and spareWords, the one that holds the result first.
func sortWords(words, spareWords []uint64, lowBit, bitCount int) (sorted, unused []uint64) {
	if len(words) < minimumRadixWords || slices.IsSorted(words) {
		slices.Sort(words)
		return words, spareWords
	}
	digitLimit := min(maximumDigitBits, bits.Len(uint(len(words)))-1)
	passCount := (bitCount + digitLimit - 1) / digitLimit
	digitBits := (bitCount + passCount - 1) / passCount
	for pass := range passCount {
		if scatterByDigit(spareWords, words, uint(lowBit+pass*digitBits), 1<<digitBits-1) {
			words, spareWords = spareWords, words
		}
	}
	return words, spareWords
}

// scatterByDigit is one pass of the radix sort. It returns false and writes nothing if all digits are equal.
func scatterByDigit(output, input []uint64, shift uint, mask uint64) bool {
	var positions [1 << maximumDigitBits]uint32
	if shift >= 64 {
		return false
	}
	mask &= uint64(len(positions) - 1)
	rest := input
	for ; len(rest) > 4; rest = rest[4:] {
		first, second, third, fourth := rest[0]>>shift&mask, rest[1]>>shift&mask, rest[2]>>shift&mask, rest[3]>>shift&mask
		positions[first]++
		positions[second]++
		positions[third]++
		positions[fourth]++
	}
	for _, word := range rest {
		positions[word>>shift&mask]++
	}
	if int(positions[input[0]>>shift&mask]) == len(input) {
		return false
	}
	total := uint32(0)
	for digit, count := range positions[:mask+1] {
		positions[digit] = total
		total += count
	}
	for _, word := range input {
		digit := word >> shift & mask
		position := positions[digit]
		positions[digit], output[position] = position+1, word
	}
	return true
}
