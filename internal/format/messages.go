package format

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// MessageDecoder decodes the messages of a queue into shared batches. Each message is a complete input: nothing in it affects
// how another is read. So no header, delimiter or encoding is detected.
type MessageDecoder struct {
	reader    *rowReader
	assembler *tupleAssembler // Nil unless CSV has tuples.
	line      []byte          // A message with the line feed that it lacks.
	// startMessage and checkMessage enclose the rows of each message.
	startMessage func()
	checkMessage func() error
}

// MessageResult describes one decoded message.
type MessageResult struct {
	RowCount int
	Err      error // Why the message is bad. It then has one row of default values.
}

// NewMessageDecoder returns a decoder of the named format.
func NewMessageDecoder(name string, options ReaderOptions) (*MessageDecoder, error) {
	d := &MessageDecoder{startMessage: func() {}, checkMessage: func() error { return nil }}
	switch lowerName := strings.ToLower(name); lowerName {
	case "jsoneachrow", "jsonlines", "ndjson", "jsonl", "csv", "tsv", "tabseparated", "tsvraw", "tabseparatedraw", "rowbinary":
		reader := definitionsByName[lowerName].newReader(nil, options)
		if d.assembler, _ = reader.(*tupleAssembler); d.assembler != nil {
			reader = d.assembler.flatReader
		}
		d.reader = reader.(*rowReader)
	case "jsonasstring", "lineasstring", "rawblob":
		if len(options.Fields) != 1 || options.Fields[0].Type.Kind != column.KindString || options.Fields[0].Type.Nullable {
			return nil, errcode.New(errcode.BadArguments, "the format %s needs exactly one column, of the type String", name)
		}
		d.reader = newRowReader(name, lowerName != "rawblob", nil, options)
		d.reader.decoder = &stringDecoder{jsonParserFactory: jsonParserFactory{builder: &d.reader.builder}, formatName: lowerName}
	default:
		return nil, errcode.New(errcode.UnknownFormat, "messages cannot have the format %.64q; "+
			"use JSONEachRow, CSV, TabSeparated, RowBinary, JSONAsString, LineAsString or RawBLOB", name)
	}
	if delimited, isDelimited := d.reader.decoder.(*delimitedDecoder); isDelimited {
		delimited.tokenizer, delimited.lineEnd = delimited.declaredTokenizer, '\n'
		delimited.setColumns(d.reader.builder.selectAllFields())
	} else if _, err := d.reader.decoder.decodeHeader(nil, true); err != nil {
		return nil, err
	}
	if json, isJSON := d.reader.decoder.(*jsonDecoder); isJSON {
		d.separateJSONMessages(json)
	}
	d.reader.hasHeader, d.reader.isFinal = true, true
	return d, nil
}

// separateJSONMessages refuses a message whose keys are all unknown, as an insert of it would be.
func (d *MessageDecoder) separateJSONMessages(json *jsonDecoder) {
	previousAttempt := 0
	d.startMessage = func() { json.state, json.hasKnownKey, previousAttempt = jsonAtTopLevel, true, json.attempt }
	d.checkMessage = func() error {
		hasValue := func(c *jsonColumn) bool { return c.lastAttempt > previousAttempt }
		if !slices.ContainsFunc(json.columns, hasValue) && bytes.IndexByte(d.reader.buffer, '"') >= 0 {
			return errNoKnownColumn
		}
		return nil
	}
}

// Decode decodes at least one of messages, and as many as a batch holds. It appends a result for each to results. With
// stopsAtError, a bad message is the last. An error is not about a message, and ends the use of the decoder.
func (d *MessageDecoder) Decode(messages [][]byte, stopsAtError bool, results []MessageResult) (*Batch, []MessageResult, error) {
	start := len(results)
	batch, results, err := d.decodeBatch(messages, stopsAtError, results, nil)
	if err != nil || d.reader.isText || validateBatch(d.reader.formatName, batch, 0, nil) == nil {
		return d.assembleTuples(batch, results, err)
	}
	// Binary values are checked by batch, so only a batch of its own tells whether a message is valid.
	knownErrors := make([]error, len(results)-start)
	for index := range knownErrors {
		single, _, err := d.decodeBatch(messages[index:index+1], true, nil, nil)
		if err != nil {
			return nil, nil, err
		}
		knownErrors[index] = validateBatch(d.reader.formatName, single, 0, nil)
		single.Release()
		_ = d.reader.builder.options.reserveBytes(-min(initialRowCapacity, d.reader.builder.maxRowCount) * d.reader.builder.rowBytes) // Only an increase can fail.
	}
	return d.decodeBatch(messages[:len(knownErrors)], stopsAtError, results[:start], knownErrors)
}

func (d *MessageDecoder) assembleTuples(batch *Batch, results []MessageResult, err error) (*Batch, []MessageResult, error) {
	if err == nil && d.assembler != nil {
		batch, err = d.assembler.assembleBatch(batch)
	}
	return batch, results, err
}

