package format

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/format/nativeblock"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

const (
	// maxTitleLines is how many lines can precede the header.
	maxTitleLines = 20
	// alternativeDelimiters are tried in turn if the first lines do not fit the delimiter of the format.
	alternativeDelimiters = ",;\t|"
)

// line is a tokenized line near the start of the input.
type line struct {
	cells       []string // Unescaped.
	start, end  int      // end is the index of the line end.
	filledCount int      // Of cells that are not empty.
}

// layoutMatch is the result of reading the first lines with one tokenizer.
type layoutMatch uint8

const (
	matchNothing    layoutMatch = iota
	matchFieldCount             // The first line that is not empty has a field for each column.
	matchHeader
)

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

// decodeHeader finds the delimiter and the header, which formats without names can also have.
func (d *delimitedDecoder) decodeHeader(window []byte, isFinal bool) (int, error) {
	// The last byte can be the line feed that the reader adds.
	if d.lineEnd = '\n'; bytes.IndexByte(window[:len(window)-1], '\n') < 0 && bytes.IndexByte(window[:max(len(window)-2, 0)], '\r') >= 0 && d.dialect != dialectRaw {
		d.lineEnd = '\r'
	}
	start, err := d.skipPreamble(window, isFinal)
	if err != nil {
		return 0, err
	}
	if d.header == noHeader && d.startsWithData(window[start:]) {
		d.setColumns(d.builder.selectAllFields())
		return start, nil
	}
	first, match, err := d.chooseTokenizer(window, start, isFinal)
	if err != nil {
		return 0, err
	}
	if match != matchHeader && d.header == noHeader {
		d.setColumns(d.builder.selectAllFields())
		return start, nil
	}
	if match != matchHeader {
		if first, err = d.scanFilledLine(window, start); err != nil {
			return 0, err
		}
	}
	return d.applyHeader(window, first, isFinal)
}

// skipPreamble consumes the lines that the options skip, and the sep= line of spreadsheets.
func (d *delimitedDecoder) skipPreamble(window []byte, isFinal bool) (start int, err error) {
	for range d.skippedLineCount {
		length := bytes.IndexByte(window[start:], d.lineEnd) + 1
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

// startsWithData recognizes the usual input without tokenizing: a first line that starts with a digit and
// has one delimiter between each pair of columns.
func (d *delimitedDecoder) startsWithData(window []byte) bool {
	fields := d.builder.options.Fields
	firstLine, _, _ := bytes.Cut(window, []byte{d.lineEnd})
	text := bytes.TrimPrefix(firstLine, []byte{'"'})
	return len(text) > 0 && text[0]-'0' <= 9 && text[len(text)-1] > ' ' && text[len(text)-1] != d.delimiter &&
		bytes.Count(text, []byte{d.delimiter}) == len(fields)-1 &&
		!slices.ContainsFunc(fields, func(field column.Field) bool { return field.Name == "" || field.Name[0] == text[0] })
}

// chooseTokenizer keeps the tokenizer of the format unless another one fits the first lines better.
func (d *delimitedDecoder) chooseTokenizer(window []byte, start int, isFinal bool) (header line, bestMatch layoutMatch, err error) {
	index := fieldIndex{fields: slices.Concat(d.builder.options.Fields, d.listWholeTuples())}
	candidate, best := d.tokenizer, d.tokenizer
	for attempt := 0; ; attempt++ {
		first, match, err := d.matchLayout(&candidate, &index, window, start)
		if errors.Is(err, errIncomplete) && !isFinal && attempt == 0 {
			return line{}, 0, err
		}
		if match > bestMatch {
			header, bestMatch, best = first, match, candidate
		}
		if bestMatch == matchHeader || attempt == len(alternativeDelimiters) {
			break
		}
		candidate = tokenizer{dialect: dialectCSV, delimiter: alternativeDelimiters[attempt], lineEnd: d.lineEnd}
	}
	d.tokenizer = best
	return header, bestMatch, nil
}

// listWholeTuples returns the tuples that a CSV header can also name as one column.
func (d *delimitedDecoder) listWholeTuples() []column.Field {
	return slices.DeleteFunc(slices.Clone(d.unflattenedFields), func(field column.Field) bool { return !isFlattened(field.Type) })
}

// matchLayout looks for a header that only title lines precede. A title has at most one filled cell, or
// fewer than half as many as the header.
func (d *delimitedDecoder) matchLayout(candidate *tokenizer, index *fieldIndex, window []byte, start int) (line, layoutMatch, error) {
	fieldCount, match, titleCellCount := len(d.builder.options.Fields), matchNothing, 0
	for lineCount := 0; lineCount <= maxTitleLines && start < len(window); lineCount++ {
		current, err := candidate.scanLine(window, start)
		if err != nil && titleCellCount > 0 {
			break
		} else if err != nil {
			return line{}, match, err
		}
		isBelowTitle := titleCellCount <= min(1, current.filledCount-1) || 2*titleCellCount < current.filledCount
		if isBelowTitle && d.isHeader(current, index) {
			return current, matchHeader, nil
		}
		if titleCellCount == 0 && current.filledCount > 0 && len(current.cells) >= fieldCount &&
			strings.Join(current.cells[fieldCount:], "") == "" {
			match = matchFieldCount
		}
		if titleCellCount = max(titleCellCount, current.filledCount); titleCellCount > max(1, fieldCount/2) {
			break
		}
		start = skipLineEnd(window, current.end)
	}
	return line{}, match, nil
}

func (d *delimitedDecoder) isHeader(candidate line, index *fieldIndex) bool {
	matchedIndexes := map[int]bool{}
	for position, name := range candidate.cells {
		fieldIndex, isExact := index.find([]byte(name), position)
		// A lone string that resembles its column's name is more likely a value.
		if fieldIndex != unknownField && (isExact || d.header != noHeader || len(candidate.cells) > 1 || !index.fields[fieldIndex].Type.Kind.IsString()) {
			matchedIndexes[fieldIndex] = true
		}
	}
	matchCount := len(matchedIndexes)
	switch {
	case matchCount == 0:
		return false
	case matchCount == 1 && len(index.fields) > 1:
		// One name is also what a title or a row of strings can hold. A header with one known name is still
		// accepted as the first line of a format with names.
		return false
	case d.header != noHeader:
		return true
	}
	return 2*matchCount > candidate.filledCount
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
	d.headerLine = bytes.Clone(window[names.start:names.end])
	d.setColumns(columns)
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
		return !field.Type.Nullable && !field.Type.Kind.IsString() && !field.Type.Kind.IsEnum()
	})
	d.skipsEmptyLines = len(columns) > 1 || d.dialect == dialectCSV || !columns[0].baseType.Kind.IsString()
	if !d.skipsDelimiterLines {
		d.headerLine = nil // A row of strings can equal the header.
	}
}
