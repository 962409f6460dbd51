package compress

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/simd"
)

const (
	historyBytes  = 32 << 10
	maxMatchBytes = 258
	// outputMarginBytes holds the longest match, and the rest of a vector.
	outputMarginBytes  = maxMatchBytes + 32
	inflateWindowBytes = historyBytes + 64<<10
)

var (
	errShortInput      = errors.New("the buffered input ends inside a DEFLATE symbol or block header")
	errBlockType       = errors.New("a DEFLATE block has the reserved type 3")
	errStoredLength    = errors.New("the length of a stored DEFLATE block does not match its complement")
	errCodeLengths     = errors.New("a DEFLATE block has invalid code lengths")
	errUnassignedCode  = errors.New("a DEFLATE block has an invalid code")
	errDistanceTooLong = errors.New("a DEFLATE match starts before the output")
)

// blockTables decodes the symbols of one block.
type blockTables struct {
	literals                  [1 << literalTableBits]uint32 // Also the lengths of matches.
	distances                 [1 << distanceTableBits]uint32
	literalCode, distanceCode huffmanCode
	scratch                   []codedEntry
}

func (t *blockTables) build(literalLengths, distanceLengths []uint8) error {
	if !t.literalCode.assignCodes(literalLengths, literalEntries[:]) || !t.distanceCode.assignCodes(distanceLengths, distanceEntries[:]) {
		return errCodeLengths
	}
	t.scratch = t.literalCode.fillTable(t.literals[:], t.scratch)
	t.distanceCode.fillTable(t.distances[:], nil)
	return nil
}

var getFixedTables = sync.OnceValue(func() *blockTables {
	repeat := func(length uint8, count int) []uint8 { return slices.Repeat([]uint8{length}, count) }
	tables := new(blockTables)
	_ = tables.build(slices.Concat(repeat(8, 144), repeat(9, 112), repeat(7, 24), repeat(8, 8)), repeat(5, distanceSymbolCount)) // Both codes are complete.
	return tables
})

// inflater decodes a DEFLATE stream (RFC 1951). It consumes no byte of its source beyond the stream. journal/inflate.md compares it with the library.
type inflater struct {
	source    *bufio.Reader
	bitOffset int // Of the next bit in the buffered input.

	// Between blocks, tables is nil and storedBytes is zero.
	tables      *blockTables
	storedBytes int
	isLastBlock bool

	dynamicTables       blockTables
	window              [inflateWindowBytes]byte
	readOffset, written int // In window. Matches can refer to all bytes before written.
	err                 error
}

func (f *inflater) reset(source *bufio.Reader) {
	f.source, f.bitOffset, f.tables, f.storedBytes, f.isLastBlock, f.readOffset, f.written, f.err = source, 0, nil, 0, false, 0, 0, nil
}

func (f *inflater) Read(destination []byte) (int, error) {
	for f.readOffset == f.written {
		if f.err != nil {
			return 0, f.err
		}
		f.err = f.fillWindow()
	}
	length := copy(destination, f.window[f.readOffset:f.written])
	f.readOffset += length
	return length, nil
}

// fillWindow decodes the buffered input. It waits for more only if that has given no output.
func (f *inflater) fillWindow() (err error) {
	if f.written > len(f.window)-outputMarginBytes {
		f.written = copy(f.window[:], f.window[f.written-historyBytes:f.written])
		f.readOffset = f.written
	}
	input, _ := f.source.Peek(f.source.Buffered())
	for err == nil && f.written <= len(f.window)-outputMarginBytes {
		switch {
		case f.tables != nil:
			err = f.decodeSymbols(input)
		case f.storedBytes > 0:
			length := copy(f.window[f.written:], input[f.bitOffset/8:min(f.bitOffset/8+f.storedBytes, len(input))])
			if f.written, f.bitOffset, f.storedBytes = f.written+length, f.bitOffset+8*length, f.storedBytes-length; length == 0 {
				err = errShortInput
			}
		case f.isLastBlock:
			f.bitOffset, err = f.bitOffset+7, io.EOF
		default:
			err = f.decodeBlockHeader(input)
		}
	}
	_, _ = f.source.Discard(f.bitOffset / 8) // These bytes are buffered.
	f.bitOffset %= 8
	if !errors.Is(err, errShortInput) {
		return err
	}
	if f.readOffset < f.written {
		return nil
	}
	_, err = f.source.Peek(f.source.Buffered() + 1)
	return rejectEOF(err)
}

// peekBits returns at least 57 bits from bitOffset. Those beyond the input are zero.
func peekBits(input []byte, bitOffset int) uint64 {
	if index := bitOffset >> 3; index+8 <= len(input) {
		return binary.LittleEndian.Uint64(input[index:]) >> (bitOffset & 7)
	}
	var word [8]byte
	copy(word[:], input[min(bitOffset>>3, len(input)):])
	return binary.LittleEndian.Uint64(word[:]) >> (bitOffset & 7)
}

// getExtraBits returns the bits between the code of entry, which starts inputBits, and the next code.
func getExtraBits(entry uint32, inputBits uint64) int {
	return int(inputBits & (1<<(entry&consumedBitsMask) - 1) >> (entry >> 8 & 63))
}

