package sql

import (
	"regexp"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/sql/settings"
)

// This file finds the data in the text of an INSERT, and refuses SQL in its position, which a reader could store as rows.

const (
	// commentStartPattern matches the start of an SQL comment.
	commentStartPattern = `(?:/\*|--|//|#[ !])`
	// separatorPattern matches white space, semicolons and comments.
	separatorPattern = `(?:[\s;]|(?:--|//|#).*\n|/\*(?s:.*?)\*/)*`
	// maxInspectedDataBytes bounds the search for a SETTINGS clause.
	maxInspectedDataBytes = 4096
)

var (
	delimitedFormatPattern = regexp.MustCompile(`^(?i:CSV|TSV|TabSeparated)`)
	// selfDelimitingFormatPattern matches the formats whose readers cannot take SQL for a row.
	selfDelimitingFormatPattern = regexp.MustCompile(`^(?i:Values|JSON|NDJSON)`)
	settingsClausePattern       = regexp.MustCompile(`^` + separatorPattern + `(?i:SETTINGS)\b` + separatorPattern + "[`\"]?(\\w+)[`\"]?" + separatorPattern + `=`)
	trailingCommentPattern      = regexp.MustCompile(`^[ \t\f;]*` + commentStartPattern)
	// commentLinePattern omits "--" alone, "//host" and "#1", which are common values.
	commentLinePattern = regexp.MustCompile(`(?m)^[ \t]*(?:/\*(?s:.*?)\*/|(?:--+|//|#) +\S)`)
	sqlLinePattern     = regexp.MustCompile(`(?m)^[ \t;]*(?:` + commentStartPattern + `|(?i:SETTINGS)(?:\s+\w+\s*=|\s*$)|;\s*$)`)
)

// checkTextAfterFormat refuses a SETTINGS clause after the format name, which is the current token, and a comment on its line.
// For CSV and TabSeparated without names, it also refuses a comment that is the first line of the data.
func (p *parser) checkTextAfterFormat() {
	formatName, rest := p.token.text, p.text[p.token.end:min(p.token.end+maxInspectedDataBytes, len(p.text))]
	hasHeader := strings.Contains(strings.ToLower(formatName), "withnames")
	if match := settingsClausePattern.FindStringSubmatch(rest); match != nil {
		// On a later line, the text can be a row, unless the name is spelled like that of a setting, or the format starts with a header.
		if !strings.Contains(match[0], "\n") || strings.Contains(match[1], "_") || settings.IsKnown(match[1]) || hasHeader {
			p.fail(errcode.SyntaxError, "Syntax error: SETTINGS must precede FORMAT in an INSERT, because data follows the format name")
		}
	}
	if !strings.EqualFold(formatName, "Values") && trailingCommentPattern.MatchString(rest) {
		p.fail(errcode.SyntaxError, "Syntax error: a comment must precede FORMAT in an INSERT, because data follows the format name; "+
			"if the text is data, start it on the next line")
	}
	comment := commentLinePattern.FindStringIndex(strings.TrimLeft(rest, "; \t\r\n"))
	if comment != nil && comment[0] == 0 && delimitedFormatPattern.MatchString(formatName) && !hasHeader { // Above a header, it is a title.
		p.fail(errcode.SyntaxError, "Syntax error: a comment must precede FORMAT in an INSERT, because data follows the format name; "+
			"if the text is data, send it apart from the statement")
	}
}

// CheckDataBeforeStream is for an insert, parsed from text, whose data continues in a separate stream such as an HTTP body.
// It refuses inline data that can be SQL.
func CheckDataBeforeStream(insert *Insert, text string) error {
	data := text[insert.DataOffset:]
	if strings.TrimSpace(data) == "" || selfDelimitingFormatPattern.MatchString(insert.Format) {
		return nil
	}
	startsLine := strings.ContainsRune("\r\n", rune(text[insert.DataOffset-1]))
	if delimitedFormatPattern.MatchString(insert.Format) && startsLine && !sqlLinePattern.MatchString(data) {
		return nil
	}
	return errcode.New(errcode.SyntaxError, "Syntax error: the text %.64q after FORMAT %s would be read as data before the body; "+
		"write comments and SETTINGS before FORMAT, and send all rows in the body", strings.TrimSpace(data), insert.Format)
}

// findData returns the offset of the data that follows the statement text[:end]. Like ClickHouse, it skips blanks
// and then one line break, because the data can itself start with white space.
func findData(text string, end int) int {
	const blanks = " \t\f"
	rest := strings.TrimLeft(text[end:], blanks)
	if tail, hasSemicolon := strings.CutPrefix(rest, ";"); hasSemicolon { // At the end of the line, it ends the statement.
		switch tail := strings.TrimLeft(tail, blanks); {
		case strings.TrimSpace(tail) == "":
			return len(text)
		case tail[0] == '\r' || tail[0] == '\n':
			rest = tail
		}
	}
	return len(text) - len(strings.TrimPrefix(strings.TrimPrefix(rest, "\r"), "\n"))
}
