package format

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"unicode/utf16"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// MaxNestingDepth limits the nesting of JSON values and of expressions in VALUES.
const MaxNestingDepth = 256

var errTooDeep = fmt.Errorf("the nesting exceeds the limit of %d levels", MaxNestingDepth)

// The functions of this file consume the start of text and return the rest. They return errIncomplete
// wherever more input could change the result.

// cutByte consumes white space and expected.
func cutByte(text []byte, expected byte) ([]byte, error) {
	switch text = textvalue.SkipSpace(text); {
	case len(text) == 0:
		return nil, errIncomplete
	case text[0] != expected:
		return nil, fmt.Errorf("expected %q, found %s", expected, quoteLine(text))
	}
	return text[1:], nil
}

// appendJSONString decodes the string whose opening quote starts text.
func appendJSONString(buffer, text []byte) (result, rest []byte, err error) {
	text = text[1:]
	for {
		// This is appendUntil with constant stop bytes. It has no call, because some producers escape every slash.
		length := 8
		for length == 8 && len(text) >= 8 && cap(buffer)-len(buffer) >= 8 {
			word := binary.LittleEndian.Uint64(text)
			binary.LittleEndian.PutUint64(buffer[len(buffer):len(buffer)+8], word)
			length = bits.TrailingZeros64(markBytes(word, '"')|markBytes(word, '\\')) / 8
			buffer, text = buffer[:len(buffer)+length], text[length:]
		}
		if length == 8 {
			buffer, length = appendUntil(buffer, text, '"', '\\', '\\')
			text = text[length:]
		}
		if len(text) < 2 {
			return buffer, nil, errIncomplete
		}
		if text[0] == '"' {
			return buffer, text[1:], nil
		}
		if character := jsonEscapeValues[text[1]]; character != 0 {
			buffer, text = append(buffer, character), text[2:]
		} else if buffer, text, err = appendUnicodeEscape(buffer, text); err != nil {
			return buffer, nil, err
		}
	}
}

var jsonEscapeValues = [256]byte{'"': '"', '\\': '\\', '/': '/', '\'': '\'', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// appendUnicodeEscape decodes \uXXXX or a surrogate pair. A lone surrogate becomes U+FFFD.
func appendUnicodeEscape(buffer, text []byte) (result, rest []byte, err error) {
	const escapeLength = 6
	character, err := parseCodeUnit(text)
	if err != nil {
		return buffer, nil, err
	}
	if text = text[escapeLength:]; utf16.IsSurrogate(character) {
		second, err := parseCodeUnit(text)
		if errors.Is(err, errIncomplete) {
			return buffer, nil, err
		}
		if character = utf16.DecodeRune(character, second); character != utf8.RuneError {
			text = text[escapeLength:]
		}
	}
	return utf8.AppendRune(buffer, character), text, nil
}

func parseCodeUnit(text []byte) (rune, error) {
	var unit [2]byte
	if len(text) < 2 || text[0] == '\\' && text[1] == 'u' && len(text) < 6 {
		return 0, errIncomplete
	} else if text[0] == '\\' && text[1] == 'u' {
		if _, err := hex.Decode(unit[:], text[2:6]); err == nil {
			return rune(unit[0])<<8 | rune(unit[1]), nil
		}
	}
	return 0, fmt.Errorf("invalid escape sequence %q", text[:min(len(text), 6)])
}

var isTokenByte = func() (table [256]bool) {
	for _, character := range []byte("0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ+-._") {
		table[character] = true
	}
	return table
}()

// cutToken consumes a number or a word.
func cutToken(text []byte) (token, rest []byte, err error) {
	length := 0
	for length < len(text) && isTokenByte[text[length]] {
		length++
	}
	switch length {
	case len(text):
		return nil, nil, errIncomplete
	case 0:
		return nil, nil, fmt.Errorf("expected a value, found %s", quoteLine(text))
	}
	return text[:length], text[length:], nil
}

// cutJSONToken consumes a number, true, false, null, or a spelling of NaN or infinity.
func cutJSONToken(text []byte) (token, rest []byte, err error) {
	if token, rest, err = cutToken(text); err != nil {
		return nil, nil, err
	}
	switch string(bytes.TrimLeft(token, "+-")) {
	case "true", "false", "null", "NaN", "nan", "Infinity", "inf":
	default:
		if len(bytes.TrimLeft(token, "0123456789+-.eE")) > 0 {
			return nil, nil, fmt.Errorf("expected a JSON value, found %s", quoteLine(token))
		}
	}
	return token, rest, nil
}

// visitJSONList consumes an array, or an object if opening is a brace. visit consumes one element or member.
func visitJSONList(text []byte, opening byte, visit func(text []byte) (rest []byte, err error)) (rest []byte, err error) {
	closing := opening + 2 // Of both brackets and braces.
	if text, err = cutByte(text, opening); err != nil {
		return nil, err
	}
	for {
		if text = textvalue.SkipSpace(text); len(text) == 0 || text[0] == closing {
			return cutByte(text, closing)
		}
		if text, err = visit(text); err != nil {
			return nil, err
		}
		if text = textvalue.SkipSpace(text); len(text) == 0 || text[0] != ',' {
			return cutByte(text, closing)
		}
		text = text[1:]
	}
}

// cutJSONKey consumes a key, its colon and white space, and appends the key to buffer. rest is not empty.
func cutJSONKey(buffer, text []byte) (key, rest []byte, err error) {
	text = textvalue.SkipSpace(text)
	if _, err = cutByte(text, '"'); err != nil {
		return buffer, nil, err
	}
	if key, text, err = appendJSONString(buffer, text); err != nil {
		return key, nil, err
	}
	if text, err = cutByte(text, ':'); err != nil {
		return key, nil, err
	}
	if text = textvalue.SkipSpace(text); len(text) == 0 {
		return key, nil, errIncomplete
	}
	return key, text, nil
}

// jsonSkipper checks the syntax of values without keeping them.
type jsonSkipper struct {
	scratch []byte
}

// skipValue consumes the value that starts text, which is not empty.
func (s *jsonSkipper) skipValue(text []byte, depth int) (rest []byte, err error) {
	switch opening := text[0]; opening {
	case '"':
		s.scratch, rest, err = appendJSONString(s.scratch[:0], text)
	case '[', '{':
		if depth >= MaxNestingDepth {
			return nil, errTooDeep
		}
		return visitJSONList(text, opening, func(text []byte) (rest []byte, err error) {
			if opening == '{' {
				if s.scratch, text, err = cutJSONKey(s.scratch[:0], text); err != nil {
					return nil, err
				}
			}
			return s.skipValue(text, depth+1)
		})
	default:
		_, rest, err = cutJSONToken(text)
	}
	return rest, err
}
