package sql

import (
	"encoding/hex"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

type tokenKind uint8

const (
	tokenEnd     tokenKind = iota
	tokenInvalid           // text is the cause.
	tokenWord
	tokenQuotedName // text is unquoted.
	tokenString     // text is unquoted.
	tokenNumber
	tokenSymbol
)

// token covers the bytes [start, end) of the statement.
type token struct {
	kind       tokenKind
	text       string
	start, end int
}

// is reports whether t is the given symbol or, in any letter case, the given keyword.
func (t token) is(text string) bool {
	return t.kind == tokenSymbol && t.text == text || t.kind == tokenWord && strings.EqualFold(t.text, text)
}

func (t token) isName() bool { return t.kind == tokenWord || t.kind == tokenQuotedName }

// symbols lists a symbol before its prefixes.
var symbols = strings.Fields(`<=> <= >= <> != == -> :: || ( ) [ ] { } , . ; + - * / % = < > ? :`)

func isDigit(c byte) bool { return c >= '0' && c <= '9' }

func isWordByte(c byte) bool {
	return c == '_' || c == '$' || isDigit(c) || c >= 'a' && c <= 'z' || c >= 'A' && c <= 'Z'
}

// skipWhile returns the first offset at or after offset whose byte does not match.
func skipWhile(text string, offset int, matches func(byte) bool) int {
	for offset < len(text) && matches(text[offset]) {
		offset++
	}
	return offset
}

// scanToken returns the token that follows previous.
func scanToken(text string, previous token) token {
	start, ok := skipSpaceAndComments(text, previous.end)
	if !ok {
		return token{tokenInvalid, "the comment is not closed", start, len(text)}
	}
	if start == len(text) {
		return token{tokenEnd, "", start, start}
	}
	rest := text[start:]
	followsValue := start == previous.end && (previous.isName() || previous.kind == tokenNumber || previous.is(")") || previous.is("]"))
	switch first := rest[0]; {
	case first == '\'':
		return scanQuoted(text, start, tokenString)
	case first == '"' || first == '`':
		return scanQuoted(text, start, tokenQuotedName)
	case (first == 'x' || first == 'X') && strings.HasPrefix(rest[1:], "'"):
		return scanHexString(text, start)
	case isDigit(first) || first == '.' && len(rest) > 1 && isDigit(rest[1]) && !followsValue:
		return scanNumber(text, start, previous.is("."))
	case isWordByte(first):
		end := skipWhile(text, start, isWordByte)
		return token{tokenWord, text[start:end], start, end}
	}
	for _, symbol := range symbols {
		if strings.HasPrefix(rest, symbol) {
			return token{tokenSymbol, symbol, start, start + len(symbol)}
		}
	}
	character, size := utf8.DecodeRuneInString(rest)
	return token{tokenInvalid, "unexpected character " + strconv.QuoteRune(character), start, start + size}
}

// skipSpaceAndComments returns the offset of the next token, or of an unclosed comment and false.
func skipSpaceAndComments(text string, offset int) (int, bool) {
	const byteOrderMark = '\uFEFF'
	for offset < len(text) {
		rest := text[offset:]
		character, size := utf8.DecodeRuneInString(rest)
		switch {
		case unicode.IsSpace(character) || character == byteOrderMark:
			offset += size
		case strings.HasPrefix(rest, "--") || strings.HasPrefix(rest, "//") ||
			strings.HasPrefix(rest, "# ") || strings.HasPrefix(rest, "#!"):
			offset = skipWhile(text, offset, func(c byte) bool { return c != '\n' })
		case strings.HasPrefix(rest, "/*"):
			length := textvalue.MeasureBlockComment(rest)
			if length < 0 {
				return offset, false
			}
			offset += length
		default:
			return offset, true
		}
	}
	return offset, true
}

// scanNumber scans a number. A tuple index, as in t.1.2, has no fraction.
func scanNumber(text string, start int, isTupleIndex bool) token {
	isDigitOrSeparator := func(c byte) bool { return isDigit(c) || c == '_' }
	end := skipWhile(text, start, isDigitOrSeparator)
	if !isTupleIndex && strings.HasPrefix(text[end:], ".") {
		end = skipWhile(text, end+1, isDigitOrSeparator)
	}
	if rest := text[end:]; len(rest) > 2 && (rest[0] == 'e' || rest[0] == 'E') && (rest[1] == '-' || rest[1] == '+') {
		end += 2
	}
	end = skipWhile(text, end, isWordByte)
	return token{tokenNumber, text[start:end], start, end}
}

func scanHexString(text string, start int) token {
	result := scanQuoted(text, start+1, tokenString)
	result.start = start
	if result.kind == tokenString {
		value, err := hex.DecodeString(result.text)
		result.text = string(value)
		if err != nil {
			result.kind, result.text = tokenInvalid, "the string needs an even number of hexadecimal digits"
		}
	}
	return result
}

// escapes maps the character after a backslash to its value. A control character stands for itself. Any other keeps its backslash, so that
// LIKE patterns and regular expressions need no double escaping.
var escapes = map[byte]string{
	'a': "\a", 'b': "\b", 'e': "\x1b", 'f': "\f", 'n': "\n", 'r': "\r", 't': "\t", 'v': "\v", '0': "\x00", 'N': "",
	'\\': `\`, '\'': `'`, '"': `"`, '`': "`", '/': "/", '=': "=",
}

func scanQuoted(text string, start int, kind tokenKind) token {
	quote := text[start]
	var value strings.Builder
	for offset := start + 1; offset < len(text); {
		rest := text[offset:]
		switch {
		case rest[0] == quote && len(rest) > 1 && rest[1] == quote:
			value.WriteByte(quote)
			offset += 2
		case rest[0] == quote:
			if kind == tokenQuotedName && value.Len() == 0 {
				return token{tokenInvalid, "the name is empty", start, offset + 1}
			}
			return token{kind, value.String(), start, offset + 1}
		case rest[0] == '\\' && len(rest) > 1:
			unescaped, length := decodeEscape(rest)
			value.WriteString(unescaped)
			offset += length
		default:
			value.WriteByte(rest[0])
			offset++
		}
	}
	return token{tokenInvalid, "the quote is not closed", start, len(text)}
}

// decodeEscape returns the value and the length of the escape sequence at the start of text.
func decodeEscape(text string) (string, int) {
	if text[1] == 'x' && len(text) >= 4 {
		if value, err := hex.DecodeString(text[2:4]); err == nil {
			return string(value), 4
		}
	}
	if value, ok := escapes[text[1]]; ok {
		return value, 2
	}
	if text[1] < ' ' {
		return text[1:2], 2
	}
	return text[:2], 2
}
