package format

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// This file refuses a line that names a column, but can be something else than the header. Because unknown names are skipped
// and omitted columns take defaults, such a line would lose rows or values without an error.

// numericPattern matches a number, a date or a time.
var numericPattern = regexp.MustCompile(`^\s*[-+]?\d[-+\d.,:/ TZ]*$`)

// headerMatch compares the names of a header with the columns of the insert.
type headerMatch struct {
	knownCount    int
	unknownNames  []string // Without empty ones.
	omittedFields []column.Field
}

func (o *ReaderOptions) matchHeader(names []string, wholeTuples []column.Field) (match headerMatch) {
	known, other := o.newFieldIndex(o.Fields), o.newFieldIndex(slices.Concat(o.DroppedFields, wholeTuples))
	isNamed := make([]bool, len(o.Fields))
	for position, name := range names {
		if index, _ := known.find([]byte(name), position); index != unknownField {
			isNamed[index] = true
			match.knownCount++
		} else if index, _ := other.find([]byte(name), 0); index != unknownField {
			match.knownCount++
		} else if strings.TrimSpace(name) != "" {
			match.unknownNames = append(match.unknownNames, name)
		}
	}
	for index, field := range o.Fields {
		if !isNamed[index] {
			match.omittedFields = append(match.omittedFields, field)
		}
	}
	return match
}

// checkHeaderIsNoRow refuses names that can be the first row of input without a header.
func (b *batchBuilder) checkHeaderIsNoRow(names []string, match headerMatch) error {
	otherCount := len(names) - match.knownCount
	if match.knownCount == 0 || otherCount == 0 || len(match.omittedFields) == 0 {
		return nil
	}
	isValid, hasTypedValue := b.parseAsRow(names, match)
	isWholeRow, hasNumber := isValid && len(names) == len(b.options.Fields), slices.ContainsFunc(match.unknownNames, numericPattern.MatchString)
	isRow := hasTypedValue || isWholeRow && (hasNumber || otherCount >= match.knownCount) || hasNumber && len(match.unknownNames) >= match.knownCount
	if !isRow {
		return nil
	}
	return fmt.Errorf("the line can be a row: it has %.64q, which is no column name, and lacks column %s; "+
		"add a header, use the format without WithNames, or list the columns to load in the INSERT",
		append(match.unknownNames, "")[0], match.omittedFields[0].Name)
}

// parseAsRow reports whether each of cells that has a column at its position is a value of it. If so, it also reports whether
// an unknown name is the value of a column that is not a string.
func (b *batchBuilder) parseAsRow(cells []string, match headerMatch) (isValid, hasTypedValue bool) {
	for index, field := range b.options.Fields[:min(len(cells), len(b.options.Fields))] {
		if cell := cells[index]; !field.Type.Kind.IsString() && cell != `\N` && cell != "NULL" && !slices.Contains(nullSpellings, cell) {
			if textvalue.NewParser(field.Type, b.getTextOptions())(column.NewVector(field.Type), []byte(cell)) != nil {
				return false, false
			}
			hasTypedValue = hasTypedValue || slices.Contains(match.unknownNames, cell)
		}
	}
	return true, hasTypedValue
}

// checkHeaderLine applies the checks of this file to header.
func (d *delimitedDecoder) checkHeaderLine(window []byte, header line, isFinal bool) error {
	match := d.builder.options.matchHeader(header.cells, d.listWholeTuples())
	if match.knownCount == 0 || len(match.unknownNames)+len(match.omittedFields) == 0 {
		return nil
	}
	if len(bytes.TrimSpace(window[header.end:])) == 0 {
		if !isFinal {
			return errIncomplete
		}
		if d.canBeJoinedLines(header, match) {
			return newJoinedLinesError(header)
		}
	}
	if better := d.findBetterHeader(window, header); better != nil {
		return fmt.Errorf("the line %s names a column, but so does the later line %s; remove the lines above the header, "+
			"or set input_format_csv_skip_first_lines or input_format_tsv_skip_first_lines",
			quoteLine(window[header.start:]), quoteLine(window[better.start:]))
	}
	return d.builder.checkHeaderIsNoRow(header.cells, match)
}

