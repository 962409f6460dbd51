package sql

import (
	"regexp"
	"strings"
)

// separatorPattern matches the white space and comments between two statements.
const separatorPattern = `(?:\s|(?:--|//|#).*\n|/\*(?s:.*?)\*/)*`

var (
	delimitedFormatPattern = regexp.MustCompile(`^(?i:CSV|TSV|TabSeparated)`)
	dataTerminatorPattern  = regexp.MustCompile(`(?m)^;[ \t\r]*$`)
	// ambiguousTerminatorPattern matches a semicolon with indentation or a comment, before an INSERT, or at the end of the line before another statement.
	ambiguousTerminatorPattern = regexp.MustCompile(`(?mi)^[ \t]*;(?:[ \t]+--.*|[ \t]*(?:-- .*|#[ !].*|// .*|/\*.*)|[ \t\r]*)$` +
		`|;` + separatorPattern + `INSERT\b` + separatorPattern + `INTO\b` +
		`|;` + separatorPattern + `^[ \t]*(?:SELECT|WITH|CREATE|ALTER|DROP|TRUNCATE|RENAME|EXCHANGE|OPTIMIZE|CHECK|SYSTEM|SHOW|DESC|DESCRIBE|EXISTS|KILL|SET|USE)(?:\s+\S|\()`)
)

// SplitStatements splits a script at its semicolons and omits empty statements. rest is the text after the
// last semicolon, or empty if that holds only white space and comments. Inline CSV and TabSeparated data is not SQL, so it
// ends only at a line that holds nothing but a semicolon.
func SplitStatements(script string) (statements []string, rest string) {
	for current := scanToken(script, token{}); current.kind != tokenEnd; current = scanToken(script, current) {
		start := current.start
		current = findTerminator(script, current)
		if current.kind == tokenEnd {
			return statements, script[start:]
		}
		if current.start > start {
			statements = append(statements, script[start:current.start])
		}
	}
	return statements, ""
}

// findTerminator returns the semicolon that ends the statement whose first token is current, or the end of script.
func findTerminator(script string, current token) token {
	canHaveData := current.is("INSERT")
	for previous := current; current.kind != tokenEnd && !current.is(";"); previous, current = current, scanToken(script, current) {
		canHaveData = canHaveData && !current.is("SELECT") && !current.is("INFILE")
		if !canHaveData || !previous.is("FORMAT") || !delimitedFormatPattern.MatchString(current.text) || scanToken(script, current).is(";") {
			continue
		}
		match := dataTerminatorPattern.FindStringIndex(script[current.end:])
		if match == nil {
			return token{kind: tokenEnd}
		}
		return scanToken(script, token{end: current.end + match[0]})
	}
	return current
}

// HasAmbiguousData reports whether rest, from SplitStatements, is an INSERT whose data has a semicolon that may be meant to end it.
func HasAmbiguousData(rest string, parameters map[string]string) bool {
	statement, _ := ParseWithParameters(rest, parameters) // A statement with an error stores nothing.
	insert, isInsert := statement.(*Insert)
	return isInsert && delimitedFormatPattern.MatchString(insert.Format) && strings.Contains(rest[insert.DataOffset:], ";")
}

// HasAmbiguousTerminator reports whether the inline CSV or TabSeparated data of insert, which was parsed from text, has a line
// that can be either a row or the end of the data.
func HasAmbiguousTerminator(insert *Insert, text string) bool {
	return insert.Select == nil && delimitedFormatPattern.MatchString(insert.Format) && ambiguousTerminatorPattern.MatchString(text[insert.DataOffset:])
}