// decodeBatch takes a message with an element of knownErrors, which can be nil, as bad.
func (d *MessageDecoder) decodeBatch(messages [][]byte, stopsAtError bool, results []MessageResult, knownErrors []error) (*Batch, []MessageResult, error) {
	builder := &d.reader.builder
	if !d.makeRoomForRow() {
		return nil, nil, builder.reserveErr
	}
	for index, sizeBytes := 0, 0; index < len(messages) && builder.rowCount < builder.maxRowCount && sizeBytes < maxBatchBytes; index++ {
		firstRow, err := builder.rowCount, error(nil)
		if knownErrors != nil {
			err = knownErrors[index]
		}
		if err == nil {
			err = d.decodeMessage(messages[index])
		}
		if err != nil {
			d.replaceRows(firstRow)
		}
		if builder.reserveErr != nil {
			return nil, nil, builder.reserveErr
		}
		results, sizeBytes = append(results, MessageResult{RowCount: builder.rowCount - firstRow, Err: err}), sizeBytes+len(messages[index])
		if err != nil && stopsAtError {
			break
		}
	}
	if err := builder.reserveDecodedValues(); err != nil {
		return nil, nil, err
	}
	return builder.finishBatch(), results, nil
}

// makeRoomForRow lets the last message of a batch exceed its row count. It returns false if it has set reserveErr instead.
func (d *MessageDecoder) makeRoomForRow() bool {
	builder := &d.reader.builder
	if builder.rowCount < builder.rowCapacity {
		return true
	}
	maxRowCount := builder.maxRowCount
	if builder.rowCount >= maxRowCount {
		builder.maxRowCount = builder.rowCount + builder.rowCount/4 + 1
	}
	hasRoom := builder.growRowCapacity()
	builder.maxRowCount = maxRowCount
	return hasRoom
}

// replaceRows puts one row of defaults in place of the rows from firstRow on.
func (d *MessageDecoder) replaceRows(firstRow int) {
	builder := &d.reader.builder
	builder.rowCount = firstRow
	if builder.rollBackRow(); d.makeRoomForRow() {
		for index := range builder.columns {
			builder.columns[index].setPlaceholder()
		}
		builder.rowCount++
	}
}

// decodeMessage keeps the notations of earlier messages, which lets the scanners read numbers. Only a message with a decimal
// comma can be ambiguous, so that is decoded again without them.
func (d *MessageDecoder) decodeMessage(message []byte) error {
	builder := &d.reader.builder
	firstRow := builder.rowCount
	if err := d.decodeRows(message); !builder.hasDecimalComma {
		return err
	}
	builder.rowCount = firstRow
	builder.rollBackRow()
	d.clearNotations()
	defer d.clearNotations()
	if err := d.decodeRows(message); err != nil {
		return err
	}
	return d.reader.checkSeparators()
}

func (d *MessageDecoder) clearNotations() {
	d.reader.builder.hasDecimalComma = false
	for index := range d.reader.builder.columns {
		d.reader.builder.columns[index].separators = separatorUsage{}
	}
}

func (d *MessageDecoder) decodeRows(message []byte) error {
	r, builder := d.reader, &d.reader.builder
	builder.precedingRowCount, r.position = -builder.rowCount, 0 // Errors count the rows of the message.
	if r.buffer = message; r.isText {
		r.buffer = bytes.TrimPrefix(message, []byte(byteOrderMark))
		if r.lacksLineEnd(r.buffer) {
			d.line = append(append(d.line[:0], r.buffer...), '\n')
			r.buffer = d.line
		}
	}
	for d.startMessage(); r.position < len(r.buffer); {
		if !d.makeRoomForRow() {
			return builder.reserveErr
		}
		length, err := r.decoder.decodeRow(r.buffer[r.position:])
		if err != nil {
			return r.locateError(err)
		}
		r.position += length
	}
	err := r.decoder.checkEnd()
	if err == nil {
		err = d.checkMessage()
	}
	if err != nil {
		return errcode.New(errcode.IncorrectData, "%s: %w", r.formatName, err)
	}
	return nil
}

// stringDecoder makes a row of each line, JSON object or message.
type stringDecoder struct {
	jsonParserFactory
	formatName string // In lower case.
}

func (d *stringDecoder) decodeHeader([]byte, bool) (int, error) {
	d.builder.selectAllFields()
	return 0, nil
}

func (d *stringDecoder) checkEnd() error { return nil }

func (d *stringDecoder) decodeRow(window []byte) (int, error) {
	value, length := window, len(window)
	switch {
	case d.formatName == "lineasstring":
		length = bytes.IndexByte(window, '\n') + 1
		value = window[:length-1]
	case d.formatName == "rawblob":
	case len(textvalue.SkipSpace(window[:1])) == 0 || bytes.IndexByte([]byte("[,]"), window[0]) >= 0:
		return 1, nil
	case window[0] != '{':
		return 0, fmt.Errorf("expected a JSON object, found %s", quoteLine(window))
	default:
		rest, err := d.skipValue(window, 0)
		if err != nil {
			return 0, err
		}
		length -= len(rest)
		value = window[:length]
	}
	d.builder.columns[0].strings.Append(value)
	d.builder.rowCount++
	return length, nil
}
