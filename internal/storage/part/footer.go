package part

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// storedSchema is the description of the columns that a part carries. Parts with equal descriptions share one.
type storedSchema struct {
	database, table string
	columns         []schema.Column // In storage order. Only ID, Name and Type are set.
	sortKey         []int           // Indexes into columns.
	indexByID       map[schema.ColumnID]int
}

func appendSchema(buffer []byte, table *schema.Table, columns []schema.Column) []byte {
	buffer = codec.AppendCount(codec.AppendPrefixed(codec.AppendPrefixed(buffer, table.Database), table.Name), len(columns))
	for _, stored := range columns {
		buffer = codec.AppendPrefixed(codec.AppendCount(buffer, int(stored.ID)), stored.Name)
		buffer = codec.AppendPrefixed(buffer, stored.Type.String())
	}
	buffer = codec.AppendCount(buffer, len(table.SortKey))
	for _, id := range table.SortKey {
		buffer = codec.AppendCount(buffer, int(id))
	}
	return buffer
}

const maximumCachedSchemas = 2048

var schemaCache = struct {
	sync.Mutex
	schemas map[string]*storedSchema
}{schemas: map[string]*storedSchema{}}

// internSchema returns the shared form of what appendSchema wrote.
func internSchema(data []byte) (*storedSchema, error) {
	schemaCache.Lock()
	defer schemaCache.Unlock()
	if cached := schemaCache.schemas[string(data)]; cached != nil {
		return cached, nil
	}
	parsed, err := parseSchema(data)
	if err != nil {
		return nil, err
	}
	if len(schemaCache.schemas) >= maximumCachedSchemas {
		clear(schemaCache.schemas)
	}
	schemaCache.schemas[string(data)] = parsed
	return parsed, nil
}

func parseSchema(data []byte) (*storedSchema, error) {
	cursor := codec.NewCursor(data)
	s := &storedSchema{
		database: string(cursor.ReadPrefixed()), table: string(cursor.ReadPrefixed()), indexByID: map[schema.ColumnID]int{},
	}
	for index := range cursor.ReadCount(cursor.Len()) {
		id, name := schema.ColumnID(cursor.ReadCount(math.MaxUint32)), string(cursor.ReadPrefixed())
		columnType, err := column.ParseStoredType(string(cursor.ReadPrefixed()))
		if err != nil {
			return nil, fmt.Errorf("%w: column %q: %w", ErrUnsupportedVersion, name, err)
		}
		s.columns, s.indexByID[id] = append(s.columns, schema.Column{ID: id, Name: name, Type: columnType}), index
	}
	for range cursor.ReadCount(cursor.Len()) {
		index, ok := s.indexByID[schema.ColumnID(cursor.ReadCount(math.MaxUint32))]
		if !ok {
			cursor.Fail("sort key refers to a column that is not stored")
		}
		s.sortKey = append(s.sortKey, index)
	}
	if len(s.indexByID) != len(s.columns) {
		cursor.Fail("duplicate column ID")
	}
	return s, cursor.Finish()
}

// segmentEntry is the footer's record of a segment.
type segmentEntry struct {
	firstRow    uint64
	rowCount    int
	dataOffset  int64
	indexExtent extent // Follows the data.
}

// footer is the parsed footer of a part. It is immutable.
type footer struct {
	version     uint64
	summary     Summary
	compression Compression
	schema      *storedSchema
	segments    []segmentEntry
	ranges      sectionList // For each column: one encoded range for each segment.
	inline      inlineRows  // In place of ranges, if isInline.
	// blocksChecksum chains the checksums of all blocks before the footer.
	blocksChecksum uint64
	streamNames    []string // Of the insert records.
}

// These tags begin the optional last fields of a footer, in this order.
const (
	deletedRowsTag = 'D' // Only a part that lacks rows of its inserts has it.
	localDeleteTag = 'L' // Only a part with a LocalDeleteVersion has it.
	streamNamesTag = 'S' // Only a part with batches of streams has it.
)

// sectionList holds byte strings in one allocation.
type sectionList = column.Strings

func (s source) readSections(cursor *codec.Cursor, count int) sectionList {
	if s.skipsRanges {
		for range count {
			cursor.ReadPrefixed()
		}
		return sectionList{}
	}
	sections := sectionList{Offsets: make([]uint32, 1, count+1), Data: make([]byte, 0, cursor.Len())}
	for range count {
		sections.Append(cursor.ReadPrefixed())
	}
	return sections
}

