package format

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// line is a tokenized line near the start of the input.
type line struct {
	cells       []string // Unescaped.
	start, end  int      // end is the index of the line end.
	filledCount int      // Of cells that are not empty.
}

func (t *tokenizer) scanLine(window []byte, start int) (line, error) {
	result := line{start: start, end: start - 1}
	for len(result.cells) == 0 || window[result.end] == t.delimiter {
		field, length, err := t.scanCell(window[result.end+1:])
		if err != nil {
			return result, err
		}
		if len(result.cells) > nativeblock.MaxColumnCount {
			return result, fmt.Errorf("the line has more than %d fields", nativeblock.MaxColumnCount)
		}
		if t.dialect == dialectEscaped {
			field.text = textvalue.AppendUnescaped(nil, field.text)
		}
		if !field.isEmpty() {
			result.filledCount++
		}
		result.cells, result.end = append(result.cells, string(field.text)), result.end+1+length
	}
	if window[result.end] == '\r' && result.end+1 == len(window) {
		return result, errIncomplete
	}
	return result, nil
}

// decodeHeader reads the input as its format declares it. Only if the first line is not what the format declares does it
// look for another delimiter, a header or title lines.
func (d *delimitedDecoder) decodeHeader(window []byte, isFinal bool) (int, error) {
	d.tokenizer, d.headerLine = d.declaredTokenizer, nil // A shorter window can have changed them.
	d.lineEnd = d.detectLineEnd(window, isFinal)
	start, err := d.skipPreamble(window, isFinal)
	if err != nil {
		return 0, err
	}
	if isFinal && start == len(window) && d.skippedLineCount > 0 {
		if err := d.checkSkippedInput(window); err != nil {
			return 0, err
		}
	}
	findHeader := d.findRequiredHeader
	if d.header == noHeader {
		findHeader = d.findOptionalHeader
	}
	header, err := findHeader(window, start, isFinal)
	if err != nil || header == nil {
		return start, err
	}
	if err := d.checkHeaderLine(window, *header, isFinal); err != nil {
		return 0, err
	}
	return d.applyHeader(window, *header, isFinal)
}

// detectLineEnd returns a carriage return for input that has those and no line feed, unless they are in the values of one row.
func (d *delimitedDecoder) detectLineEnd(window []byte, isFinal bool) byte {
	text := window[:len(window)-1] // The last byte can be the line feed that the reader adds.
	if d.dialect == dialectRaw || bytes.IndexByte(text, '\n') >= 0 || bytes.IndexByte(text[:max(len(text)-1, 0)], '\r') < 0 {
		return '\n'
	}
	fields := d.builder.options.Fields
	isOneRow := bytes.Count(text, []byte{d.delimiter}) == len(fields)-1 && (len(fields) > 1 || isFinal && fields[0].Type.Kind.IsString())
	if isOneRow && d.dialect == dialectEscaped && d.header == noHeader && text[len(text)-1] != '\r' {
		return '\n'
	}
	return '\r'
}

// skipPreamble consumes the lines that the options skip, and the sep= line of spreadsheets.
func (d *delimitedDecoder) skipPreamble(window []byte, isFinal bool) (start int, err error) {
	for range d.skippedLineCount {
		length := bytes.IndexByte(window[start:], d.lineEnd) + 1
		if skipped, err := d.scanLine(window, start); d.dialect == dialectCSV && err == nil { // A quoted field can hold line ends.
			length = skipLineEnd(window, skipped.end) - start
		} else if errors.Is(err, errIncomplete) && !isFinal {
			return 0, err
		}
		if length == 0 && isFinal {
			return len(window), nil
		} else if length == 0 {
			return 0, errIncomplete
		}
		start += length
	}
	const prefix = "sep="
	if rest, ok := bytes.CutPrefix(window[start:], []byte(prefix)); ok && d.dialect == dialectCSV && len(rest) > 1 &&
		strings.IndexByte(alternativeDelimiters, rest[0]) >= 0 && d.isLineEnd(rest[1]) {
		d.delimiter, start = rest[0], skipLineEnd(window, start+len(prefix)+1)
	}
	return start, nil
}

// findOptionalHeader returns nil if input in a format without names starts with its rows.
func (d *delimitedDecoder) findOptionalHeader(window []byte, start int, isFinal bool) (*line, error) {
	d.setColumns(d.builder.selectAllFields())
	rowErr := d.checkFirstRow(window[start:])
	switch {
	case errors.Is(rowErr, errIncomplete) && !isFinal:
		return nil, rowErr
	case rowErr != nil:
		return d.guessLayout(window, start, isFinal)
	case d.headerDetection == DetectNoHeader:
		return nil, nil
	}
	if d.skipsEmptyLines {
		start = len(window) - len(bytes.TrimLeft(window[start:], "\r\n"))
	}
	first, err := d.scanLine(window, start)
	if err != nil {
		return nil, err
	}
	// CSV output quotes everything but numbers and booleans, so it never has a row of other unquoted names.
	isUnquotedCSV := d.dialect == dialectCSV && bytes.IndexByte(window[first.start:first.end], '"') < 0
	startsWithString := d.columns[0].baseType.Kind.IsString()
	if d.hasAllColumnNames(first) &&
		(d.headerDetection == DetectExactHeader || isUnquotedCSV && (startsWithString || slices.ContainsFunc(first.cells, needsQuotes))) {
		return &first, nil
	}
	if !startsWithString {
		return nil, nil
	}
	return d.findHeaderBelowPaddedTitle(window, start), nil
}

