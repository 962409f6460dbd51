package format

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// dialect says how a field protects the delimiter and the line end.
type dialect uint8

const (
	dialectCSV     dialect = iota // Double quotes.
	dialectEscaped                // Backslashes.
	dialectRaw                    // It cannot.
)

// cell is one field of a line.
type cell struct {
	text     []byte // Without quotes. Backslash escapes are not decoded.
	isQuoted bool
}

func (c cell) isEmpty() bool { return !c.isQuoted && len(bytes.TrimSpace(c.text)) == 0 }

// tokenizer splits the lines of CSV or TabSeparated input.
type tokenizer struct {
	dialect   dialect
	delimiter byte
	// lineEnd is a line feed, or a carriage return for input without line feeds. In CSV both end a line.
	lineEnd byte
	scratch []byte
}

func (t *tokenizer) isLineEnd(character byte) bool {
	return character == '\n' || character == '\r' && (t.dialect == dialectCSV || t.lineEnd == '\r')
}

func (t *tokenizer) skipBlanks(text []byte, position int) int {
	for position < len(text) && (text[position] == ' ' || text[position] == '\t') && text[position] != t.delimiter {
		position++
	}
	return position
}

// scanCell returns the field that starts text, valid until the next call, and the index of the delimiter
// or the line end that follows it.
func (t *tokenizer) scanCell(text []byte) (result cell, end int, err error) {
	if t.dialect == dialectCSV {
		if end = t.skipBlanks(text, 0); end < len(text) && text[end] == '"' {
			return t.scanQuotedCell(text, end)
		}
	}
	start := end
	for ; end < len(text) && text[end] != t.delimiter && !t.isLineEnd(text[end]); end++ {
		if text[end] == '\\' && t.dialect == dialectEscaped {
			end++
		}
	}
	if end >= len(text) {
		return cell{}, 0, errIncomplete
	}
	if result.text = text[start:end]; t.dialect == dialectCSV {
		result.text = bytes.TrimRight(result.text, " \t")
	} else if text[end] == '\n' {
		result.text = bytes.TrimSuffix(result.text, []byte{'\r'})
	}
	return result, end, nil
}

var errUnclosedQuote = fmt.Errorf("%w: the field has no closing quote", errIncomplete)

func (t *tokenizer) scanQuotedCell(text []byte, position int) (cell, int, error) {
	t.scratch = t.scratch[:0]
	for {
		start := position + 1
		length := bytes.IndexByte(text[start:], '"')
		if position = start + length + 1; length < 0 || position == len(text) {
			return cell{}, 0, errUnclosedQuote
		}
		if t.scratch = append(t.scratch, text[start:start+length]...); text[position] != '"' {
			break
		}
		t.scratch = append(t.scratch, '"')
	}
	switch position = t.skipBlanks(text, position); {
	case position == len(text):
		return cell{}, 0, errIncomplete
	case text[position] != t.delimiter && !t.isLineEnd(text[position]):
		return cell{}, 0, fmt.Errorf("expected %q or a line end after the closing quote, found %s", t.delimiter, quoteLine(text[position:]))
	}
	return cell{text: t.scratch, isQuoted: true}, position, nil
}

// quoteLine quotes the start of text, up to its first line end, for an error message.
func quoteLine(text []byte) string {
	if end := bytes.IndexAny(text, "\r\n"); end >= 0 {
		text = text[:end]
	}
	return textvalue.QuoteExcerpt(text)
}

// skipLineEnd returns the index after the line end at position.
func skipLineEnd(text []byte, position int) int {
	if text[position] == '\r' && position+1 < len(text) && text[position+1] == '\n' {
		return position + 2
	}
	return position + 1
}

// delimitedDecoder decodes CSV and TabSeparated.
type delimitedDecoder struct {
	tokenizer
	declaredTokenizer tokenizer
	headerDetection   HeaderDetection
	builder           *batchBuilder
	header            headerKind
	skippedLineCount  uint64
	// unflattenedFields are the columns of the insert if the builder's options hold flattened tuples.
	unflattenedFields []column.Field

	names   fieldIndex       // Set on first use.
	columns []*columnBuilder // For each field of a line; nil for one to skip.
	// headerLine is the text of the header without its line end, to recognize it in concatenated files.
	headerLine []byte
	// skipsDelimiterLines makes a line of only delimiters an empty line instead of a row of defaults.
	skipsDelimiterLines bool
	skipsEmptyLines     bool
}

