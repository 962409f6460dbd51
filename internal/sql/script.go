package sql

import (
	"errors"
	"regexp"
	"strings"
)

var dataTerminatorPattern = regexp.MustCompile(`(?m)^;[ \t\r]*$`)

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

// CheckScriptData refuses text, a statement or the rest from SplitStatements, if it is an INSERT whose inline CSV or TabSeparated data
// has a semicolon or a comment line. The comment, or the statements after the semicolon, would be stored as rows.
func CheckScriptData(text string, parameters map[string]string) error {
	statement, _ := ParseWithParameters(text, parameters) // A statement with an error stores nothing.
	insert, isInsert := statement.(*Insert)
	switch {
	case !isInsert || !delimitedFormatPattern.MatchString(insert.Format):
	case strings.Contains(text[insert.DataOffset:], ";"):
		return errors.New("a semicolon in inline CSV or TSV data is ambiguous; end the data with a line that has only a semicolon, " +
			"and load rows with semicolons from a file or from standard input")
	case commentLinePattern.MatchString(text[insert.DataOffset:]):
		return errors.New("a comment line in inline CSV or TSV data is ambiguous; move it out of the data, " +
			"and load such rows from a file or from standard input")
	}
	return nil
}
