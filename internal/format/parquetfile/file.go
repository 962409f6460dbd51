// Package parquetfile converts between Apache Parquet files and vectors.
//
// It takes the metadata structures and their Thrift encoding from parquet-go, and decodes pages itself. The
// library allocates whatever a file declares, and retries a damaged LZ4 page with ever larger buffers, so one
// bad upload would end the process. Here every allocation is counted against MaxRowGroupBytes first. Pages
// decode straight into vectors, and a dictionary of strings stays a *column.Dictionary.
package parquetfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

const (
	// MaxFileBytes limits a file. The metadata is at the end, so a reader holds all of it in memory.
	MaxFileBytes = 512 << 20
	// MaxRowGroupBytes limits the decoded size of a row group, or of one range of its rows.
	MaxRowGroupBytes = 1 << 30

	magic = "PAR1"
	// maxMetadataBytes limits the memory of the decoded footer, and of a page header.
	maxMetadataBytes = 256 << 20
)

var errMalformed = errors.New("the page is truncated or malformed")

// budget is a count of bytes that may still be allocated.
type budget struct {
	remainingBytes int64
	onReserve      func(sizeBytes int) error // Optional.
	windowBytes    int64                     // The largest window of a decompressor. One page is decoded at a time.
}

func (b *budget) reserveWindow(sizeBytes int64) error {
	addedBytes := max(sizeBytes-b.windowBytes, 0)
	b.windowBytes += addedBytes
	return b.reserve(addedBytes, 1)
}

func (b *budget) reserve(count int64, width int) error {
	if count < 0 {
		return errors.New("the file declares a negative size")
	}
	if count > b.remainingBytes/int64(width) {
		return fmt.Errorf("the decoded size exceeds the limit of %d bytes for a row group or %d for metadata", MaxRowGroupBytes, maxMetadataBytes)
	}
	b.remainingBytes -= count * int64(width)
	if b.onReserve != nil {
		return b.onReserve(int(count) * width)
	}
	return nil
}

// boundedReader refuses the Thrift values whose lists or nesting would exhaust memory or the stack.
type boundedReader struct {
	thriftReader
	budget budget
}

type thriftReader = thrift.Reader

// elementBytes is at least the size of any metadata structure, and of a stack frame that decodes one.
const elementBytes = 512

func (r *boundedReader) reserveElements(count int32, elementType thrift.Type) error {
	if elementType < thrift.LIST {
		return r.budget.reserve(int64(count), 16)
	}
	return r.budget.reserve(int64(count), elementBytes)
}

func (r *boundedReader) ReadField() (thrift.Field, error) {
	field, err := r.thriftReader.ReadField()
	if err == nil && field.Type == thrift.STRUCT {
		err = r.budget.reserve(1, elementBytes)
	}
	return field, err
}

// Discard lets the library skip a binary field. Without it, the library skips in a copy of the reader.
func (r *boundedReader) Discard(sizeBytes int) (int, error) {
	return r.thriftReader.(interface{ Discard(int) (int, error) }).Discard(sizeBytes)
}

func (r *boundedReader) ReadList() (thrift.List, error) {
	list, err := r.thriftReader.ReadList()
	if err == nil {
		err = r.reserveElements(list.Size, list.Type)
	}
	return list, err
}

func (r *boundedReader) ReadSet() (thrift.Set, error) {
	return thrift.Set{}, errors.New("unexpected Thrift set")
}

func (r *boundedReader) ReadMap() (thrift.Map, error) {
	return thrift.Map{}, errors.New("unexpected Thrift map")
}

// decodeThrift decodes the structure at the start of data.
func decodeThrift(data []byte, destination any) (rest []byte, err error) {
	reader := &boundedReader{
		thriftReader: new(thrift.CompactProtocol).NewReaderFromBytes(data), budget: budget{remainingBytes: maxMetadataBytes},
	}
	if err := thrift.NewDecoder(reader).Decode(destination); err != nil {
		return nil, err
	}
	return data[reader.BytesRead():], nil
}

// footer, rowGroup and columnChunk hold the metadata that the reader uses. The structures of parquet-go also require fields that
// the specification leaves optional, such as the value of a metadata key.
type footer struct {
	Schema    []format.SchemaElement `thrift:"2,required"`
	RowGroups []rowGroup             `thrift:"4,required"`
}

type rowGroup struct {
	Columns []columnChunk `thrift:"1,required"`
	NumRows int64         `thrift:"3,required"`
}

type columnChunk struct {
	MetaData struct {
		Codec                 format.CompressionCodec `thrift:"4,required"`
		NumValues             int64                   `thrift:"5,required"`
		TotalUncompressedSize int64                   `thrift:"6,optional"`
		TotalCompressedSize   int64                   `thrift:"7,optional"`
		DataPageOffset        int64                   `thrift:"9,required"`
		DictionaryPageOffset  int64                   `thrift:"11,optional"`
	} `thrift:"3,optional"`
}

func (c *columnChunk) getStartOffset() int64 {
	start := c.MetaData.DataPageOffset
	if offset := c.MetaData.DictionaryPageOffset; offset > 0 && (offset < start || start == 0) {
		return offset
	}
	return start
}

// File is an opened Parquet file.
type File struct {
	// Reserve, if not nil, can refuse each allocation of ReadRows.
	Reserve func(sizeBytes int) error

	data           []byte
	metadata       footer
	columns        []*node
	reader         groupReader // Of the current row group.
	nextGroupIndex int
	isPhysical     bool
}

