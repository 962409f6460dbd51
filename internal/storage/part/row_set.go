package part

import "math/bits"

// RowSet is a bitmap of the stored rows of one file. The zero value is empty.
type RowSet []uint64

// Add adds the row with the given index.
func (s *RowSet) Add(index uint64) {
	if missingCount := int(index/64) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make([]uint64, missingCount)...)
	}
	(*s)[index/64] |= 1 << (index % 64)
}

// Has reports whether the set has the row with the given index.
func (s RowSet) Has(index uint64) bool {
	return index/64 < uint64(len(s)) && s[index/64]&(1<<(index%64)) != 0
}

// AppendRange appends, for each row of the set in [start, end), offset plus its distance from start.
func (s RowSet) AppendRange(rows []uint32, start, end, offset uint64) []uint32 {
	for word := start / 64; word < uint64(len(s)) && word*64 < end; word++ {
		for remaining := s[word]; remaining != 0; remaining &= remaining - 1 {
			if row := word*64 + uint64(bits.TrailingZeros64(remaining)); start <= row && row < end {
				rows = append(rows, uint32(offset+row-start))
			}
		}
	}
	return rows
}
