package textvalue

import (
	"bytes"
	"encoding/hex"
	"errors"
	"strings"
)

var escapeLetters = [256]byte{0: '0', '\b': 'b', '\t': 't', '\n': 'n', '\f': 'f', '\r': 'r', '\'': '\'', '\\': '\\'}

// AppendEscaped appends value with the backslash escapes of TabSeparated and of SQL strings.
func AppendEscaped(buffer, value []byte) []byte {
	start := 0
	for index, character := range value {
		if letter := escapeLetters[character]; letter != 0 {
			buffer, start = append(append(buffer, value[start:index]...), '\\', letter), index+1
		}
	}
	return append(buffer, value[start:]...)
}

// AppendQuoted appends value as a SQL string literal.
func AppendQuoted(buffer, value []byte) []byte {
	return append(AppendEscaped(append(buffer, '\''), value), '\'')
}

// AppendUnescaped appends text with its backslash escapes decoded. An unknown escape keeps its backslash.
func AppendUnescaped(buffer, text []byte) []byte {
	for {
		index := bytes.IndexByte(text, '\\')
		if index < 0 || index == len(text)-1 {
			return append(buffer, text...)
		}
		var length int
		buffer, length = appendEscapeValue(append(buffer, text[:index]...), text[index+1:])
		text = text[index+1+length:]
	}
}

// appendEscapeValue decodes the escape whose backslash precedes text, and returns its length in text.
func appendEscapeValue(buffer, text []byte) ([]byte, int) {
	const letters, values = "0abefnrtv", "\x00\a\b\x1b\f\n\r\t\v"
	letter := text[0]
	if index := strings.IndexByte(letters, letter); index >= 0 {
		return append(buffer, values[index]), 1
	}
	if letter == 'x' && len(text) >= 3 {
		if decoded, err := hex.AppendDecode(buffer, text[1:3]); err == nil {
			return decoded, 3
		}
	}
	switch {
	case letter == 'N':
		return buffer, 1
	case letter < ' ' || strings.IndexByte("\\'\"`/=", letter) >= 0:
		return append(buffer, letter), 1
	}
	return append(buffer, '\\', letter), 1
}

// ScanQuoted reads the string that starts text, whose first byte is the quote. It decodes backslash escapes
// and doubled quotes. The value refers to text if it has no escape.
func ScanQuoted(text []byte) (value []byte, length int, err error) {
	quote, start := text[0], 1
	for index := 1; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\' && index+1 < len(text):
			var escapeLength int
			value, escapeLength = appendEscapeValue(append(value, text[start:index]...), text[index+1:])
			index += escapeLength
			start = index + 1
		case character != quote:
		case index+1 < len(text) && text[index+1] == quote:
			index++
			value, start = append(value, text[start:index]...), index+1
		case start == 1:
			return text[1:index], index + 1, nil
		default:
			return append(value, text[start:index]...), index + 1, nil
		}
	}
	return nil, 0, errors.New("the string has no closing quote")
}