// canBeJoinedLines reports whether header, which is the last line of the input, can be a header and rows without their line ends.
// Each lost line end joins two fields, so a header of n names and one row leave 2n-1.
func (d *delimitedDecoder) canBeJoinedLines(header line, match headerMatch) bool {
	if len(match.unknownNames) == 0 || len(header.cells) < max(3, 2*match.knownCount-1) {
		return false
	}
	return d.builder.hasNoLineEnd || slices.ContainsFunc(match.unknownNames, func(name string) bool {
		return numericPattern.MatchString(name) || slices.ContainsFunc(match.omittedFields, func(field column.Field) bool {
			suffix, hasPrefix := strings.CutPrefix(strings.ToLower(name), strings.ToLower(field.Name))
			return hasPrefix && !strings.HasPrefix(suffix, "_") && !strings.HasPrefix(suffix, ".")
		})
	})
}

// checkSkippedInput refuses input without any line end that the options skip as a whole, if it has more fields than a row.
func (d *delimitedDecoder) checkSkippedInput(window []byte) error {
	only, err := d.scanLine(window, 0)
	if err == nil && d.builder.hasNoLineEnd && only.end == len(window)-1 && len(only.cells) > len(d.builder.options.Fields) {
		return newJoinedLinesError(only)
	}
	return nil
}

const lineEndAdvice = "curl -d removes them, and curl --data-binary keeps them"

func newJoinedLinesError(joined line) error {
	return fmt.Errorf("the input is one line of %d fields and no row, so it can have lost its line ends; %s", len(joined.cells), lineEndAdvice)
}

// isBetterHeader reports whether the line later names more columns than header, and at least minimumCount. It is also true if header
// has other cells than column names, and later repeats those names beside different cells.
func isBetterHeader(names *fieldIndex, header, later []string, minimumCount int) bool {
	named, laterNamed := names.findNamedFields(header), names.findNamedFields(later)
	if len(laterNamed) > len(named) {
		return len(laterNamed) >= minimumCount
	}
	return len(named) < len(header) && len(later) > 1 && maps.Equal(named, laterNamed) && !slices.Equal(header, later)
}

// findNamedFields returns the indexes of the fields that cells name.
func (f *fieldIndex) findNamedFields(cells []string) map[int]bool {
	indexes := map[int]bool{}
	for position, cell := range cells {
		if index, _ := f.find([]byte(cell), position); index != unknownField {
			indexes[index] = true
		}
	}
	return indexes
}

// findBetterHeader returns a line shortly after header for which isBetterHeader holds, or nil.
// header is then a title or a filter line of a report, such as "Campaign,All".
func (d *delimitedDecoder) findBetterHeader(window []byte, header line) *line {
	candidates := []tokenizer{d.tokenizer}
	if matchCount, exactCount := d.countColumnNames(header); matchCount == 1 && exactCount == 0 { // Such a title does not show the delimiter.
		candidates = d.listTokenizers()
	}
	for _, candidate := range candidates {
		minimumCount := 2
		if candidate.delimiter != d.delimiter { // A string can hold two names and that delimiter.
			minimumCount = max(2, min(3, len(d.builder.options.Fields)))
		}
		for previous, lineCount := header, 0; lineCount < maxTitleLines; lineCount++ {
			current, err := candidate.scanLine(window, skipLineEnd(window, previous.end))
			if err != nil {
				break
			}
			if isBetterHeader(&d.names, header.cells, current.cells, minimumCount) {
				return &current
			}
			previous = current
		}
	}
	return nil
}

// checkHeaderArray applies the checks of this file to the names of a JSON format. text follows the header.
func (d *jsonDecoder) checkHeaderArray(names []string, text []byte) error {
	match := d.builder.options.matchHeader(names, nil)
	for lineCount := 0; lineCount < maxTitleLines && match.knownCount > 0 && match.knownCount < len(names); lineCount++ {
		var later []string
		text = bytes.TrimLeft(text, ", \t\r\n")
		rest, err := d.unmarshalValue(text, &later)
		if err != nil { // The decoder of rows reports what is not valid.
			break
		}
		if isBetterHeader(&d.names, names, later, 2) {
			return fmt.Errorf("the first array names a column, but so does the later array %s; remove the arrays before the header", quoteLine(text))
		}
		text = rest
	}
	return d.builder.checkHeaderIsNoRow(names, match)
}
