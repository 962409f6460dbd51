package compress

import "math/bits"

const (
	maxCodeBits                             = 15
	literalTableBits, distanceTableBits     = 12, 10
	endOfBlockSymbol                        = 256
	literalSymbolCount, distanceSymbolCount = 288, 32
	maxEntryLiterals                        = 3
)

// A decoding table maps the next bits of the input to an entry. inflate_amd64.s has the same layout.
//
//	bits 0-5    the count of input bits that the entry consumes, with the extra bits of a length or distance
//	bits 6-7    the count of literals
//	with literals:
//	bits 8-31   the literals
//	without:
//	bits 8-13   the length of the code
//	bit  15     specialFlag
//	bits 16-31  the value to which the extra bits are added
const (
	consumedBitsMask  = 63
	literalCountShift = 6
	literalCountMask  = 3 << literalCountShift
	specialFlag       = 1 << 15

	longCodeEntry   = specialFlag // The code is longer than the index of the table, or is not assigned.
	endOfBlockEntry = specialFlag | 1<<16
	invalidEntry    = specialFlag | 2<<16
)

// The entries of each alphabet of RFC 1951, without the lengths of their codes.
var (
	literalEntries = func() (entries [literalSymbolCount]uint32) {
		for symbol := range uint32(endOfBlockSymbol) {
			entries[symbol] = symbol<<8 | 1<<literalCountShift
		}
		fillRanges(entries[endOfBlockSymbol+1:285], 3, 4)
		entries[endOfBlockSymbol], entries[285], entries[286], entries[287] = endOfBlockEntry, maxMatchBytes<<16, invalidEntry, invalidEntry
		return entries
	}()
	distanceEntries = func() (entries [distanceSymbolCount]uint32) {
		fillRanges(entries[:30], 1, 2)
		entries[30], entries[31] = invalidEntry, invalidEntry
		return entries
	}()
	codeLengthEntries = func() (entries [19]uint32) {
		for symbol := range uint32(16) {
			entries[symbol] = symbol << 16
		}
		entries[16], entries[17], entries[18] = 16<<16|2, 17<<16|3, 18<<16|7
		return entries
	}()
)

// fillRanges assigns consecutive ranges from firstValue. After the first two groups, each group of symbols has one more extra bit.
func fillRanges(entries []uint32, firstValue uint32, groupSize int) {
	for index := range entries {
		extraBits := uint32(max(index/groupSize-1, 0))
		entries[index] = firstValue<<16 | extraBits
		firstValue += 1 << extraBits
	}
}

// codedEntry is an entry with the input bits that select it.
type codedEntry struct{ code, entry uint32 }

// huffmanCode is a canonical prefix code.
type huffmanCode struct {
	symbols [literalSymbolCount]codedEntry // In the order of their codes.
	starts  [maxCodeBits + 2]int           // The index in symbols of the first code of each length.
}

// assignCodes reports whether codeLengths describe a complete code. As in zlib, no symbol or one code of one bit is also valid.
func (h *huffmanCode) assignCodes(codeLengths []uint8, entries []uint32) bool {
	var counts, nextCodes [maxCodeBits + 1]int
	for _, length := range codeLengths {
		counts[length]++
	}
	codeCount := 0
	for length := 1; length <= maxCodeBits; length++ {
		nextCodes[length] = 2 * codeCount
		codeCount = nextCodes[length] + counts[length]
		h.starts[length+1] = h.starts[length] + counts[length]
	}
	if codeCount != 1<<maxCodeBits && h.starts[maxCodeBits+1] > min(counts[1], 1) {
		return false
	}
	indexes := h.starts
	for symbol, length := range codeLengths {
		if length == 0 {
			continue
		}
		entry := entries[symbol] + uint32(length)
		if entry&literalCountMask == 0 {
			entry |= uint32(length) << 8
		}
		h.symbols[indexes[length]] = codedEntry{uint32(bits.Reverse16(uint16(nextCodes[length])) >> (16 - length)), entry}
		indexes[length]++
		nextCodes[length]++
	}
	return true
}

func (h *huffmanCode) listSymbols(codeLength int) []codedEntry {
	return h.symbols[h.starts[codeLength]:h.starts[codeLength+1]]
}

// findEntry decodes one symbol without a table. A code beyond the table's index is rare, or it would be shorter.
func (h *huffmanCode) findEntry(inputBits uint64) uint32 {
	code, firstCode := 0, 0
	for length := 1; length <= maxCodeBits; length++ {
		code, inputBits = code<<1|int(inputBits&1), inputBits>>1
		symbols := h.listSymbols(length)
		if code-firstCode < len(symbols) {
			return symbols[code-firstCode].entry
		}
		firstCode = (firstCode + len(symbols)) << 1
	}
	return invalidEntry | maxCodeBits
}

// fillTable fills table, whose length is a power of two. The table for each count of bits is twice the previous one, with
// the entries that need exactly that count. Those include sequences of literals, for which it returns its scratch buffer.
func (h *huffmanCode) fillTable(table []uint32, sequences []codedEntry) []codedEntry {
	var literals [literalTableBits + 1][]codedEntry
	var sequenceEnds [literalTableBits + 1]int // Sequences that can take another literal, by their count of bits.
	table[0], sequences = longCodeEntry, sequences[:0]
	for length := 1; 1<<length <= len(table); length++ {
		copy(table[1<<(length-1):], table[:1<<(length-1)])
		symbols, literalCount := h.listSymbols(length), 0
		for _, symbol := range symbols {
			table[symbol.code] = symbol.entry
			literalCount += int(symbol.entry >> literalCountShift & 1)
		}
		literals[length] = symbols[:literalCount]
		sequences = append(sequences, literals[length]...)
		for firstBits := 1; firstBits < length; firstBits++ {
			for _, first := range literals[firstBits] {
				restBits := length - firstBits
				for _, rest := range sequences[sequenceEnds[restBits-1]:sequenceEnds[restBits]] {
					joined := codedEntry{first.code | rest.code<<(firstBits&31), first.entry + rest.entry&0xff + rest.entry>>8<<16}
					if table[joined.code] = joined.entry; joined.entry&literalCountMask < maxEntryLiterals<<literalCountShift {
						sequences = append(sequences, joined)
					}
				}
			}
		}
		sequenceEnds[length] = len(sequences)
	}
	return sequences
}
