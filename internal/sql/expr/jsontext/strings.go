package jsontext

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// The characters with an escape of one letter, and those letters.
const (
	escapedCharacters = "\"\\\b\f\n\r\t"
	escapeLetters     = `"\bfnrt`
)

// measureString returns the length of the string that starts text, with both quotes.
func measureString(text []byte) int {
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			return index + 1
		}
	}
	return len(text)
}

// decodeEscape reads the escape that follows a backslash. character is invalid for a malformed one or an unpaired surrogate.
func decodeEscape(text []byte) (character rune, rest []byte) {
	if index := strings.IndexByte(escapeLetters+"/", getByte(text, 0)); index >= 0 {
		return rune((escapedCharacters + "/")[index]), text[1:]
	}
	character, rest = decodeCodeUnit(text, "u")
	if !utf16.IsSurrogate(character) {
		return character, rest
	}
	low, rest := decodeCodeUnit(rest, `\u`)
	if pair := utf16.DecodeRune(character, low); pair != utf8.RuneError {
		return pair, rest
	}
	return invalid, nil
}

// decodeCodeUnit reads prefix and four hexadecimal digits.
func decodeCodeUnit(text []byte, prefix string) (unit rune, rest []byte) {
	if digits, ok := bytes.CutPrefix(text, []byte(prefix)); ok && len(digits) >= 4 {
		if number, err := strconv.ParseUint(string(digits[:4]), 16, 16); err == nil {
			return rune(number), digits[4:]
		}
	}
	return invalid, nil
}

// Unquote returns the characters of a value of kind String. The result can refer to v.
func (v Value) Unquote() []byte { return ReadStringPrefix(v) }

func appendQuoted(buffer, text []byte) []byte {
	buffer = append(buffer, '"')
	for _, character := range string(text) {
		switch index := strings.IndexRune(escapedCharacters, character); {
		case index >= 0:
			buffer = append(buffer, '\\', escapeLetters[index])
		case character < ' ' || character == 0x2028 || character == 0x2029:
			buffer = fmt.Appendf(buffer, `\u%04X`, character)
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return append(buffer, '"')
}
