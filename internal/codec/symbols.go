package codec

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lodestone.example/lodestone/internal/column"
)

// Symbol compression follows FSST (Boncz, Neumann and Leis, VLDB 2020): each byte of output is the code of a
// symbol of 1 to 8 bytes, or escapeCode followed by a literal byte. Any one string can be decoded alone.
const (
	escapeCode         = 255
	maximumSymbolBytes = 8
	// terminator separates strings while they are compressed. It never occurs in UTF-8. Strings that contain it
	// get another method.
	terminator = 0xff
)

// symbolTable maps codes to symbols. An unused code has length 0.
type symbolTable struct {
	values  [256]uint64 // The bytes in little-endian order.
	lengths [256]uint8
	count   int
}

func (t *symbolTable) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(t.count)), t.lengths[:t.count]...)
	for code, value := range t.values[:t.count] {
		buffer = binary.LittleEndian.AppendUint64(buffer, value)[:len(buffer)+int(t.lengths[code])]
	}
	return buffer
}

// parseSymbolTable returns nil for a table without symbols.
func parseSymbolTable(cursor *Cursor) *symbolTable {
	lengths := cursor.ReadBytes(int(cursor.ReadUint8()))
	if len(lengths) == 0 {
		return nil
	}
	table := &symbolTable{count: len(lengths)}
	for code, length := range lengths {
		if length > maximumSymbolBytes {
			cursor.Fail("symbol length %d exceeds %d", length, maximumSymbolBytes)
			return nil
		}
		var value [maximumSymbolBytes]byte
		copy(value[:], cursor.ReadBytes(int(length)))
		table.values[code], table.lengths[code] = binary.LittleEndian.Uint64(value[:]), length
	}
	return table
}

// appendDecoded appends the string that codes encode. Every sequence of codes is valid.
func (t *symbolTable) appendDecoded(output, codes []byte) []byte {
	const ones, groupCodes = 0x01010101, 4
	end := len(output)
	output = slices.Grow(output, maximumSymbolBytes*(len(codes)+groupCodes)+0x400)
	output = output[:cap(output)]
	for len(codes) > 0 {
		if len(codes) >= groupCodes {
			if group := binary.LittleEndian.Uint32(codes); (^group-ones)&group&(ones<<7) == 0 { // No escapeCode.
				// The window is long enough for any three lengths, so the stores need no bounds checks.
				window := (*[0x400]byte)(output[end:])
				first, second, third, fourth := uint8(group), uint8(group>>8), uint8(group>>16), uint8(group>>24)
				binary.LittleEndian.PutUint64(window[:], t.values[first])
				offset := t.lengths[first]
				binary.LittleEndian.PutUint64(window[offset:][:8], t.values[second])
				offset += t.lengths[second]
				binary.LittleEndian.PutUint64(window[offset:][:8], t.values[third])
				offset += t.lengths[third]
				binary.LittleEndian.PutUint64(window[offset:][:8], t.values[fourth])
				end += int(offset + t.lengths[fourth])
				codes = codes[groupCodes:]
				continue
			}
		}
		if codes[0] == escapeCode && len(codes) > 1 {
			output[end] = codes[1]
			end, codes = end+1, codes[2:]
			continue
		}
		binary.LittleEndian.PutUint64(output[end:], t.values[codes[0]])
		end, codes = end+int(t.lengths[codes[0]]), codes[1:]
	}
	return output[:end]
}

// A match is a code in bits 0 to 7, the count of output bytes in bits 8 to 11, and the count of input bytes
// in bits 12 to 15.
type match = uint16

func newMatch(code, outputBytes, inputBytes int) match {
	return match(code | outputBytes<<8 | inputBytes<<12)
}

const longSymbolSlotBits = 11

// longSymbol is a symbol of at least 3 bytes. An empty slot has mask 0 and value 1, and matches nothing.
type longSymbol struct {
	value, mask uint64
	match       match
	_           [14]byte // A power of two makes indexing a shift.
}

// symbolMatcher finds the symbol at the start of a word. It is immutable after setSymbols.
type symbolMatcher struct {
	shortMatches [1 << 16]match // By the first two bytes: the symbol of 2 bytes or 1 byte, or an escape.
	longSymbols  [1 << longSymbolSlotBits]longSymbol
	table        symbolTable
}

// getLongSymbolSlot hashes the first three bytes of word.
func getLongSymbolSlot(word uint64) uint32 {
	return uint32(word) * (0x3779b1 << 8) >> (32 - longSymbolSlotBits)
}

func (m *symbolMatcher) findMatch(word uint64) match {
	long := &m.longSymbols[getLongSymbolSlot(word)]
	result, longMatch := m.shortMatches[uint16(word)], long.match
	// A mask replaces the branch, which the data would make unpredictable.
	_, borrow := bits.Sub64(word&long.mask^long.value, 1, 0)
	return result ^ (result^longMatch)&match(-borrow)
}

