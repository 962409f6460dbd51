package jsontext

import "unicode/utf8"

// This file reads the start of text that is not validated.

// ReadRawPrefix returns text up to the first comma or closing brace outside strings, arrays and objects, or nil if there is none.
func ReadRawPrefix(text []byte) []byte {
	var closings []byte
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '"':
			index += measureString(text[index:]) - 1
		case character == '[':
			closings = append(closings, ']')
		case character == '{':
			closings = append(closings, '}')
		case len(closings) > 0 && character == closings[len(closings)-1]:
			closings = closings[:len(closings)-1]
		case len(closings) == 0 && (character == ',' || character == '}'):
			return text[:index]
		}
	}
	return nil
}

// ReadStringPrefix returns the characters of the string that starts text. The result can refer to text. It is nil if the
// string has no end or an invalid escape.
func ReadStringPrefix(text []byte) (result []byte) {
	if getByte(text, 0) != '"' {
		return nil
	}
	for start, index := 1, 1; index < len(text); {
		switch text[index] {
		case '"':
			if result == nil {
				return text[start:index]
			}
			return append(result, text[start:index]...)
		case '\\':
			character, rest := decodeEscape(text[index+1:])
			if character == invalid {
				return nil
			}
			result = utf8.AppendRune(append(result, text[start:index]...), character)
			start, index = len(text)-len(rest), len(text)-len(rest)
		default:
			index++
		}
	}
	return nil
}