// decodeBlockHeader consumes a whole header or nothing.
func (f *inflater) decodeBlockHeader(input []byte) (err error) {
	const storedBlock, fixedBlock, dynamicBlock = 0, 1, 2
	header, bitOffset := peekBits(input, f.bitOffset), f.bitOffset+3
	var tables *blockTables
	var storedBytes uint16
	switch header >> 1 & 3 {
	case storedBlock:
		bitOffset = (bitOffset+7)&^7 + 32
		lengths := peekBits(input, bitOffset-32)
		if storedBytes = uint16(lengths); storedBytes != ^uint16(lengths>>16) {
			err = errStoredLength
		}
	case fixedBlock:
		tables = getFixedTables()
	case dynamicBlock:
		tables = &f.dynamicTables
		bitOffset, err = tables.decodeCodeLengths(input, bitOffset)
	default:
		err = errBlockType
	}
	if bitOffset > 8*len(input) {
		return errShortInput
	}
	f.bitOffset, f.tables, f.storedBytes, f.isLastBlock = bitOffset, tables, int(storedBytes), header&1 == 1
	return err
}

var codeLengthOrder = [len(codeLengthEntries)]uint8{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// decodeCodeLengths builds the tables of a dynamic block. It returns the offset of the first bit that has not affected its result.
func (t *blockTables) decodeCodeLengths(input []byte, bitOffset int) (int, error) {
	header := int(peekBits(input, bitOffset) & (1<<14 - 1))
	literalCount, distanceCount, orderCount := header&31+257, header>>5&31+1, header>>10+4
	if bitOffset += 14; literalCount > 286 || distanceCount > 30 {
		return bitOffset, errCodeLengths
	}
	var lengths [literalSymbolCount + distanceSymbolCount]uint8
	for _, symbol := range codeLengthOrder[:orderCount] {
		lengths[symbol], bitOffset = uint8(peekBits(input, bitOffset)&7), bitOffset+3
	}
	if !t.literalCode.assignCodes(lengths[:len(codeLengthEntries)], codeLengthEntries[:]) {
		return bitOffset, errCodeLengths
	}
	var table [1 << 7]uint32
	t.literalCode.fillTable(table[:], nil)
	for index := 0; index < literalCount+distanceCount; {
		inputBits := peekBits(input, bitOffset)
		entry := table[inputBits%uint64(len(table))]
		bitOffset += int(entry & consumedBitsMask)
		length, repeatCount := uint8(entry>>16), 1
		switch {
		case entry == longCodeEntry || length == 16 && index == 0:
			return bitOffset + 1, errCodeLengths
		case length == 16:
			length, repeatCount = lengths[index-1], 3+getExtraBits(entry, inputBits)
		case length > 16:
			length, repeatCount = 0, 3+8*int(length-17)+getExtraBits(entry, inputBits)
		}
		if index+repeatCount > literalCount+distanceCount {
			return bitOffset, errCodeLengths
		}
		for range repeatCount {
			lengths[index] = length
			index++
		}
	}
	if bitOffset > 8*len(input) {
		return bitOffset, errShortInput
	}
	return bitOffset, t.build(lengths[:literalCount], lengths[literalCount:literalCount+distanceCount])
}

// decodeSymbols decodes until the block or the input ends, or the window is full. It consumes only whole literals and matches.
// The assembly leaves it the symbols at the ends of the buffers, and those with a special entry.
func (f *inflater) decodeSymbols(input []byte) (err error) {
	tables, window, bitOffset, written := f.tables, f.window[:], f.bitOffset, f.written
	for {
		if simd.HasAVX2 {
			bitOffset, written = inflateAVX2(window, input, &tables.literals, &tables.distances, bitOffset, written)
		}
		if written > len(window)-outputMarginBytes {
			break
		}
		inputBits, availableBits := peekBits(input, bitOffset), uint(8*len(input)-bitOffset)
		entry := tables.literals[inputBits%(1<<literalTableBits)]
		if entry == longCodeEntry || availableBits < literalTableBits {
			entry = tables.literalCode.findEntry(inputBits)
		}
		bitCount := uint(entry & consumedBitsMask)
		if bitCount > availableBits {
			err = errShortInput
			break
		}
		if entry&literalCountMask != 0 {
			binary.LittleEndian.PutUint32(window[written:], entry>>8)
			bitOffset, written = bitOffset+int(bitCount), written+int(entry&literalCountMask>>literalCountShift)
			continue
		}
		if entry&specialFlag != 0 {
			if bitOffset, f.tables = bitOffset+int(bitCount), nil; entry>>16 != endOfBlockEntry>>16 {
				err = errUnassignedCode
			}
			break
		}
		length := int(entry>>16) + getExtraBits(entry, inputBits)
		inputBits >>= bitCount
		if entry = tables.distances[inputBits%(1<<distanceTableBits)]; entry == longCodeEntry {
			entry = tables.distanceCode.findEntry(inputBits)
		}
		start := written - int(entry>>16) - getExtraBits(entry, inputBits)
		switch bitCount += uint(entry & consumedBitsMask); {
		case bitCount > availableBits:
			err = errShortInput
		case entry&specialFlag != 0:
			err = errUnassignedCode
		case start < 0:
			err = errDistanceTooLong
		}
		if err != nil {
			break
		}
		for end := written + length; written < end; {
			written += copy(window[written:end], window[start:written])
		}
		bitOffset += int(bitCount)
	}
	f.bitOffset, f.written = bitOffset, written
	return err
}

// inflateAVX2 is the loop of decodeSymbols. It stops before a symbol that has a special entry or is invalid, in the
// last 16 bytes of input, and in the last outputMarginBytes of window.
//
//go:noescape
func inflateAVX2(window, input []byte, literals *[1 << literalTableBits]uint32, distances *[1 << distanceTableBits]uint32,
	bitOffset, written int) (nextBitOffset, nextWritten int)
