package sql

import "strings"

// HideLiterals returns text with a question mark for each string and number, and without comments. It needs no valid syntax.
func HideLiterals(text string) string {
	var result strings.Builder
	var previous token
	for next := scanToken(text, previous); next.kind != tokenEnd && next.kind != tokenInvalid; previous, next = next, scanToken(text, next) {
		if next.start > previous.end && previous.end > 0 {
			result.WriteByte(' ')
		}
		if next.kind == tokenString || next.kind == tokenNumber {
			result.WriteByte('?')
		} else {
			result.WriteString(text[next.start:next.end])
		}
	}
	return result.String()
}

// HasKeyword reports whether a word of text is keyword, in any letter case.
func HasKeyword(text, keyword string) bool {
	for next := scanToken(text, token{}); next.kind != tokenEnd && next.kind != tokenInvalid; next = scanToken(text, next) {
		if next.is(keyword) {
			return true
		}
	}
	return false
}

// GetFirstWord returns the keyword with which a statement begins, or the empty string.
func GetFirstWord(text string) string {
	if first := scanToken(text, token{}); first.kind == tokenWord {
		return first.text
	}
	return ""
}