// symbol is a candidate for a symbol table.
type symbol struct {
	value  uint64
	length int
}

// setSymbols fills the table from candidates, best first. It skips a long symbol whose slot is taken.
func (m *symbolMatcher) setSymbols(candidates []symbol) {
	m.table = symbolTable{}
	for slot := range m.longSymbols {
		m.longSymbols[slot] = longSymbol{value: 1}
	}
	byteMatches := m.shortMatches[:256]
	fillValues(byteMatches, newMatch(escapeCode, 2, 1))
	byteMatches[terminator] = newMatch(0, 0, 1)
	for _, candidate := range candidates {
		code := m.table.count
		if code == escapeCode {
			break
		}
		if candidate.length == 1 {
			byteMatches[candidate.value] = newMatch(code, 1, 1)
		} else if candidate.length > 2 {
			long := &m.longSymbols[getLongSymbolSlot(candidate.value)]
			if long.mask != 0 {
				continue
			}
			long.value, long.mask = candidate.value, 1<<(8*candidate.length)-1
			long.match = newMatch(code, 1, candidate.length)
		}
		m.table.values[code], m.table.lengths[code] = candidate.value, uint8(candidate.length)
		m.table.count++
	}
	for start := 256; start < len(m.shortMatches); start += 256 {
		copy(m.shortMatches[start:], byteMatches)
	}
	for code, length := range m.table.lengths {
		if length == 2 {
			m.shortMatches[m.table.values[code]] = newMatch(code, 1, 2)
		}
	}
}

const (
	laneCount = 4
	laneBytes = 1024
	// laneStride leaves room for the output of a lane, and for a finished lane to read terminators, one in
	// each step, until the slowest lane finishes.
	laneStride    = 4 * laneBytes
	laneIndexMask = laneCount*laneStride - 1
)

// symbolCompressor compresses several pieces of the input in lockstep. One match depends on the previous one
// through two loads, so a single piece would leave the processor idle for most cycles.
type symbolCompressor struct {
	input, output [laneCount*laneStride + maximumSymbolBytes]byte
	// outputPositions maps the input position of each match to its output position.
	outputPositions [laneCount * laneStride]uint16
}

// compress appends the codes of text, in which a terminator follows each string. ends holds the position of each
// terminator, and is overwritten with the end of each string's codes, counted from the first code.
func (c *symbolCompressor) compress(buffer []byte, matcher *symbolMatcher, text []byte, ends []uint32) []byte {
	firstCode := len(buffer)
	for start := 0; start < len(text); {
		pieceBytes := min(laneBytes, (len(text)-start+laneCount-1)/laneCount)
		for lane := range laneCount {
			piece := text[min(start+lane*pieceBytes, len(text)):min(start+(lane+1)*pieceBytes, len(text))]
			input := c.input[lane*laneStride:][:2*pieceBytes+32]
			fillValues(input[copy(input, piece):], terminator)
		}
		for lane, outputEnd := range c.compressLanes(matcher, uint(pieceBytes)) {
			laneStart := lane * laneStride
			for ; len(ends) > 0 && int(ends[0]) < start+pieceBytes; ends = ends[1:] {
				ends[0] = uint32(len(buffer) - firstCode + int(c.outputPositions[laneStart+int(ends[0])-start]) - laneStart)
			}
			buffer = append(buffer, c.output[laneStart:outputEnd]...)
			start += pieceBytes
		}
	}
	return buffer
}

// compressLanes returns the end of each lane's output.
func (c *symbolCompressor) compressLanes(matcher *symbolMatcher, pieceBytes uint) [laneCount]uint {
	inputs := [laneCount]uint{0, laneStride, 2 * laneStride, 3 * laneStride}
	outputs := inputs
	for min(inputs[0], inputs[1]-laneStride, inputs[2]-2*laneStride, inputs[3]-3*laneStride) < pieceBytes {
		for step := range uint(8 * laneCount) {
			lane := step % laneCount
			input, output := inputs[lane]&laneIndexMask, outputs[lane]&laneIndexMask
			word := binary.LittleEndian.Uint64(c.input[input : input+8])
			found := uint(matcher.findMatch(word))
			c.outputPositions[input] = uint16(output)
			c.output[output], c.output[output+1] = byte(found), byte(word)
			inputs[lane], outputs[lane] = input+found>>12, output+found>>8&15
		}
	}
	return outputs
}

// appendTerminated appends the given rows of values, each followed by a terminator, and fills ends with the
// positions of the terminators.
func appendTerminated(text []byte, values *column.Strings, rows, ends []uint32) []byte {
	for index, row := range rows {
		text = append(text, values.Get(int(row))...)
		ends[index] = uint32(len(text))
		text = append(text, terminator)
	}
	return text
}
