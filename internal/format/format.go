// Package format reads and writes the data formats of ClickHouse.
//
// A Reader turns a request body into batches of typed vectors. The row formats share one loop (rowReader):
// a decoder parses one row from a window of the input straight into the vectors of a batchBuilder. Each
// decoder first tries a scanner for the usual spelling of a value, and falls back to package textvalue,
// which accepts every spelling and words the errors. A row that the window cuts is rolled back and decoded
// again after a refill, so no scanner handles a partial value.
//
// Bad input is an error with the code IncorrectData that names the row and the column. No value is wrapped
// or clamped. A Writer produces the same bytes as ClickHouse.
package format

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/format/vectorpool"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/textvalue"
)

// SkippedColumnRecorder receives the values that a reader of binary input leaves out of its batches.
type SkippedColumnRecorder interface {
	// RecordColumn takes the values from row firstRow of the input on. It does not retain vector.
	RecordColumn(field column.Field, vector column.Vector, firstRow int) error
	// RestartColumns discards the values of columns, one of which no vector can hold. Their physical values follow.
	RestartColumns(names []string)
}

// ReaderOptions configures a Reader.
type ReaderOptions struct {
	// Fields are the columns of the insert, in the order that formats without names use.
	Fields []column.Field
	// EvaluateExpression returns one row of type t for a value of VALUES that is not a literal.
	EvaluateExpression func(text string, t *column.Type) (column.Vector, error)
	// Reserve, if not nil, is called as a batch grows, and can refuse it.
	Reserve func(sizeBytes int) error
	// SkipUnknownFields ignores the input columns that Fields lacks.
	SkipUnknownFields bool
	// StrictHeader refuses a header that can be the end of a row: one with a single name, or with a name to skip.
	StrictHeader bool
	// RecordSkippedField, if not nil, is called if the input has such a column.
	RecordSkippedField func()
	// RecordSkippedValues, if not nil, gets a canonical encoding of what each row of JSON, or of delimited text with a header, has skipped.
	RecordSkippedValues func(encoded []byte)
	// SkippedColumns, if not nil, gets the columns that binary input has skipped.
	SkippedColumns SkippedColumnRecorder
	// IsMaterialized, if not nil, names the columns that Native input must not have. Skipping them would change exported rows.
	IsMaterialized func(name string) bool
	// DefersRangeCheck, if not nil, selects the fields of binary input whose Decimal and Date32 values the caller checks.
	DefersRangeCheck func(column.Field) bool
	// DefersTextRangeCheck is DefersRangeCheck for text input.
	DefersTextRangeCheck func(column.Field) bool
	// RecordColumnNames, if not nil, is called if the input names its columns.
	RecordColumnNames func()
	// OtherNames maps further names that the input can use to the names of Fields. A name of Fields takes precedence.
	OtherNames map[string]string
	// DroppedFields are former columns. Where SkipUnknownFields would skip one by its name, a batch has its values, which
	// identify the insert. A value that its type cannot hold is skipped.
	DroppedFields []column.Field
	// IsLegacyDroppedField, if not nil, selects those of DroppedFields that accept and skip the same text as in data format 2.
	IsLegacyDroppedField func(name string) bool
	// RejectNulls makes NULL in a column that is not nullable an error instead of the default.
	RejectNulls bool
	// CSVDelimiter is the separator to try first. Zero means a comma.
	CSVDelimiter byte
	// The counts of lines to ignore at the start of CSV and of TabSeparated input.
	SkipFirstCSVLines, SkipFirstTSVLines   uint64
	DateOrder                              textvalue.DateOrder
	CSVHeaderDetection, TSVHeaderDetection HeaderDetection
	// SkipNestedObjects makes the JSON key "a" unknown instead of the parent of a column "a.b".
	SkipNestedObjects bool
}

// HeaderDetection says when the first line of CSV or TabSeparated without names is a header.
type HeaderDetection uint8

