package codec

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/simd"
)

// StringDetail says how much of a string is read. Each value includes the smaller ones.
type StringDetail uint8

// The details.
const (
	StringEmptiness StringDetail = iota // Whether the string is empty.
	StringLength
	StringContent
)

// maximumIndexedLength is the greatest length that is its own code in the result of DecodePlaceholders.
const maximumIndexedLength = 511

// DecodePlaceholders reads the given rows, or all for nil, of a block of a string column that is not nullable, and decompresses
// nothing. It overwrites output with strings of unspecified content that agree with the stored ones in detail, which
// is less than StringContent.
func (d *Decoder) DecodePlaceholders(output *column.Dictionary, dictionary *Dictionary, block Block, rows []uint32, detail StringDetail) error {
	cursor, leaf := NewCursor(block.Data), &dictionary.leaves[0]
	d.maximumBytes, output.Codes = block.MaximumBytes, column.Resize(output.Codes, block.RowCount)
	decodeIntegers(&d.integers, &cursor, output.Codes, 0)
	if !d.readLiterals(&cursor, leaf, output.Codes, detail) {
		return cursor.Err()
	}
	if detail == StringEmptiness {
		d.literals.symbols = nil // A string is empty if it has no codes.
	}
	d.lengths = d.literals.measureLengths(d.lengths)
	replaceCodesWithLengths(output.Codes, leaf.getSharedLengths(), d.lengths, detail)
	if rows != nil {
		output.Codes, d.lengths = column.GatherValues(d.lengths, output.Codes, rows), output.Codes
	}
	buildPlaceholders(output)
	return cursor.Finish()
}

// replaceCodesWithLengths takes two results of measureLengths. It has no branch, because literals are unpredictable.
func replaceCodesWithLengths(codes, sharedLengths, literalLengths []uint32, detail StringDetail) {
	literalCode, literalCount, limit := uint32(len(sharedLengths)-1), uint32(0), ^uint32(0)
	if detail == StringEmptiness {
		limit = 1
	}
	for row, code := range codes {
		isLiteral := uint32(convertBool(code == literalCode))
		codes[row] = min(sharedLengths[code]|literalLengths[literalCount]&-isLiteral, limit)
		literalCount += isLiteral
	}
}

// buildPlaceholders turns the lengths in output.Codes into the codes of values with those lengths.
func buildPlaceholders(output *column.Dictionary) {
	values := resetStrings(output.Values)
	if len(output.Codes) == 0 {
		return
	}
	appendValue := func(length uint32) {
		values.Data, _ = extendValues(values.Data, int(length))
		values.FinishValue()
	}
	_, maximumLength := simd.FindBounds(output.Codes)
	for length := range min(maximumLength, maximumIndexedLength) + 1 {
		appendValue(length)
	}
	if maximumLength <= maximumIndexedLength {
		return
	}
	codeByLength := map[uint32]uint32{}
	for row, length := range output.Codes {
		if length <= maximumIndexedLength {
			continue
		}
		if codeByLength[length] == 0 {
			codeByLength[length] = uint32(values.Len())
			appendValue(length)
		}
		output.Codes[row] = codeByLength[length]
	}
}

// measureLengths returns the decoded length of each string, and then 0. It reuses the capacity of buffer.
func (l *stringList) measureLengths(buffer []uint32) []uint32 {
	offsets, lengths := l.values.Offsets, column.Resize(buffer, l.values.Len())
	if l.symbols == nil {
		simd.ComputeDeltas(lengths, offsets, 0)
		return append(lengths, 0)
	}
	for index := 0; index < len(lengths); index++ {
		if simd.HasAVX512 {
			index += sumLengthsAVX512(lengths[index:], l.values.Data, offsets[index:], &l.symbols.lengths)
		}
		if index < len(lengths) {
			lengths[index] = l.symbols.sumLengths(l.values.Get(index))
		}
	}
	return append(lengths, 0)
}

// sumLengthsAVX512 is sumLengths for each string between valid offsets. It returns the count of strings before the first one that has
// an escaped escapeCode, or an escape at the end of a vector.
//
//go:noescape
func sumLengthsAVX512(lengths []uint32, data []byte, offsets []uint32, symbolLengths *[256]uint8) int

// sumLengths returns the decoded length of codes.
func (t *symbolTable) sumLengths(codes []byte) (sum uint32) {
	for index := 0; index < len(codes); index++ {
		sum += uint32(t.lengths[codes[index]])
		if codes[index] == escapeCode {
			sum, index = sum+1, index+1
		}
	}
	return sum
}
