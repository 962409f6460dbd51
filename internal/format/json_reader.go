package format

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// jsonRowKind is the byte that opens a row.
type jsonRowKind byte

const (
	jsonObjectRows jsonRowKind = '{'
	jsonArrayRows  jsonRowKind = '['
)

// jsonState says what encloses the next row.
type jsonState uint8

const (
	jsonAtTopLevel  jsonState = iota
	jsonInArray               // An array of all the rows.
	jsonInData                // The "data" array of a document.
	jsonAfterData             // The members of a document after "data".
	jsonAfterResult           // Nothing may follow.
)

// maxPredictedKeys bounds the memory for predictions, with maxPredictedKeyBytes.
const maxPredictedKeys, maxPredictedKeyBytes = 4096, 256

type jsonColumn struct {
	*columnBuilder
	parseJSON   jsonParser // Created on first use.
	lastAttempt int        // The attempt that last set a value.
}

// predictedKey holds the bytes that preceded a value in the previous row, such as `,"name":`. Rows from one
// producer repeat them, so one comparison replaces tokenizing and looking up the key.
type predictedKey struct {
	prefix    []byte
	name      []byte
	column    *jsonColumn // Nil for a value to skip.
	isInexact bool        // The key only resembles the name of the column.
	// prefixMask has a bit for each byte of prefix, or is zero if scanMembersAVX2 cannot decode the member. prefix then has the capacity of a vector.
	prefixMask uint32
}

// deferredMember is a member whose key only resembles the name of its column. It counts if the object lacks the exact name.
type deferredMember struct {
	column *jsonColumn
	text   []byte // Starts with the value.
}

// jsonDecoder decodes the JSON formats. Each accepts its rows in sequence, in one array or in a document.
type jsonDecoder struct {
	jsonParserFactory
	rowKind    jsonRowKind
	header     headerKind
	isDocument bool // The format is JSON or JSONCompact.
	hasMeta    bool // The document has "meta" before "data", so it is not a row.
	state      jsonState

	columns         []*jsonColumn // For arrays, one for each element, nil for one to skip. For objects, one for each field.
	names           fieldIndex
	droppedNames    fieldIndex
	tupleFields     *fieldIndex // Of the Tuple columns. Nil until a key is unknown.
	predictions     []predictedKey
	deferredMembers []deferredMember // Of the current row.
	attempt         int              // Counts calls of decodeObject.
	setCount        int              // Of columns with a value in the current row.
	hasKnownKey     bool
	memberName      []byte // Of the member that findColumn has resolved last.
	unknownKey      string // The first one, while no key is known.
}

func defineJSONReader(rowKind jsonRowKind, header headerKind, isDocument bool) func(io.Reader, ReaderOptions) Reader {
	return func(source io.Reader, options ReaderOptions) Reader {
		reader := newRowReader("JSON", true, source, options)
		reader.decoder = &jsonDecoder{
			jsonParserFactory: jsonParserFactory{builder: &reader.builder},
			rowKind:           rowKind, header: header, isDocument: isDocument, names: options.newFieldIndex(options.Fields),
			droppedNames: fieldIndex{fields: options.DroppedFields},
		}
		return reader
	}
}

func (d *jsonDecoder) decodeHeader(window []byte, isFinal bool) (length int, err error) {
	text := textvalue.SkipSpace(window)
	var rows [2][]string
	switch {
	case len(text) == 0 && !isFinal:
		return 0, errIncomplete
	case len(text) == 0:
	case d.header != noHeader:
		for index := range d.header {
			if text, err = d.unmarshalValue(textvalue.SkipSpace(text), &rows[index]); err != nil {
				return 0, err
			}
		}
		if err := d.checkHeaderArray(rows[0], text); err != nil {
			return 0, err
		}
	case d.isDocument && text[0] == '{':
		if text, rows[0], err = d.decodeDocumentStart(text); err != nil {
			return 0, err
		}
	case text[0] == '[' && (d.rowKind == jsonObjectRows || d.isDocument):
		text, d.state = text[1:], jsonInArray
	}
	var columns []*columnBuilder
	if d.rowKind == jsonObjectRows || rows[0] == nil {
		columns = d.builder.selectAllFields()
	} else if columns, err = d.builder.selectFields(rows[0], rows[1]); err != nil {
		return 0, err
	}
	storage := make([]jsonColumn, len(columns))
	d.columns = make([]*jsonColumn, len(columns))
	for index, c := range columns {
		if c != nil {
			storage[index].columnBuilder, d.columns[index] = c, &storage[index]
		}
	}
	return len(window) - len(text), nil
}

func (d *jsonDecoder) unmarshalValue(text []byte, destination any) (rest []byte, err error) {
	if len(text) == 0 {
		return nil, errIncomplete
	}
	if rest, err = d.skipValue(text, 0); err != nil {
		return nil, err
	}
	if json.Unmarshal(text[:len(text)-len(rest)], destination) != nil {
		return nil, fmt.Errorf("expected a list of column names or types, found %s", quoteLine(text))
	}
	return rest, nil
}