func (f *footer) measureMemory() int {
	const fixedBytes, segmentEntryBytes, stringHeaderBytes = 416, 40, 16
	nameBytes := 0
	for _, name := range f.streamNames {
		nameBytes += stringHeaderBytes + len(name)
	}
	if f.isInline() {
		return fixedBytes + nameBytes + 4*len(f.inline.columns.Offsets) + int(f.summary.SizeBytes)
	}
	return fixedBytes + nameBytes + len(f.summary.Partition) + len(f.segments)*segmentEntryBytes + f.ranges.SizeBytes()
}

// appendFooter encodes f, which has the encoded schema schemaData and the given ranges for each column.
func appendFooter(buffer []byte, f *footer, schemaData []byte, ranges [][]byte) []byte {
	summary := &f.summary
	buffer = append(binary.AppendUvarint(buffer, f.version), byte(f.compression))
	for _, text := range [...]string{summary.TableUUID, summary.PartitionID, summary.Partition} {
		buffer = codec.AppendPrefixed(buffer, text)
	}
	for _, value := range [...]uint64{
		summary.TableVersion, uint64(summary.Shard), summary.InsertCount, summary.AttemptIDSum, summary.UncompressedBytes,
		f.blocksChecksum,
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	if buffer = codec.AppendPrefixed(buffer, schemaData); f.isInline() {
		buffer = appendInlineRows(buffer, &f.inline)
	} else {
		buffer = appendSegments(buffer, f, ranges)
	}
	if summary.DeletedRowCount > 0 {
		buffer = binary.AppendUvarint(append(buffer, deletedRowsTag), summary.DeletedRowCount)
	}
	if summary.LocalDeleteVersion > 0 {
		buffer = binary.AppendUvarint(append(buffer, localDeleteTag), summary.LocalDeleteVersion)
	}
	if len(f.streamNames) > 0 {
		buffer = codec.AppendCount(append(buffer, streamNamesTag), len(f.streamNames))
		for _, name := range f.streamNames {
			buffer = codec.AppendPrefixed(buffer, name)
		}
	}
	return buffer
}

func appendSegments(buffer []byte, f *footer, ranges [][]byte) []byte {
	buffer = codec.AppendCount(buffer, len(f.segments))
	for _, segment := range f.segments {
		buffer = codec.AppendCount(buffer, segment.rowCount)
		buffer = codec.AppendCount(buffer, int(segment.indexExtent.offset-segment.dataOffset))
		buffer = codec.AppendCount(buffer, int(segment.indexExtent.sizeBytes))
	}
	for _, encoded := range ranges {
		buffer = codec.AppendPrefixed(buffer, encoded)
	}
	return buffer
}

// parseSegments is the inverse of appendSegments, without the ranges. It returns the end of the segments, which lie from position to offset.
func (f *footer) parseSegments(cursor *codec.Cursor, position, offset int64) int64 {
	f.segments = make([]segmentEntry, cursor.ReadCount(cursor.Len()/3))
	for index := range f.segments {
		segment := segmentEntry{firstRow: f.summary.RowCount, rowCount: cursor.ReadCount(MaximumSegmentRows), dataOffset: position}
		segment.indexExtent.offset = position + int64(cursor.ReadCount(int(offset-position)))
		segment.indexExtent.sizeBytes = int64(cursor.ReadCount(int(offset - segment.indexExtent.offset)))
		f.segments[index], position = segment, segment.indexExtent.getEnd()
		f.summary.RowCount += uint64(segment.rowCount)
	}
	return position
}

// parseFooter parses the payload of the footer block that starts at offset.
func (s source) parseFooter(cursor *codec.Cursor, offset int64, version uint64) (*footer, error) {
	f := &footer{version: version, compression: Compression(cursor.ReadUint8())}
	f.summary = Summary{
		TableUUID: string(cursor.ReadPrefixed()), PartitionID: string(cursor.ReadPrefixed()),
		Partition: string(cursor.ReadPrefixed()), TableVersion: cursor.ReadUvarint(), Shard: cursor.ReadCount(math.MaxInt32),
		InsertCount: uint64(cursor.ReadCount(int(offset / f.getInsertBytes()))), AttemptIDSum: cursor.ReadUvarint(),
		UncompressedBytes: cursor.ReadUvarint(),
	}
	f.blocksChecksum = cursor.ReadUvarint()
	var err error
	if f.schema, err = internSchema(cursor.ReadPrefixed()); err != nil {
		return nil, err
	}
	position := int64(len(magic)) + f.measureInserts(int64(f.summary.InsertCount))
	if f.isInline() {
		f.parseInlineRows(cursor, position)
	} else {
		position = f.parseSegments(cursor, position, offset)
		f.ranges = s.readSections(cursor, len(f.schema.columns))
	}
	if position != offset {
		cursor.Fail("blocks end at offset %d, expected %d", position, offset)
	}
	if next := *cursor; next.Len() > 0 && next.ReadUint8() == deletedRowsTag {
		f.summary.DeletedRowCount = next.ReadUvarint()
		f.summary.RowCount, *cursor = f.summary.RowCount+f.summary.DeletedRowCount, next
	}
	if next := *cursor; next.Len() > 0 && next.ReadUint8() == localDeleteTag {
		f.summary.LocalDeleteVersion = next.ReadUvarint()
		*cursor = next
	}
	if cursor.Len() > 0 {
		if tag := cursor.ReadUint8(); tag != streamNamesTag {
			return nil, fmt.Errorf("%w: a field with tag %d follows the known fields", ErrUnsupportedVersion, tag)
		}
		f.streamNames = make([]string, cursor.ReadCount(cursor.Len()))
		for index := range f.streamNames {
			f.streamNames[index] = string(cursor.ReadPrefixed())
		}
	}
	if cursor.Len() > 0 {
		return nil, fmt.Errorf("%w: %d bytes follow the known fields", ErrUnsupportedVersion, cursor.Len())
	}
	return f, cursor.Finish()
}

// readFooter reads the footer of a part of sizeBytes bytes, usually with one read.
func (s source) readFooter(sizeBytes int64) (*footer, error) {
	const usualTailBytes = 2048
	if sizeBytes < int64(len(magic)+checksumBytes+trailerBytes) {
		return nil, NewCorruptionError(s.path, "file has only %d bytes", sizeBytes)
	}
	tailBytes := min(sizeBytes, usualTailBytes)
	tail, err := s.viewBytes(extent{sizeBytes - tailBytes, tailBytes})
	if err != nil {
		return nil, err
	}
	block, trailer := tail[:len(tail)-trailerBytes], tail[len(tail)-trailerBytes:]
	location := extent{sizeBytes: int64(binary.LittleEndian.Uint32(trailer))}
	location.offset = sizeBytes - int64(trailerBytes) - location.sizeBytes
	if !bytes.HasSuffix(trailer, []byte(magic)) || location.offset < int64(len(magic)) || location.sizeBytes > maximumFooterBytes {
		return nil, NewCorruptionError(s.path, "invalid trailer %x", trailer)
	}
	if location.sizeBytes <= int64(len(block)) {
		block = block[len(block)-int(location.sizeBytes):]
	} else if block, err = s.viewBytes(location); err != nil {
		return nil, err
	}
	payload, err := s.checkBlock(block, location.offset, 0)
	if err != nil {
		return nil, err
	}
	cursor := codec.NewCursor(payload)
	version := cursor.ReadUvarint()
	if version == 0 || version > inlineFormatVersion {
		return nil, errcode.New(errcode.NotImplemented, "part %s: %w %d, expected at most %d", s.path, ErrUnsupportedVersion, version, inlineFormatVersion)
	}
	f, err := s.parseFooter(&cursor, location.offset, version)
	if errors.Is(err, ErrUnsupportedVersion) {
		return nil, errcode.New(errcode.NotImplemented, "part %s: footer: %w", s.path, err)
	} else if err != nil {
		return nil, NewCorruptionError(s.path, "footer: %w", err)
	}
	f.summary.SizeBytes, f.summary.Checksum = uint64(sizeBytes), getStoredChecksum(block)
	return f, nil
}

// maximumFooterBytes bounds the allocation that a damaged trailer can cause. A part of 100 GB with 20 columns has
// a footer of about 600 KB.
const maximumFooterBytes = 256 << 20

// findSegment returns the index of the segment that holds row.
func (f *footer) findSegment(row uint64) int {
	index, _ := slices.BinarySearchFunc(f.segments, row, func(segment segmentEntry, row uint64) int {
		if segment.firstRow+uint64(segment.rowCount) <= row {
			return -1
		}
		return 1
	})
	return index
}

// ReadSummary returns the summary of the part in data. It checks only the footer.
func ReadSummary(data []byte) (Summary, error) {
	f, err := source{reader: bytes.NewReader(data)}.readFooter(int64(len(data)))
	if err != nil {
		return Summary{}, err
	}
	return f.summary, nil
}
