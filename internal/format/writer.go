package format

import (
	"encoding/binary"
	"io"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// flushBytes is the size at which a writer flushes within a block.
const flushBytes = 256 << 10

// encoder appends one format to the buffer of a writer.
type encoder interface {
	encodeHeader(output *writer, fields []column.Field)
	encodeBlock(output *writer, block *column.Block) // The block is not empty.
	encodeTotals(output *writer, block *column.Block)
	encodeFooter(output *writer, statistics Statistics)
}

// writer is the Writer of every format.
type writer struct {
	destination io.Writer
	contentType string
	encoder     encoder
	hasHeader   bool
	buffer      []byte
	err         error // The first failure. Later output is dropped.
}

func (w *writer) ContentType() string { return w.contentType }

func (w *writer) WriteHeader(fields []column.Field) error {
	w.hasHeader = true
	w.encoder.encodeHeader(w, fields)
	return w.err
}

func (w *writer) WriteBlock(block *column.Block) error {
	if block.RowCount == 0 {
		return w.err
	}
	w.encoder.encodeBlock(w, block)
	return w.flush()
}

func (w *writer) WriteTotals(block *column.Block) error {
	if block.RowCount > 0 {
		w.encoder.encodeTotals(w, block)
	}
	return w.err
}

// Close writes nothing for a statement without a result.
func (w *writer) Close(statistics Statistics) error {
	if w.hasHeader {
		w.encoder.encodeFooter(w, statistics)
	}
	return w.flush()
}

// Write implements io.Writer for the encoders that use a library.
func (w *writer) Write(data []byte) (int, error) {
	w.buffer = append(w.buffer, data...)
	w.flushIfFull()
	return len(data), w.err
}

func (w *writer) appendText(text string) { w.buffer = append(w.buffer, text...) }

func (w *writer) flushIfFull() {
	if len(w.buffer) >= flushBytes {
		w.err = w.flush()
	}
}

func (w *writer) flush() error {
	if w.err == nil && len(w.buffer) > 0 {
		_, w.err = w.destination.Write(w.buffer)
	}
	w.buffer = w.buffer[:0]
	return w.err
}

// rowLayout is the text around the values of a row.
type rowLayout struct {
	opening, separator, closing string
	// getLabel returns the text before the value of a column. It can be nil.
	getLabel func(name string) string
}

// rowFormatter appends rows in one layout.
type rowFormatter struct {
	prefixes   []string
	formatters []textvalue.Formatter
	closing    string
}

func (l rowLayout) bind(fields []column.Field, newFormatter func(*column.Type) textvalue.Formatter) rowFormatter {
	result := rowFormatter{closing: l.closing}
	prefix := l.opening
	for _, field := range fields {
		if l.getLabel != nil {
			prefix += l.getLabel(field.Name)
		}
		result.prefixes, result.formatters = append(result.prefixes, prefix), append(result.formatters, newFormatter(field.Type))
		prefix = l.separator
	}
	return result
}

func (f *rowFormatter) appendRow(buffer []byte, block *column.Block, row int) []byte {
	for index, format := range f.formatters {
		buffer = format(append(buffer, f.prefixes[index]...), block.Vectors[index], row)
	}
	return append(buffer, f.closing...)
}

// rowEncoder is the encoder of the formats that write each row by itself.
type rowEncoder struct {
	layout                rowLayout
	rowSeparator          string
	newFormatter          func(t *column.Type) textvalue.Formatter
	header                headerKind
	startsWithColumnCount bool
	flattensTuples        bool // The header has a column for each field of a tuple.
	hasTotals             bool // An empty line and the totals follow the rows.

	formatter rowFormatter
	rowCount  int
}

func (e *rowEncoder) encodeHeader(output *writer, fields []column.Field) {
	e.formatter = e.layout.bind(fields, e.newFormatter)
	if e.header == noHeader {
		return
	}
	if e.startsWithColumnCount {
		fields = column.HideStates(fields)
		output.buffer = binary.AppendUvarint(output.buffer, uint64(len(fields)))
	}
	if e.flattensTuples {
		fields = flattenTuples(nil, fields)
	}
	headerBlock := &column.Block{Vectors: column.MapSlice(fields, func(field column.Field) column.Vector {
		return column.NewStrings(field.Name, field.Type.String())
	})}
	headerFormatter := e.layout.bind(fields, func(*column.Type) textvalue.Formatter { return e.newFormatter(column.String) })
	for row := range int(e.header) {
		output.buffer = headerFormatter.appendRow(output.buffer, headerBlock, row)
	}
}

func (e *rowEncoder) encodeBlock(output *writer, block *column.Block) {
	for row := 0; row < block.RowCount && output.err == nil; row++ {
		if e.rowCount++; e.rowCount > 1 {
			output.appendText(e.rowSeparator)
		}
		output.buffer = e.formatter.appendRow(output.buffer, block, row)
		output.flushIfFull()
	}
}

func (e *rowEncoder) encodeTotals(output *writer, block *column.Block) {
	if e.hasTotals {
		output.buffer = e.formatter.appendRow(append(output.buffer, '\n'), block, 0)
	}
}

func (e *rowEncoder) encodeFooter(*writer, Statistics) {}

// nullEncoder writes nothing.
type nullEncoder struct{}

func newNullEncoder(WriterOptions) encoder { return nullEncoder{} }

func (nullEncoder) encodeHeader(*writer, []column.Field) {}
func (nullEncoder) encodeBlock(*writer, *column.Block)   {}
func (nullEncoder) encodeTotals(*writer, *column.Block)  {}
func (nullEncoder) encodeFooter(*writer, Statistics)     {}