// needsQuotes reports whether text is neither a number nor a boolean as CSV output spells them.
func needsQuotes(text string) bool {
	_, err := strconv.ParseFloat(text, 64)
	return err != nil && text != "true" && text != "false"
}

// findRequiredHeader returns the first line that is not empty if it names a column.
func (d *delimitedDecoder) findRequiredHeader(window []byte, start int, isFinal bool) (*line, error) {
	first, scanErr := d.scanFilledLine(window, start)
	matchCount, exactCount := d.countColumnNames(first)
	if scanErr != nil || matchCount == 0 {
		if header, err := d.guessLayout(window, start, isFinal); header != nil || err != nil {
			return header, err
		}
	} else if exactCount == 0 { // A title such as "Revenue" resembles a column name.
		if header := d.findHeaderBelowPaddedTitle(window, start); header != nil && header.start != first.start {
			return header, nil
		}
		if header := d.findBetterHeader(window, first); header != nil && d.followsTitleLines(window, start, header) {
			return header, nil
		}
	}
	return &first, scanErr
}

// checkFirstRow returns the error of the first row of window, if it has one. It leaves the batch empty.
func (d *delimitedDecoder) checkFirstRow(window []byte) (err error) {
	if d.builder.rowCapacity == 0 && !d.builder.growRowCapacity() {
		return d.builder.reserveErr
	}
	for d.builder.rowCount == 0 && err == nil {
		if len(window) == 0 {
			return errIncomplete
		}
		var length int
		length, err = d.decodeRow(window)
		window = window[length:]
	}
	d.builder.rowCount = 0
	d.builder.rollBackRow()
	for index := range d.builder.columns {
		d.builder.columns[index].separators = separatorUsage{}
	}
	return err
}

// countColumnNames returns the count of distinct columns that candidate names, and the count of its exact names among them.
func (d *delimitedDecoder) countColumnNames(candidate line) (matchCount, exactCount int) {
	if d.names.fields == nil {
		d.names = d.builder.options.newFieldIndex(slices.Concat(d.builder.options.Fields, d.listWholeTuples()))
	}
	isMatched := make([]bool, len(d.names.fields))
	for position, name := range candidate.cells {
		if index, isExact := d.names.find([]byte(name), position); index != unknownField && !isMatched[index] {
			isExact = isExact || d.names.otherNames[name] != ""
			isMatched[index], matchCount, exactCount = true, matchCount+1, exactCount+int(column.ToByte(isExact))
		}
	}
	return matchCount, exactCount
}

func (d *delimitedDecoder) hasAllColumnNames(candidate line) bool {
	if !slices.Contains(candidate.cells, d.columns[0].field.Name) && d.builder.options.OtherNames == nil { // The usual case needs no index of names.
		return false
	}
	_, exactCount := d.countColumnNames(candidate)
	return exactCount == len(d.columns)
}

// listWholeTuples returns the tuples that a CSV header can also name as one column.
func (d *delimitedDecoder) listWholeTuples() []column.Field {
	return slices.DeleteFunc(slices.Clone(d.unflattenedFields), func(field column.Field) bool { return !isFlattened(field.Type) })
}

func (t *tokenizer) scanFilledLine(window []byte, start int) (line, error) {
	for {
		current, err := t.scanLine(window, start)
		if err != nil || current.filledCount > 0 {
			return current, err
		}
		start = skipLineEnd(window, current.end)
	}
}

// applyHeader selects the columns that names lists, and returns the index of the first row.
func (d *delimitedDecoder) applyHeader(window []byte, names line, isFinal bool) (int, error) {
	end := skipLineEnd(window, names.end)
	var typeNames []string
	if d.header != withNames {
		types, err := d.scanLine(window, end)
		if err != nil && (d.header == withNamesAndTypes || errors.Is(err, errIncomplete) && !isFinal) {
			return 0, err
		}
		if err == nil && (d.header == withNamesAndTypes || areTypeNames(types.cells)) {
			typeNames, end = types.cells, skipLineEnd(window, types.end)
		}
	}
	d.builder.options.Fields = slices.Concat(d.builder.options.Fields, d.listWholeTuples())
	columns, err := d.builder.selectFields(names.cells, typeNames)
	if err != nil {
		return 0, err
	}
	d.setColumns(columns)
	if d.checkFirstRow(window[names.start:]) != nil { // Otherwise a row can equal the header.
		d.headerLine = bytes.Clone(window[names.start:names.end])
	}
	return end, nil
}

// areTypeNames reports whether each cell is the canonical name of a type.
func areTypeNames(cells []string) bool {
	return !slices.ContainsFunc(cells, func(name string) bool {
		t, err := nativeblock.ParseType([]byte(name))
		return err != nil || t.String() != name
	})
}

func (d *delimitedDecoder) setColumns(columns []*columnBuilder) {
	d.columns = columns
	// Empty fields are ordinary values of strings and of nullable columns.
	d.skipsDelimiterLines = slices.ContainsFunc(d.builder.fields, func(field column.Field) bool {
		return !field.Type.Nullable && !isTextKind(field.Type.Kind)
	})
	d.skipsEmptyLines = len(columns) > 1 || d.skipsDelimiterLines
}

// isTextKind reports whether the empty text can be a value of kind.
func isTextKind(kind column.Kind) bool { return kind.IsString() || kind.IsEnum() }