func defineDelimitedReader(dialect dialect, header headerKind) func(io.Reader, ReaderOptions) Reader {
	return func(source io.Reader, options ReaderOptions) Reader {
		return newDelimitedReader(dialect, header, source, options, nil)
	}
}

func newDelimitedReader(dialect dialect, header headerKind, source io.Reader, options ReaderOptions, unflattenedFields []column.Field) Reader {
	name, delimiter, skippedLineCount, detection := "TabSeparated", byte('\t'), options.SkipFirstTSVLines, options.TSVHeaderDetection
	if dialect == dialectCSV {
		name, delimiter, skippedLineCount, detection = "CSV", cmp.Or(options.CSVDelimiter, ','), options.SkipFirstCSVLines, options.CSVHeaderDetection
	}
	reader := newRowReader(name, true, source, options)
	reader.hasEscapes = dialect == dialectEscaped
	reader.decoder = &delimitedDecoder{
		declaredTokenizer: tokenizer{dialect: dialect, delimiter: delimiter}, headerDetection: detection,
		builder: &reader.builder, header: header, skippedLineCount: skippedLineCount, unflattenedFields: unflattenedFields,
	}
	return reader
}

func (d *delimitedDecoder) checkEnd() error { return nil }

func (d *delimitedDecoder) decodeRow(window []byte) (int, error) {
	if first := window[0]; first <= ' ' || first == d.delimiter || len(d.headerLine) > 0 && first == d.headerLine[0] || first == byteOrderMark[0] {
		if length, err := d.skipNonDataLine(window); length > 0 || err != nil {
			return length, err
		}
	}
	row, position, lastIndex := d.builder.rowCount, 0, len(d.columns)-1
	for index, c := range d.columns {
		length := -1
		if c != nil && position < len(window) {
			// An unsigned integer followed by the delimiter is the commonest field, so it skips the dispatch.
			if c.scanKind == scanInteger && index != lastIndex {
				value, digitCount := textvalue.ScanDigits(window[position:])
				if end := position + digitCount; digitCount > 0 && end < len(window) && window[end] == d.delimiter && value <= c.maxPositive {
					c.store(row, value)
					position = end + 1
					continue
				}
			}
			length = d.scanField(c, window[position:], row)
		}
		if end := position + length; length < 0 || end >= len(window) ||
			window[end] != d.delimiter && window[end] != '\n' && (window[end] != '\r' || end+1 == len(window) || window[end+1] != '\n') {
			var err error
			if c != nil {
				length, err = d.decodeField(c, window[position:])
			}
			if c == nil || err != nil && c.discardValue(err) {
				length, err = d.skipField(index, window[position:])
			}
			if err != nil {
				return 0, c.describeError(err)
			}
		}
		if position += length; index == lastIndex {
			break
		}
		if window[position] != d.delimiter {
			return d.finishShortRow(window, position, index+1)
		}
		position++
	}
	return d.finishRow(window, position)
}

// scanField sets a value in its usual spelling and returns its length, or -1. The value is right only if a
// delimiter or a line end follows.
func (d *delimitedDecoder) scanField(c *columnBuilder, text []byte, row int) (length int) {
	isQuoted := text[0] == '"' && d.dialect == dialectCSV
	if c.scanKind != scanString {
		if isQuoted {
			length = c.scanQuotedText(text, row)
		} else {
			length = c.scanText(text, row)
		}
		if length == 0 {
			return -1
		}
		return length
	}
	values := c.strings
	switch {
	case isQuoted:
		if length = bytes.IndexByte(text[1:], '"'); length < 0 {
			return -1
		}
		appendPrefix(values, text[1:], length)
		return length + 2
	case d.dialect == dialectCSV:
		values.Data, length = appendUntil(values.Data, text, d.delimiter, '\n', '\r')
		if length == 0 || text[0] <= ' ' || text[0] == '\\' || text[length-1] <= ' ' {
			return -1
		}
	case d.lineEnd != '\n':
		return -1
	default:
		values.Data, length = appendUntil(values.Data, text, d.delimiter, '\n', '\\')
		if length > 0 && text[length-1] == '\r' {
			return -1
		}
	}
	values.FinishValue()
	return length
}

