// Package sortkey orders rows by several columns.
//
// Sort turns each column into components: unsigned integers in the column's order, reduced to the bits that
// their range needs. It packs as many leading bits as fit into one 64-bit word together with the row's
// position, radix sorts the words, and repeats on each run of equal words with the bits that remain. A
// typical key fits into the first word. Strings and arrays become components through their ranks.
package sortkey

import (
	"math/bits"
	"slices"
	"sync"

	"lodestone.example/lodestone/internal/column"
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
	components []component
	words      []uint64
	spareWords []uint64
}

var sorterPool = sync.Pool{New: func() any { return new(Sorter) }}

// Sort returns the stable permutation that sorts rows [0, rowCount) by columns.
func Sort(columns []Column, rowCount int) []uint32 {
	sorter := sorterPool.Get().(*Sorter)
	defer sorterPool.Put(sorter)
	return sorter.Sort(nil, columns, rowCount)
}

// Sort is like the function Sort, and reuses the capacity of buffer for the result.
func (s *Sorter) Sort(buffer []uint32, columns []Column, rowCount int) []uint32 {
	rows := column.FillSequence(buffer, rowCount)
	if rowCount < 2 {
		return rows
	}
	s.words, s.spareWords = column.Resize(s.words, rowCount), column.Resize(s.spareWords, rowCount)
	s.components = s.components[:0]
	for _, key := range columns {
		s.addColumn(key, nil, rowCount)
	}
	// The sort is stable, so a last component that is already in order changes nothing.
	for len(s.components) > 0 && slices.IsSorted(s.components[len(s.components)-1].values) {
		s.components = s.components[:len(s.components)-1]
	}
	if len(s.components) > 0 {
		s.sortByComponents(rows, 0, s.components, s.components[0].bitCount)
	}
	return rows
}

// sortByComponents sorts rows, which start at offset in the permutation, by the low remainingBits bits of
// components[0] and then by the other components.
func (s *Sorter) sortByComponents(rows []uint32, offset int, components []component, remainingBits int) {
	words := s.words[offset : offset+len(rows)]
	positionBits := bits.Len(uint(len(rows) - 1))
	keyBits := 0
	clear(words)
	for len(components) > 0 && keyBits+positionBits < 64 {
		takenBits := min(remainingBits, 64-positionBits-keyBits)
		remainingBits -= takenBits
		keyBits += takenBits
		components[0].packBits(words, rows, remainingBits, takenBits)
		if remainingBits == 0 {
			if components = components[1:]; len(components) > 0 {
				remainingBits = components[0].bitCount
			}
		}
	}
	s.sortByWords(rows, offset, keyBits)
	if len(components) == 0 {
		return
	}
	for start, end := range findRuns(words) {
		if end-start > 1 {
			s.sortByComponents(rows[start:end], offset+start, components, remainingBits)
		}
	}
}

// sortByWords sorts rows and their keys in s.words[offset:] together, stably. A key has keyBits bits, which
// must leave room for a position in rows.
func (s *Sorter) sortByWords(rows []uint32, offset, keyBits int) {
	words, spareWords := s.words[offset:][:len(rows)], s.spareWords[offset:][:len(rows)]
	positionBits := uint(bits.Len(uint(len(rows)-1))) & 63
	for position, key := range words {
		words[position] = key<<positionBits | uint64(position)
	}
	sorted, unused := sortWords(words, spareWords, int(positionBits), keyBits)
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

// sortWords sorts words by the keyBits bits above lowBit. The bits below lowBit must ascend. It returns words
// and spareWords, the one that holds the result first.
func sortWords(words, spareWords []uint64, lowBit, keyBits int) (sorted, unused []uint64) {
	if len(words) < minimumRadixWords || slices.IsSorted(words) {
		slices.Sort(words)
		return words, spareWords
	}
	digitLimit := min(maximumDigitBits, bits.Len(uint(len(words)))-1)
	passCount := (keyBits + digitLimit - 1) / digitLimit
	digitBits := (keyBits + passCount - 1) / passCount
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
	for _, word := range input {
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
		position := &positions[word>>shift&mask]
		output[*position] = word
		*position++
	}
	return true
}