// decodeDocumentStart consumes a document up to the bracket of "data", and returns the names in "meta". It
// consumes nothing of an object without "data", which is a row.
func (d *jsonDecoder) decodeDocumentStart(text []byte) (rest []byte, names []string, err error) {
	errFound := errors.New("found the data")
	var meta []struct{ Name, Type string }
	var ambiguityErr error
	_, err = visitJSONList(text, '{', func(member []byte) (_ []byte, err error) {
		var key []byte
		if key, member, err = cutJSONKey(nil, member); err != nil {
			return nil, err
		}
		index, _ := d.names.find(key, 0)
		switch isColumn := index != unknownField; {
		case string(key) == "data" && member[0] == '[' && (meta != nil || !isColumn):
			rest = member[1:]
			return nil, errFound
		case string(key) == "meta" && member[0] == '[' && (!isColumn || d.names.fields[index].Type.Kind != column.KindArray):
			return d.unmarshalValue(member, &meta)
		case string(key) == "meta": // Either the columns of a document, or the value of the column meta in a row.
			if _, err := d.unmarshalValue(member, &meta); err != nil || len(meta) == 0 || meta[0].Name == "" || meta[0].Type == "" {
				meta = nil
			}
		case d.isColumnList(key, member):
			member, err = d.unmarshalValue(member, &names)
			return member, cmp.Or(err, d.checkColumnList(names))
		}
		ambiguityErr = cmp.Or(ambiguityErr, d.checkDocumentKey(key))
		return d.skipValue(member, 0)
	})
	if !errors.Is(err, errFound) {
		return text, nil, err
	}
	if d.hasMeta = len(meta) > 0; d.hasMeta {
		names = column.MapSlice(meta, func(description struct{ Name, Type string }) string { return description.Name })
	} else if ambiguityErr != nil {
		return nil, nil, ambiguityErr
	}
	d.state = jsonInData
	return rest, names, nil
}

// isColumnList reports whether a member of a document names the values of its rows, as pandas writes it.
func (d *jsonDecoder) isColumnList(key, value []byte) bool {
	return string(key) == "columns" && d.rowKind == jsonArrayRows && value[0] == '[' && bytes.HasPrefix(textvalue.SkipSpace(value[1:]), []byte(`"`))
}

// checkColumnList refuses an unknown name in a list with as many names as the insert has columns. ClickHouse ignores the list,
// and would store that value by its position. The name of a dropped column passes, because a retry has it.
func (d *jsonDecoder) checkColumnList(names []string) error {
	for position := 0; position < len(names) && len(names) == len(d.names.fields); position++ {
		droppedIndex, _ := d.droppedNames.find([]byte(names[position]), 0)
		if index, _ := d.names.find([]byte(names[position]), position); index == unknownField && droppedIndex == unknownField {
			return fmt.Errorf(`"columns" has the unknown name %.64q at the position of column %s; correct it, or list the columns to load in the INSERT`,
				names[position], d.names.fields[position].Name)
		}
	}
	return nil
}

// documentKeys are the members that ClickHouse writes beside "data".
var documentKeys = []string{"meta", "rows", "rows_before_limit_at_least", "statistics", "totals", "extremes"}

// checkDocumentKey refuses a key beside "data" with which the document is also valid as a row.
func (d *jsonDecoder) checkDocumentKey(key []byte) error {
	if index, _ := d.names.find(key, 0); index == unknownField || d.hasMeta || d.rowKind != jsonObjectRows || slices.Contains(documentKeys, string(key)) {
		return nil
	}
	return fmt.Errorf(`the object has both "data" and the column %.64q, so it can be a document or a row; `+
		`send rows as JSONEachRow, or remove that key from the document`, key)
}

// checkTrailingMeta consumes a "meta" that follows "data". It must list the columns in the order in which the rows were read.
func (d *jsonDecoder) checkTrailingMeta(text []byte) ([]byte, error) {
	var meta []struct{ Name string }
	rest, err := d.unmarshalValue(text, &meta)
	names := column.MapSlice(meta, func(description struct{ Name string }) string { return description.Name })
	return rest, cmp.Or(err, d.checkTrailingNames("meta", names))
}

func (d *jsonDecoder) checkTrailingNames(key string, names []string) error {
	for position, name := range names {
		if index, _ := d.names.find([]byte(name), position); index != position {
			return fmt.Errorf(`%q has column %.64q at position %d, unlike the insert, so it must precede "data"`, key, name, position+1)
		}
	}
	return nil
}

func (d *jsonDecoder) checkEnd() error {
	if d.state != jsonAtTopLevel && d.state != jsonAfterResult {
		return fmt.Errorf("%w: the array or the object that holds the rows is not closed", errIncomplete)
	}
	if !d.hasKnownKey && d.unknownKey != "" {
		return fmt.Errorf("%w: the first key is %s", errNoKnownColumn, d.unknownKey)
	}
	return nil
}

