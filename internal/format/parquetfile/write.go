package parquetfile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"lodestone.example/lodestone.git/internal/format/compress"
	"lodestone.example/lodestone.git/internal/foundation/column"
)

// A row group ends at either size.
const (
	writtenRowGroupRows  = 1 << 17
	writtenRowGroupBytes = 8 << 20
)

// Writer writes a Parquet file. Each column chunk is one page of plain values, compressed with Zstandard.
type Writer struct {
	// Reserve, if not nil, is called with the total memory that the row group needs, and can refuse it.
	Reserve func(sizeBytes int) error

	destination  io.Writer
	metadata     format.FileMetaData
	shredRow     shredder
	leaves       []*leafWriter
	pendingRows  int
	writtenBytes int64
	buffer       []byte // Output that is not yet written.
	page         []byte
	compressed   []byte
	err          error // A value that Parquet cannot hold.
}

// NewWriter returns a writer of rows with fields. It writes nothing until a row group is full.
func NewWriter(destination io.Writer, fields []column.Field) *Writer {
	w := &Writer{destination: destination, buffer: []byte(magic)}
	w.metadata = format.FileMetaData{Version: 1, CreatedBy: "Lodestone", RowGroups: []format.RowGroup{}}
	w.metadata.Schema = append(w.metadata.Schema, makeGroup("schema", len(fields)))
	var names []string
	var types []*column.Type
	for _, field := range fields {
		names, types = append(names, field.Name), append(types, field.Type)
	}
	w.shredRow = w.addFields(nil, names, types, levels{})
	return w
}

// WriteBlock adds the rows of block, which it does not retain.
func (w *Writer) WriteBlock(block *column.Block) error {
	const rowsPerSizeCheck = 64
	row := &column.Tuple{Fields: block.Vectors}
	for index := 0; index < block.RowCount && w.err == nil; index++ {
		w.shredRow(row, index, levels{})
		if w.pendingRows++; w.pendingRows%rowsPerSizeCheck == 0 || index == block.RowCount-1 {
			if err := w.writeRowGroupIfFull(); err != nil {
				return err
			}
		}
	}
	return w.err
}

func (w *Writer) writeRowGroupIfFull() error {
	sizeBytes, largestBytes := 0, 0
	for _, leaf := range w.leaves {
		leafBytes := len(leaf.values) + 2*len(leaf.definitions)
		sizeBytes, largestBytes = sizeBytes+leafBytes, max(largestBytes, leafBytes)
	}
	if w.Reserve != nil {
		// The leaves, one page, the footer, and three copies of compressed output like that of the previous row group.
		if err := w.Reserve(sizeBytes + largestBytes + len(w.metadata.RowGroups)*len(w.leaves)*elementBytes + 3*cap(w.buffer)); err != nil {
			return err
		}
	}
	if w.pendingRows < writtenRowGroupRows && sizeBytes < writtenRowGroupBytes {
		return nil
	}
	return w.writeRowGroup()
}

// Close writes the last row group and the footer. It does not close the destination.
func (w *Writer) Close() error {
	if w.pendingRows > 0 {
		if err := w.writeRowGroup(); err != nil {
			return err
		}
	}
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), &w.metadata)
	if err != nil {
		return err
	}
	w.buffer = append(binary.LittleEndian.AppendUint32(append(w.buffer, footer...), uint32(len(footer))), magic...)
	return w.flush()
}

func (w *Writer) flush() error {
	_, err := w.destination.Write(w.buffer)
	w.writtenBytes, w.buffer = w.writtenBytes+int64(len(w.buffer)), w.buffer[:0]
	return err
}

func (w *Writer) writeRowGroup() error {
	group := format.RowGroup{NumRows: int64(w.pendingRows), Ordinal: int16(len(w.metadata.RowGroups))}
	for _, leaf := range w.leaves {
		metadata, err := w.appendChunk(leaf)
		if err != nil {
			return err
		}
		group.Columns = append(group.Columns, format.ColumnChunk{MetaData: metadata})
		group.TotalByteSize += metadata.TotalUncompressedSize
		leaf.repetitions, leaf.definitions, leaf.values = leaf.repetitions[:0], leaf.definitions[:0], leaf.values[:0]
	}
	w.metadata.RowGroups, w.metadata.NumRows, w.pendingRows = append(w.metadata.RowGroups, group), w.metadata.NumRows+group.NumRows, 0
	return w.flush()
}

func (w *Writer) appendChunk(leaf *leafWriter) (format.ColumnMetaData, error) {
	w.page = appendEncodedLevels(w.page[:0], leaf.repetitions, leaf.maxLevels.repetition)
	w.page = appendEncodedLevels(w.page, leaf.definitions, leaf.maxLevels.definition)
	if leaf.element.Type.V == format.Boolean {
		w.page = appendPacked(w.page, leaf.values, 1)
	} else {
		w.page = append(w.page, leaf.values...)
	}
	w.compressed = compress.AppendBlock(w.compressed[:0], w.page, compress.ZSTD)
	// The library always writes a count of NULLs, and readers rely on it.
	statistics := format.Statistics{NullCount: int64(len(leaf.definitions) - bytes.Count(leaf.definitions, []byte{leaf.maxLevels.definition}))}
	header, err := thrift.Marshal(new(thrift.CompactProtocol), &format.PageHeader{
		Type: format.DataPage, UncompressedPageSize: int32(len(w.page)), CompressedPageSize: int32(len(w.compressed)),
		CRC: int32(crc32.ChecksumIEEE(w.compressed)),
		DataPageHeader: thrift.New(format.DataPageHeader{
			NumValues: int32(len(leaf.definitions)), Encoding: format.Plain,
			DefinitionLevelEncoding: format.RLE, RepetitionLevelEncoding: format.RLE, Statistics: statistics,
		}),
	})
	metadata := format.ColumnMetaData{
		Type: leaf.element.Type.V, Encoding: []format.Encoding{format.Plain, format.RLE}, PathInSchema: leaf.path,
		Codec: format.Zstd, NumValues: int64(len(leaf.definitions)), DataPageOffset: w.writtenBytes + int64(len(w.buffer)),
		TotalUncompressedSize: int64(len(header) + len(w.page)), TotalCompressedSize: int64(len(header) + len(w.compressed)),
		Statistics: statistics,
	}
	w.buffer = append(append(w.buffer, header...), w.compressed...)
	return metadata, err
}

// appendEncodedLevels appends a length and one bit-packed run. Compression removes its redundancy.
func appendEncodedLevels(buffer, levels []uint8, maxLevel uint8) []byte {
	if maxLevel == 0 {
		return buffer
	}
	start := len(buffer)
	buffer = binary.AppendUvarint(append(buffer, 0, 0, 0, 0), uint64(len(levels)+7)/8<<1|1)
	buffer = appendPacked(buffer, levels, bits.Len8(maxLevel))
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(buffer)-start-4))
	return buffer
}

// appendPacked appends the values in groups of eight, with bitWidth bits for each.
func appendPacked(buffer, values []uint8, bitWidth int) []byte {
	for group := range slices.Chunk(values, 8) {
		var word uint64
		for index, value := range group {
			word |= uint64(min(value, 1<<bitWidth-1)) << (index * bitWidth)
		}
		buffer = binary.LittleEndian.AppendUint64(buffer, word)[:len(buffer)+bitWidth]
	}
	return buffer
}
