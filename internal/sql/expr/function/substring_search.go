package function

import (
	"bytes"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/sql/expr/graph"
)

// newSubstringOperation marks the rows that contain needle and that matches accepts, unless it is nil.
// It searches the bytes of a whole block at once, so a row without the needle costs no call.
func newSubstringOperation(needle []byte, matches func([]byte) bool) graph.Operation {
	testRow := func(value []byte) bool { return matches == nil || matches(value) }
	if len(needle) == 0 {
		return newMatchOperation(testRow)
	}
	return markBoolean(newFixedOperation(func(results []uint8, operands []column.Vector) {
		values := readStrings(operands[0])
		if values.codes != nil {
			for row := range results {
				results[row] = column.ToByte(bytes.Contains(values.get(row), needle) && testRow(values.get(row)))
			}
			return
		}
		clear(results)
		offsets := values.offsets
		data := values.data[:offsets[len(results)]]
		finder := newSubstringFinder(needle, data[offsets[0]:])
		for row, start := 0, int(offsets[0]); ; {
			position := finder.find(data, start)
			if position < 0 {
				return
			}
			for int(offsets[row+1]) <= position {
				row++
			}
			// An occurrence that crosses the end of the row leaves no room for a later one in that row.
			start = int(offsets[row+1])
			results[row] = column.ToByte(position+len(needle) <= start && testRow(values.get(row)))
		}
	}))
}

// substringFinder scans for the byte of the needle that is rarest in the data, with the vector instructions
// of bytes.IndexByte, and compares the needle only there.
type substringFinder struct {
	needle    []byte
	rareIndex int
}

func newSubstringFinder(needle, data []byte) substringFinder {
	const sampleBytes = 2048
	var counts [256]int
	for _, character := range data[:min(len(data), sampleBytes)] {
		counts[character]++
	}
	finder := substringFinder{needle: needle}
	for index, character := range needle {
		if counts[character] < counts[needle[finder.rareIndex]] {
			finder.rareIndex = index
		}
	}
	return finder
}

// find returns the first occurrence in data at or after start, or -1.
func (f *substringFinder) find(data []byte, start int) int {
	// Comparing a long needle at each candidate can take quadratic time, which bytes.Index avoids.
	const maximumNeedleBytes = 256
	if len(f.needle) > maximumNeedleBytes {
		if offset := bytes.Index(data[start:], f.needle); offset >= 0 {
			return start + offset
		}
		return -1
	}
	for last := len(data) - len(f.needle); start <= last; start++ {
		offset := bytes.IndexByte(data[start+f.rareIndex:last+f.rareIndex+1], f.needle[f.rareIndex])
		if offset < 0 {
			break
		}
		if start += offset; data[start] == f.needle[0] && bytes.HasPrefix(data[start:], f.needle) {
			return start
		}
	}
	return -1
}