func (d *jsonDecoder) decodeRow(window []byte) (int, error) {
	var rest []byte
	var err error
	d.hasUnnamedSkip = false
	switch first := window[0]; {
	case first != byte(d.rowKind) || d.state >= jsonAfterData:
		rest, err = d.skipPunctuation(window)
	case d.rowKind == jsonObjectRows:
		rest, err = d.decodeObject(window)
	default:
		rest, err = d.decodeArray(window)
	}
	if d.hasUnnamedSkip && err == nil && d.builder.options.RecordSkippedValues != nil {
		_, err = d.builder.skipped.appendJSONValue(window, 0)
	}
	if len(rest) > 0 && rest[0] == '\n' {
		rest = rest[1:]
	}
	return len(window) - len(rest), err
}

// skipPunctuation consumes what lies between the rows and after them.
func (d *jsonDecoder) skipPunctuation(text []byte) (rest []byte, err error) {
	switch first := text[0]; {
	case first == ',' || first == ';' || len(textvalue.SkipSpace(text[:1])) == 0:
		return textvalue.SkipSpace(text[1:]), nil
	case first == ']' && d.state == jsonInArray, first == '}' && d.state == jsonAfterData:
		d.state = jsonAfterResult
	case first == ']' && d.state == jsonInData:
		d.state = jsonAfterData
	case first == '[' && d.rowKind == jsonObjectRows && !d.isDocument && (d.state == jsonAtTopLevel || d.state == jsonAfterResult):
		d.state = jsonInArray
	case d.state == jsonAfterData:
		if d.scratch, text, err = cutJSONKey(d.scratch[:0], text); err != nil {
			return nil, err
		}
		if string(d.scratch) == "data" || string(d.scratch) == "exception" {
			return nil, fmt.Errorf("the document has the member %q after its data", d.scratch)
		}
		if string(d.scratch) == "meta" && d.rowKind == jsonArrayRows && text[0] == '[' {
			return d.checkTrailingMeta(text)
		}
		if d.isColumnList(d.scratch, text) {
			var names []string
			rest, err = d.unmarshalValue(text, &names)
			return rest, cmp.Or(err, d.checkTrailingNames("columns", names))
		}
		if err := d.checkDocumentKey(d.scratch); err != nil {
			return nil, err
		}
		return d.skipValue(text, 0)
	case d.state == jsonAfterResult:
		return nil, fmt.Errorf("expected the end of the input, found %s", quoteLine(text))
	case first == byteOrderMark[0] && len(text) < len(byteOrderMark):
		return nil, errIncomplete
	case bytes.HasPrefix(text, []byte(byteOrderMark)):
		return text[len(byteOrderMark):], nil
	default:
		return nil, fmt.Errorf("expected %q at the start of a row, found %s", byte(d.rowKind), quoteLine(text))
	}
	return text[1:], nil
}

// decodeValue sets the value that starts text, which is not empty.
func (d *jsonDecoder) decodeValue(c *jsonColumn, text []byte) (rest []byte, err error) {
	var length int
	switch {
	case text[0] != '"':
		length = c.scanNumber(text, d.builder.rowCount)
	case c.scanKind == scanString:
		if c.strings.Data, rest, err = appendJSONString(c.strings.Data, text); err != nil {
			return nil, c.describeError(err)
		}
		c.strings.FinishValue()
		return rest, nil
	default:
		length = c.scanQuotedText(text, d.builder.rowCount)
	}
	if length > 0 && length < len(text) && !isTokenByte[text[length]] {
		return text[length:], nil
	}
	if isJSONNull(text) {
		rest, err = text[len("null"):], c.setNull()
	} else {
		if c.parseJSON == nil {
			d.textOptions = c.getTextOptions()
			c.parseJSON = d.newParser(c.baseType)
		}
		rest, err = c.parseJSON(c.beginValue(), text)
		c.commitValue()
	}
	if err != nil {
		if c.discardValue(err) {
			d.hasUnnamedSkip = true
			return d.skipValue(text, 0)
		}
		return nil, c.describeError(err)
	}
	return rest, nil
}

func (d *jsonDecoder) decodeArray(text []byte) ([]byte, error) {
	count := 0
	rest, err := visitJSONList(text, '[', func(text []byte) ([]byte, error) {
		if count++; count > len(d.columns) {
			return nil, fmt.Errorf("the row has more than %d values", len(d.columns))
		}
		if d.columns[count-1] == nil {
			return d.skipMember(d.builder.headerNames[count-1], text)
		}
		return d.decodeValue(d.columns[count-1], text)
	})
	if err != nil {
		return nil, err
	}
	if count < len(d.columns) {
		if err = fmt.Errorf("the row has %d values, expected %d", count, len(d.columns)); d.columns[count] != nil {
			err = d.columns[count].describeError(err)
		}
		return nil, err
	}
	d.builder.rowCount++
	return rest, nil
}