// decodeField sets a value in any spelling, and returns the index of the delimiter or line end after it.
func (d *delimitedDecoder) decodeField(c *columnBuilder, text []byte) (int, error) {
	field, end, err := d.scanCell(text)
	if err != nil {
		return end, err
	}
	kind, value := c.baseType.Kind, field.text
	switch {
	case !field.isQuoted && string(value) == `\N`:
		return end, c.setNull()
	case len(value) == 0 && d.dialect == dialectCSV && !field.isQuoted, !isTextKind(kind) && len(bytes.TrimSpace(value)) == 0:
		c.setMissing()
		return end, nil
	case d.dialect == dialectEscaped && len(c.baseType.Elements) == 0 && bytes.IndexByte(value, '\\') >= 0:
		d.scratch = textvalue.AppendUnescaped(d.scratch[:0], value)
		value = d.scratch
	}
	if err = c.parseText(value); err == nil || kind.IsString() {
		return end, err
	}
	if len(value) > 2 && value[0] == '"' && value[len(value)-1] == '"' && c.parseText(value[1:len(value)-1]) == nil {
		return end, nil
	}
	if value = bytes.TrimSpace(value); bytes.EqualFold(value, []byte("NULL")) || c.field.Type.Nullable && slices.Contains(nullSpellings, string(value)) {
		return end, c.setNull()
	}
	return end, err
}

// nullSpellings are what other tools write for NULL. They count where the type has no such value.
var nullSpellings = []string{"", "NA", "N/A", "n/a", "#N/A", "None", "NaN", "nan"}

// finishRow consumes empty fields and the line end after the last column.
func (d *delimitedDecoder) finishRow(window []byte, position int) (int, error) {
	for window[position] == d.delimiter {
		extra, end, err := d.scanCell(window[position+1:])
		if err != nil {
			return 0, err
		}
		if len(extra.text) > 0 {
			return 0, d.columns[len(d.columns)-1].describeError(fmt.Errorf("expected %d fields and a line end, found another field %s",
				len(d.columns), textvalue.QuoteExcerpt(extra.text)))
		}
		position += 1 + end
	}
	if window[position] == '\r' && position+1 == len(window) {
		return 0, errIncomplete
	}
	d.builder.rowCount++
	return skipLineEnd(window, position), nil
}

// finishShortRow handles a line that ends after fieldCount fields.
func (d *delimitedDecoder) finishShortRow(window []byte, position, fieldCount int) (int, error) {
	for _, c := range d.columns[fieldCount:] {
		if c != nil && !c.discardValue(nil) {
			return 0, c.describeError(fmt.Errorf("the line has %d fields separated by %q, expected %d", fieldCount, d.delimiter, len(d.columns)))
		}
	}
	return d.finishRow(window, position)
}

// skipNonDataLine returns the length of the first line if it is empty or repeats the header, and else 0.
func (d *delimitedDecoder) skipNonDataLine(window []byte) (int, error) {
	if !d.skipsEmptyLines {
		return 0, nil
	}
	position := 0
	if d.headerLine != nil {
		if line := bytes.TrimPrefix(window, []byte(byteOrderMark)); bytes.HasPrefix(line, d.headerLine) {
			position = len(window) - len(line) + len(d.headerLine)
		} else if bytes.HasPrefix(d.headerLine, line) {
			return 0, errIncomplete
		}
	}
	for ; position < len(window); position++ {
		switch character := window[position]; {
		case d.isLineEnd(character):
			return skipLineEnd(window, position), nil
		case character == d.delimiter && !d.skipsDelimiterLines,
			character != d.delimiter && character != ' ' && character != '\t' && character != '\r':
			return 0, nil
		}
	}
	return 0, errIncomplete
}
