package jsontext

import (
	"bytes"
	"strconv"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// maximumDepth is the nesting of values up to which a document is valid.
const maximumDepth = 1024

// Parse returns the value of document, or an absent value if document is not valid. Beyond the grammar, which is all that
// encoding/json checks, it requires valid UTF-8, paired surrogates, and numbers that fit 64 bits.
func Parse(document []byte) Value {
	document = bytes.TrimPrefix(document, []byte("\uFEFF"))
	start := skipSpace(document, 0)
	end := validateValue(document, start, 0)
	if end == invalid || skipSpace(document, end) < len(document) || !utf8.Valid(document) {
		return nil
	}
	return document[start:end]
}

// invalid is the result of a validate function for invalid text. Otherwise it returns the index after what it has read.
const invalid = -1

// getByte returns text[index], or 0 at the end of text and for the index invalid.
func getByte(text []byte, index int) byte {
	if uint(index) < uint(len(text)) {
		return text[index]
	}
	return 0
}

func skipSpace(text []byte, index int) int {
	const spaceBits = 1<<' ' | 1<<'\t' | 1<<'\r' | 1<<'\n'
	for uint64(spaceBits)>>getByte(text, index)&1 != 0 {
		index++
	}
	return index
}

func validateValue(text []byte, index, depth int) int {
	if depth >= maximumDepth {
		return invalid
	}
	switch getByte(text, index) {
	case '"':
		return validateString(text, index)
	case '[':
		return validateMembers(text, index, ']', depth+1)
	case '{':
		return validateMembers(text, index, '}', depth+1)
	case 't', 'f', 'n':
		for _, word := range [...]string{"true", "false", "null"} {
			if bytes.HasPrefix(text[index:], []byte(word)) {
				return index + len(word)
			}
		}
	}
	return validateNumber(text, index)
}

func validateMembers(text []byte, index int, closing byte, depth int) int {
	index = skipSpace(text, index+1)
	if getByte(text, index) == closing {
		return index + 1
	}
	for {
		if closing == '}' {
			index = skipSpace(text, validateString(text, index))
			if getByte(text, index) != ':' {
				return invalid
			}
			index = skipSpace(text, index+1)
		}
		index = skipSpace(text, validateValue(text, index, depth))
		switch getByte(text, index) {
		case closing:
			return index + 1
		case ',':
			index = skipSpace(text, index+1)
		default:
			return invalid
		}
	}
}

func validateString(text []byte, index int) int {
	if getByte(text, index) != '"' {
		return invalid
	}
	for index++; index < len(text) && text[index] >= ' '; index++ {
		switch text[index] {
		case '"':
			return index + 1
		case '\\':
			character, rest := decodeEscape(text[index+1:])
			if character == invalid {
				return invalid
			}
			index = len(text) - len(rest) - 1
		}
	}
	return invalid
}

func validateDigits(text []byte, index int) int {
	if getByte(text, index)-'0' > 9 {
		return invalid
	}
	for getByte(text, index)-'0' <= 9 {
		index++
	}
	return index
}

func validateNumber(text []byte, start int) int {
	index := start + int(column.ToByte(getByte(text, start) == '-'))
	if getByte(text, index) == '0' {
		index++
	} else {
		index = validateDigits(text, index)
	}
	if getByte(text, index) == '.' {
		index = validateDigits(text, index+1)
	}
	hasExponent := getByte(text, index) == 'e' || getByte(text, index) == 'E'
	if hasExponent {
		sign := getByte(text, index+1)
		index = validateDigits(text, index+1+int(column.ToByte(sign == '+' || sign == '-')))
	}
	if index == invalid || (hasExponent || index-start > maximumSafeDigits) && !Value(text[start:index]).isInRange() {
		return invalid
	}
	return index
}

func (v Value) isInRange() bool {
	var err error
	if kind := v.GetKind(); kind == Double {
		_, err = strconv.ParseFloat(string(v), 64)
	} else if kind == UInt64 {
		_, err = strconv.ParseUint(string(v), 10, 64)
	}
	return err == nil
}
