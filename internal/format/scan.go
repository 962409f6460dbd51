package format

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// scanKind selects the scanner for the usual spelling of a column's values.
type scanKind uint8

const (
	scanNothing scanKind = iota
	scanInteger
	scanBool
	scanFloat32
	scanFloat64
	scanDecimal
	scanDate
	scanTime
	scanString
)

func (c *columnBuilder) selectScanner() {
	switch t, kind := c.baseType, c.baseType.Kind; {
	case kind.IsSigned():
		c.scanKind, c.maxNegative = scanInteger, 1<<(8<<(kind-column.KindInt8)-1)
		c.maxPositive = c.maxNegative - 1
	case kind == column.KindBool:
		c.scanKind = scanBool
	case kind.IsUnsigned():
		c.scanKind, c.maxPositive = scanInteger, math.MaxUint64>>(64-8<<(kind-column.KindUInt8))
	case kind == column.KindFloat32:
		c.scanKind = scanFloat32
	case kind == column.KindFloat64:
		c.scanKind = scanFloat64
	case kind == column.KindDecimal && t.Precision <= 18:
		c.scanKind = scanDecimal
	case kind == column.KindString:
		c.scanKind = scanString
	case kind == column.KindDate:
		c.scanKind, c.maxPositive = scanDate, math.MaxUint16
	case kind == column.KindDate32:
		c.scanKind, c.maxPositive, c.maxNegative = scanDate, textvalue.MaxDate32, -textvalue.MinDate32
	case kind.IsTemporal():
		if zone, err := textvalue.LoadZone(t.TimeZone); err == nil {
			c.scanKind, c.maxPositive, c.zone, c.ticksPerSecond = scanTime, math.MaxUint32, zone, int64(math.Pow10(t.Scale))
		}
		if kind == column.KindDateTime64 {
			c.maxPositive, c.maxNegative = 9e9, 9e9 // This fits every scale. Other times take the general parser.
		}
	}
}

func (c *columnBuilder) store(row int, value uint64) {
	binary.LittleEndian.PutUint64(c.slots[row*c.width:], value)
}

// scanNumber stores the number or boolean in its usual spelling that starts text. It returns the length, or
// 0 if there is none or it is out of range. The caller checks that a delimiter follows.
func (c *columnBuilder) scanNumber(text []byte, row int) (length int) {
	var value uint64
	switch c.scanKind {
	case scanInteger:
		if value, length = textvalue.ScanDigits(text); length == 0 && len(text) > 1 && text[0] == '-' {
			if value, length = textvalue.ScanDigits(text[1:]); length == 0 || value > c.maxNegative {
				return 0
			}
			value, length = -value, length+1
		} else if value > c.maxPositive {
			return 0
		}
	case scanBool:
		if len(text) > 0 && text[0]|1 == '1' {
			value, length = uint64(text[0]-'0'), 1
		} else if bytes.HasPrefix(text, []byte("true")) {
			value, length = 1, len("true")
		} else if bytes.HasPrefix(text, []byte("false")) {
			length = len("false")
		}
	case scanFloat32:
		number, numberLength := textvalue.ScanFloat(text, 32)
		value, length = uint64(math.Float32bits(float32(number))), numberLength
	case scanFloat64:
		number, numberLength := textvalue.ScanFloat(text, 64)
		value, length = math.Float64bits(number), numberLength
	case scanDecimal:
		number, numberLength := textvalue.ScanDecimal(text, c.baseType.Precision, c.baseType.Scale)
		value, length = uint64(number), numberLength
	case scanTime:
		const unixTimeDigits = 10
		if value, length = textvalue.ScanDigits(text); length != unixTimeDigits || value > c.maxPositive {
			return 0
		}
		value *= uint64(c.ticksPerSecond)
	default:
		return 0
	}
	c.store(row, value)
	return length
}

// scanText is scanNumber for a context that also allows YYYY-MM-DD and YYYY-MM-DD hh:mm:ss.
func (c *columnBuilder) scanText(text []byte, row int) int {
	switch c.scanKind {
	case scanFloat32, scanFloat64, scanDecimal:
		if length := c.scanNumber(text, row); !c.hasUnrecordedNotation(text[:length]) {
			return length
		}
		return 0
	case scanDate:
		if days, ok := textvalue.ScanDate(text); ok && c.isInRange(days) {
			c.store(row, uint64(days))
			return textvalue.DateLength
		}
	case scanTime:
		seconds, ok := textvalue.ScanDateTime(text)
		if !ok {
			break
		}
		fraction, length := textvalue.ScanFraction(text[textvalue.DateTimeLength:], c.baseType.Scale)
		if length += textvalue.DateTimeLength; len(text) > length && text[length] == 'Z' {
			length++
		} else {
			seconds = c.zone.ToUnix(seconds)
		}
		if c.isInRange(seconds) {
			c.store(row, uint64(seconds*c.ticksPerSecond)+fraction)
			return length
		}
	}
	return c.scanNumber(text, row)
}

func (c *columnBuilder) isInRange(daysOrSeconds int64) bool {
	return daysOrSeconds >= -int64(c.maxNegative) && daysOrSeconds <= int64(c.maxPositive)
}

// scanQuotedText is scanText between quotes. text starts with the opening quote.
func (c *columnBuilder) scanQuotedText(text []byte, row int) int {
	if length := c.scanText(text[1:], row); length > 0 && length+1 < len(text) && text[length+1] == text[0] {
		return length + 2
	}
	return 0
}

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
		values.Data = append(column.Grow(values.Data, length), text[:length]...)
	}
	values.FinishValue()
}

// markBytes sets the high bit of the first byte of word that equals character. Later bits are unspecified.
func markBytes(word uint64, character byte) uint64 {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	word ^= ones * uint64(character)
	return (word - ones) &^ word & highBits
}