// The values of HeaderDetection.
const (
	DetectEvidentHeader HeaderDetection = iota // If it is not a valid row, or is the unquoted names of all columns in CSV.
	DetectExactHeader                          // Also if it is the names of all columns, quoted or in TabSeparated, as in ClickHouse.
	DetectNoHeader
)

// Reader decodes the rows of an insert.
type Reader interface {
	// Read returns the next batch, which is never empty, or io.EOF. The caller owns the batch.
	Read() (*Batch, error)
}

// Batch is a run of input rows.
type Batch struct {
	// Fields are the columns that the input has. Each has the name of one of ReaderOptions.Fields, and the
	// type that the input declares, if it declares one. The slice is read-only.
	Fields []column.Field
	Block  *column.Block
	// Missing is nil, or has an element for each field: nil, or 1 for each row that omits the value.
	Missing [][]uint8
	// NullsAreDefaults says that a NULL field or element stands for the default of its target type, unless that is nullable.
	NullsAreDefaults bool

	// The vectors from vectorpool, and their types. They are apart from Block, which the owner may change.
	pooledFields  []column.Field
	pooledVectors []column.Vector
}

// Release recycles the memory of the vectors. Calling it is optional. Afterwards the caller must not use
// the batch, nor any vector that shares memory with it, such as a Slice, or the Gather of a dictionary.
func (b *Batch) Release() {
	for index, vector := range b.pooledVectors {
		vectorpool.Put(vector, b.pooledFields[index].Type)
	}
	b.pooledVectors = nil
}

// WriterOptions configures a Writer.
type WriterOptions struct {
	NativeRevision     int  // The client_protocol_version of the request, or 0.
	CSVDelimiter       byte // Zero means a comma.
	Quote64BitIntegers bool // In JSON.
	QuoteDenormals     bool // Write NaN and infinities as JSON strings instead of null.
	QuoteDecimals      bool // In JSON.
	TextStyle          textvalue.Style
	// Reserve, if not nil, is called with the total memory of the rows that a format keeps between blocks, and can refuse it.
	Reserve func(sizeBytes int) error
}

// Statistics describes a finished query. The JSON formats report it.
type Statistics struct {
	Elapsed         time.Duration
	ReadRows        uint64
	ReadBytes       uint64
	RowsBeforeLimit *uint64 // Nil without LIMIT.
}

// Writer encodes a result. It writes nothing before the first row or Close, so an early error can still
// set the HTTP status.
type Writer interface {
	column.BlockWriter
	// Close ends the output. It does not close the destination.
	Close(statistics Statistics) error
	ContentType() string
}

// IsText reports whether the named format is not binary.
func IsText(name string) bool {
	return definitionsByName[strings.ToLower(name)].contentType != contentTypeBinary
}

// NewReader returns a reader of the named format. It performs no I/O. An empty source has no batches.
func NewReader(name string, source io.Reader, options ReaderOptions) (Reader, error) {
	definition := definitionsByName[strings.ToLower(name)]
	if definition.newReader == nil {
		return nil, errcode.New(errcode.UnknownFormat, "unknown input format %.64q", name)
	}
	return definition.newReader(source, options), nil
}

// NewWriter returns a writer of the named format.
func NewWriter(name string, destination io.Writer, options WriterOptions) (Writer, error) {
	definition := definitionsByName[strings.ToLower(name)]
	if definition.newEncoder == nil {
		return nil, errcode.New(errcode.UnknownFormat, "unknown output format %.64q", name)
	}
	return &writer{destination: destination, contentType: definition.contentType, encoder: definition.newEncoder(options)}, nil
}

// Encode returns block in the named format, with the default options.
func Encode(name string, fields []column.Field, block *column.Block) ([]byte, error) {
	var data bytes.Buffer
	writer, err := NewWriter(name, &data, WriterOptions{})
	if err != nil {
		return nil, err
	}
	err = errors.Join(writer.WriteHeader(fields), writer.WriteBlock(block), writer.Close(Statistics{}))
	return data.Bytes(), err
}