// Open parses the metadata of data, which must not change while the file is in use.
func Open(data []byte) (*File, error) {
	const trailerBytes = 4 + len(magic)
	if !bytes.HasPrefix(data, []byte(magic)) {
		return nil, errors.New("the data does not start with PAR1")
	}
	if len(data) < len(magic)+trailerBytes || !bytes.HasSuffix(data, []byte(magic)) {
		return nil, errors.New("the data is truncated: it does not end with PAR1")
	}
	footerEnd := len(data) - trailerBytes
	footerStart := footerEnd - int(binary.LittleEndian.Uint32(data[footerEnd:]))
	if footerStart < len(magic) {
		return nil, errors.New("the footer is larger than the file")
	}
	file := &File{data: data[:footerStart]}
	if _, err := decodeThrift(data[footerStart:footerEnd], &file.metadata); err != nil {
		return nil, fmt.Errorf("decode the footer: %w", err)
	}
	if file.hasPrecedingFile() {
		return nil, errors.New("the data is several concatenated files; insert each file by itself")
	}
	parser := schemaParser{elements: file.metadata.Schema}
	root, err := parser.parseNode(levels{}, 0)
	if err != nil {
		return nil, err
	}
	for _, group := range file.metadata.RowGroups {
		if len(group.Columns) != parser.leafCount {
			return nil, fmt.Errorf("a row group has %d columns, expected %d", len(group.Columns), parser.leafCount)
		}
	}
	file.columns = root.children
	return file, nil
}

// hasPrecedingFile reports whether another file ends before the start of the one that the footer describes. The offsets of the
// footer count from that start, which therefore lies within as many bytes as follow the last column chunk.
func (f *File) hasPrecedingFile() bool {
	end := int64(len(magic))
	for _, group := range f.metadata.RowGroups {
		for _, c := range group.Columns {
			end = max(end, c.getStartOffset()+c.MetaData.TotalCompressedSize)
		}
	}
	unreferencedBytes := max(int64(len(f.data))-end, 0)
	return bytes.Contains(f.data[:int(unreferencedBytes)+len(magic)], []byte(magic+magic))
}

// IsGroup reports whether a top-level column is a structure, a list or a map.
func (f *File) IsGroup(columnIndex int) bool { return f.columns[columnIndex].children != nil }

// ReadTimesAsTimestamps makes each TIME within a top-level column a time of 1970-01-01. Otherwise it is an integer in the unit of the file.
func (f *File) ReadTimesAsTimestamps(columnIndex int) {
	f.columns[columnIndex].convertTimeAnnotations()
}

// ListColumnNames returns the names of the top-level columns.
func (f *File) ListColumnNames() []string {
	names := make([]string, len(f.columns))
	for index, n := range f.columns {
		names[index] = n.element.Name
	}
	return names
}

// ReadRows decodes the next row group, or the next range of a large one, and returns io.EOF after the last. columnIndexes selects
// top-level columns, and must be the same in each call. A type is nullable only if these rows have a NULL there.
// A NULL list is empty, and a NULL structure has NULL fields.
func (f *File) ReadRows(columnIndexes []int) ([]column.Field, *column.Block, error) {
	reader := &f.reader
	for ; reader.remainingRowCount == 0; f.nextGroupIndex++ {
		if f.nextGroupIndex == len(f.metadata.RowGroups) {
			return nil, nil, io.EOF
		}
		group := &f.metadata.RowGroups[f.nextGroupIndex]
		*reader = groupReader{
			data: f.data, group: group, isPhysical: f.isPhysical, cursors: make([]chunkCursor, len(group.Columns)),
			rangeRowCount: group.computeRangeRowCount(), remainingRowCount: group.NumRows,
		}
	}
	var fields []column.Field
	block := &column.Block{RowCount: int(min(reader.rangeRowCount, reader.remainingRowCount))}
	reader.remainingRowCount -= int64(block.RowCount)
	reader.budget = budget{remainingBytes: MaxRowGroupBytes, onReserve: f.Reserve}
	defer func() {
		if reader.scratch = nil; reader.remainingRowCount == 0 {
			reader.cursors = nil
		}
	}()
	for index := range columnIndexes {
		n := f.columns[columnIndexes[index]]
		result, err := reader.readNode(n, levels{})
		if err == nil && result.vector.Len() != block.RowCount {
			err = fmt.Errorf("the column has %d rows, expected %d", result.vector.Len(), block.RowCount)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("column %.64s: %w", n.element.Name, err)
		}
		fields, block.Vectors = append(fields, column.Field{Name: n.element.Name, Type: result.t}), append(block.Vectors, result.vector)
	}
	return fields, block, nil
}

// ReopenPhysical returns a reader from the first row, in which a DECIMAL, FLOAT16 or INT96 has its physical type.
func (f *File) ReopenPhysical() *File {
	return &File{data: f.data, metadata: f.metadata, columns: f.columns, isPhysical: true}
}

// DescribePhysicalColumn returns the name of a top-level column with the scales of its decimals, which their physical values lack.
func (f *File) DescribePhysicalColumn(columnIndex int) string {
	n := f.columns[columnIndex]
	return fmt.Sprint(n.element.Name, n.appendScales(nil))
}
