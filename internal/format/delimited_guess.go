package format

import (
	"errors"
	"slices"
	"strings"
)

// This file finds the layout of CSV or TabSeparated input that is not valid as its format declares it.

const (
	// maxTitleLines is how many lines can precede the header.
	maxTitleLines = 20
	// alternativeDelimiters are tried in turn if the first lines do not fit the delimiter of the format.
	alternativeDelimiters = ",;\t|"
)

// guessLayout selects the first tokenizer that finds a header, and returns that header. Failing that, it selects the first
// that gives the first line a field for each column, preferably a valid one, and returns nil.
func (d *delimitedDecoder) guessLayout(window []byte, start int, isFinal bool) (*line, error) {
	declared, err := d.scanFilledLine(window, start)
	if errors.Is(err, errIncomplete) && !isFinal {
		return nil, err
	}
	candidates := d.listTokenizers()
	for _, candidate := range candidates {
		if d.header == noHeader && d.headerDetection == DetectNoHeader {
			break
		}
		header := d.findHeaderBelowTitle(&candidate, window, start)
		if header != nil && (candidate.delimiter == d.delimiter || !d.usesDeclaredDelimiter(window, start, header)) {
			d.tokenizer = candidate
			return header, nil
		}
	}
	fitting := slices.DeleteFunc(slices.Clone(candidates), func(candidate tokenizer) bool {
		// A delimiter that separates nothing must not join the declared fields into the value of a single column.
		first, err := candidate.scanFilledLine(window, start)
		return err != nil || d.splitsEscape(candidate, first) || !d.hasFieldForEachColumn(first) || len(d.builder.options.Fields) == 1 && declared.filledCount > 1
	})
	for _, candidate := range fitting { // The decimal comma of "980,5;1" also gives two fields.
		if d.tokenizer = candidate; d.header == noHeader && d.checkFirstRow(window[start:]) == nil {
			return nil, nil
		}
	}
	d.tokenizer = append(fitting, candidates[0])[0]
	return nil, nil
}

// listTokenizers returns the current tokenizer, and one for each of alternativeDelimiters.
func (d *delimitedDecoder) listTokenizers() []tokenizer {
	candidates := []tokenizer{d.tokenizer}
	for _, delimiter := range []byte(alternativeDelimiters) {
		candidates = append(candidates, tokenizer{dialect: dialectCSV, delimiter: delimiter, lineEnd: d.lineEnd})
	}
	return candidates
}

// splitsEscape reports whether candidate differs from TabSeparated by ending a field of first at an escaped tab or line end.
// One stray backslash would otherwise change the meaning of the quotes and escapes of all rows.
func (d *delimitedDecoder) splitsEscape(candidate tokenizer, first line) bool {
	return d.declaredTokenizer.dialect == dialectEscaped && candidate.dialect == dialectCSV &&
		(candidate.delimiter == d.declaredTokenizer.delimiter || len(first.cells) == 1) &&
		slices.ContainsFunc(first.cells, func(text string) bool { return strings.HasSuffix(text, `\`) })
}

func (d *delimitedDecoder) hasFieldForEachColumn(candidate line) bool {
	fieldCount := len(d.builder.options.Fields)
	return len(candidate.cells) >= fieldCount && strings.Join(candidate.cells[fieldCount:], "") == ""
}

// usesDeclaredDelimiter reports whether header, which another delimiter found, or a line above it can be a row under the
// declared delimiter. Such lines are reported as bad rows, and never skipped.
func (d *delimitedDecoder) usesDeclaredDelimiter(window []byte, start int, header *line) bool {
	if d.header != noHeader && header.start == start {
		return false
	}
	for start <= header.start {
		current, err := d.scanLine(window, start)
		if err != nil {
			return false
		}
		if current.filledCount > 1 && (current.start == header.start || d.header == noHeader && d.hasFieldForEachColumn(current)) {
			return true
		}
		start = skipLineEnd(window, current.end)
	}
	return false
}

// findHeaderBelowTitle returns a header that only title lines precede, or nil. A title has at most one filled cell, or
// fewer than half as many as the header.
func (d *delimitedDecoder) findHeaderBelowTitle(candidate *tokenizer, window []byte, start int) *line {
	maxTitleCellCount, titleCellCount := max(1, len(d.builder.options.Fields)/2), 0
	for lineCount := 0; lineCount <= maxTitleLines && titleCellCount <= maxTitleCellCount; lineCount++ {
		current, err := candidate.scanLine(window, start)
		if err != nil {
			return nil
		}
		isBelowTitle := titleCellCount <= min(1, current.filledCount-1) || 2*titleCellCount < current.filledCount
		if isBelowTitle && d.isHeader(current) {
			return &current
		}
		start, titleCellCount = skipLineEnd(window, current.end), max(titleCellCount, current.filledCount)
	}
	return nil
}

// followsTitleLines reports whether header is one under the current delimiter, and each line from start to it fills one cell, or
// at most half as many.
func (d *delimitedDecoder) followsTitleLines(window []byte, start int, header *line) bool {
	for {
		current, err := d.scanLine(window, start)
		if err != nil || start >= header.start {
			return err == nil && start == header.start && d.isHeader(current)
		}
		if current.filledCount > max(1, header.filledCount/2) {
			return false
		}
		start = skipLineEnd(window, current.end)
	}
}

// findHeaderBelowPaddedTitle handles the title of a spreadsheet, such as "Report,,", which by itself is valid as a row or
// as a header. It returns the first line that fills more than its first cell, if that is a header and cannot be a row.
func (d *delimitedDecoder) findHeaderBelowPaddedTitle(window []byte, start int) *line {
	for range maxTitleLines + 1 {
		current, err := d.scanLine(window, start)
		switch {
		case err != nil:
			return nil
		case current.filledCount == 0 || current.filledCount == 1 && current.cells[0] != "":
			start = skipLineEnd(window, current.end)
		case (d.header != noHeader || d.checkFirstRow(window[start:]) != nil) && d.isHeader(current):
			return &current
		default:
			return nil
		}
	}
	return nil
}

func (d *delimitedDecoder) isHeader(candidate line) bool {
	matchCount, _ := d.countColumnNames(candidate)
	// One name is also what a title or a row of strings can hold.
	return matchCount >= min(2, len(d.names.fields)) && (d.header != noHeader || 2*matchCount > candidate.filledCount)
}
