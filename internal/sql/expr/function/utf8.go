package function

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"
	"golang.org/x/text/transform"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// A string can hold any bytes, such as a text that was cut inside a character. These functions keep such bytes, and
// count them as ClickHouse does. The standard library would replace them with U+FFFD.

func isASCII(value []byte) bool {
	return !slices.ContainsFunc(value, func(character byte) bool { return character >= utf8.RuneSelf })
}

// countCodePoints counts the bytes that do not continue a sequence.
func countCodePoints(value []byte) (count int) {
	for ; len(value) >= 8; value = value[8:] {
		word := binary.LittleEndian.Uint64(value)
		count += 8 - bits.OnesCount64(word&^(word<<1)&0x80808080_80808080) // A continuation byte starts with the bits 10.
	}
	for _, character := range value {
		count += int(column.ToByte(utf8.RuneStart(character)))
	}
	return count
}

// skipCodePoints returns the size of the first count code points. The first byte of each gives its size.
func skipCodePoints(value []byte, count int64) (offset int) {
	for ; count > 0 && offset < len(value); count-- {
		size := bits.LeadingZeros8(^value[offset])
		if size < 2 || size > utf8.UTFMax {
			size = 1
		}
		offset += size
	}
	return min(offset, len(value))
}

// sliceCodePoints is sliceBytes for code points. Unless value is ASCII, a position before its start means its start.
func sliceCodePoints(value []byte, position, count int64) []byte {
	if position == 0 || isASCII(value) {
		return sliceBytes(value, position, count)
	}
	start, remainingCount := len(value), -max(position, -math.MaxInt64)
	if position > 0 {
		start, remainingCount = skipCodePoints(value, position-1), max(int64(countCodePoints(value))-(position-1), 0)
	}
	for ; position < 0 && start > 0; start-- {
		position += int64(column.ToByte(utf8.RuneStart(value[start-1])))
	}
	if count < 0 {
		count += remainingCount
	}
	return value[start : start+skipCodePoints(value[start:], count)]
}

// defineUnicodeCase defines a function that applies Unicode's full case mapping, in which ß becomes SS. asciiCase is
// the same case in package unicode.
func defineUnicodeCase(name string, newCaser func(language.Tag, ...cases.Option) cases.Caser, asciiCase int) definition {
	var asciiMapping [utf8.RuneSelf]byte
	for character := range asciiMapping {
		asciiMapping[character] = byte(unicode.To(asciiCase, rune(character)))
	}
	return definition{name, 1, 1, 0, func(b *Builder, arguments []*Node) *Node {
		b.requireKinds(column.Kind.IsString, arguments...)
		return b.apply(column.String, buildStrings(func(operands []column.Vector) rowAppender {
			values, caser := readStrings(operands[0]), newCaser(language.Und)
			return func(buffer []byte, row int) []byte {
				value := values.get(row)
				if !isASCII(value) {
					buffer, _, _ = transform.Append(caser, buffer, value) // A caser accepts any input.
					return buffer
				}
				for _, character := range value {
					buffer = append(buffer, asciiMapping[character])
				}
				return buffer
			}
		}), arguments...)
	}}
}

// newCaseFolder returns a function that appends a value with the lower case of each letter. With keepsSizes, it omits the letters
// whose lower case has another size. As in ClickHouse, such a letter must also be the upper case of its lower case, unlike the Kelvin sign.
func newCaseFolder(keepsSizes bool) func(buffer, value []byte) []byte {
	return func(buffer, value []byte) []byte {
		for len(value) > 0 {
			character, size := utf8.DecodeRune(value)
			lower := unicode.ToLower(character)
			if utf8.RuneLen(lower) == size || !keepsSizes && lower != character && (unicode.ToUpper(lower) == character || character == 'ẞ') {
				buffer = utf8.AppendRune(buffer, lower)
			} else {
				buffer = append(buffer, value[:size]...)
			}
			value = value[size:]
		}
		return buffer
	}
}
