package format

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"lodestone.example/lodestone/internal/column"
)

// appendUntil appends the bytes of text before the first of three stop bytes, and returns their count,
// which is len(text) if there is no stop byte. It copies and tests eight bytes at a time.
func appendUntil(buffer, text []byte, stopA, stopB, stopC byte) ([]byte, int) {
	length := 0
	for ; length+8 <= len(text); length += 8 {
		if cap(buffer)-len(buffer) < 8 {
			buffer = slices.Grow(buffer, max(len(buffer), 256))
		}
		word := binary.LittleEndian.Uint64(text[length:])
		binary.LittleEndian.PutUint64(buffer[len(buffer):len(buffer)+8], word)
		if matches := markBytes(word, stopA) | markBytes(word, stopB) | markBytes(word, stopC); matches != 0 {
			count := bits.TrailingZeros64(matches) / 8
			return buffer[:len(buffer)+count], length + count
		}
		buffer = buffer[:len(buffer)+8]
	}
	for ; length < len(text) && text[length] != stopA && text[length] != stopB && text[length] != stopC; length++ {
		buffer = append(buffer, text[length])
	}
	return buffer, length
}

// appendPrefix appends text[:length] as a value. A short value is copied with a constant size, which compiles
// to a few moves with no call and no branch on the length.
func appendPrefix(values *column.Strings, text []byte, length int) {
	const shortBytes = 64
	if start := len(values.Data); length <= shortBytes && len(text) >= shortBytes && cap(values.Data)-start >= shortBytes {
		value := [shortBytes]byte(text)
		*(*[shortBytes]byte)(values.Data[start : start+shortBytes]) = value
		values.Data = values.Data[:start+length]
	} else {
		values.Data = append(values.Data, text[:length]...)
	}
	values.FinishValue()
}

// markBytes sets the high bit of the first byte of word that equals character. Later bits are unspecified.
func markBytes(word uint64, character byte) uint64 {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	word ^= ones * uint64(character)
	return (word - ones) &^ word & highBits
}
