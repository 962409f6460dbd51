package part

import (
	"math"
	"sync"
	"sync/atomic"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// Granule describes consecutive rows that are stored as one block for each column.
type Granule struct {
	RowCount  int
	SizeBytes int // Of the largest column, before compression.
}

// Segment is the index of consecutive granules. It is safe for concurrent use, and needs no release.
type Segment struct {
	file     *File // Nil during Verify and Describe.
	path     string
	schema   *storedSchema
	salt     uint64
	granules []Granule
	rowCount int
	firstRow uint64 // Among the stored rows of file.
	// boundaries holds the offsets between which the blocks lie. Each column has a dictionary block, which is
	// empty if the column has no strings, and then one block for each granule. The pages of filters follow.
	boundaries []int64
	filters    []filterLayout
	// sections has each column's encoded ranges, and then the encoded keys.
	sections sectionList
	// inline, if not nil, replaces boundaries and sections.
	inline *inlineRows

	missCount atomic.Uint32 // Of LookUpGranule.
}

// readSegment reads the index of one segment of f.
func (s source) readSegment(f *footer, index int) (*Segment, error) {
	if f.isInline() {
		return s.createInlineSegment(f), nil
	}
	entry, columnCount := f.segments[index], len(f.schema.columns)
	block, err := s.viewBytes(entry.indexExtent)
	if err != nil {
		return nil, err
	}
	payload, err := s.checkBlock(block, entry.indexExtent.offset, f.summary.AttemptIDSum)
	if err != nil {
		return nil, err
	}
	cursor := codec.NewCursor(payload)
	segment := &Segment{path: s.path, schema: f.schema, salt: f.summary.AttemptIDSum, rowCount: entry.rowCount}
	segment.granules = make([]Granule, cursor.ReadCount(cursor.Len()/(columnCount+2)))
	rowCount := 0
	for granule := range segment.granules {
		segment.granules[granule] = Granule{1 + cursor.ReadCount(MaximumGranuleRows-1), cursor.ReadCount(math.MaxUint32)}
		rowCount += segment.granules[granule].RowCount
	}
	segment.boundaries = make([]int64, 1+columnCount*(1+len(segment.granules)))
	position := entry.dataOffset
	for block := range len(segment.boundaries) - 1 {
		segment.boundaries[block] = position
		position += int64(cursor.ReadCount(int(entry.indexExtent.offset - position)))
	}
	segment.boundaries[len(segment.boundaries)-1] = position
	segment.sections = s.readSections(&cursor, columnCount+1)
	segment.parseFilters(&cursor, entry.indexExtent.offset)
	if position = segment.boundaries[len(segment.boundaries)-1]; rowCount == 0 || rowCount != entry.rowCount || position != entry.indexExtent.offset {
		cursor.Fail("%d rows end at offset %d, expected %d rows and offset %d", rowCount, position, entry.rowCount, entry.indexExtent.offset)
	}
	if err := cursor.Finish(); err != nil {
		return nil, NewCorruptionError(s.path, "index of segment %d: %w", index, err)
	}
	return segment, nil
}

// appendSegmentIndex is the inverse of readSegment.
func appendSegmentIndex(buffer []byte, granules []Granule, blockSizes []int, sections *sectionList) []byte {
	buffer = codec.AppendCount(buffer, len(granules))
	for _, granule := range granules {
		buffer = codec.AppendCount(codec.AppendCount(buffer, granule.RowCount-1), granule.SizeBytes)
	}
	for _, sizeBytes := range blockSizes {
		buffer = codec.AppendCount(buffer, sizeBytes)
	}
	for index := range sections.Len() {
		buffer = codec.AppendPrefixed(buffer, sections.Get(index))
	}
	return buffer
}

func (s *Segment) measureMemory() int {
	const fixedBytes = 160
	if s.inline != nil { // It can outlive the footer in the cache.
		return fixedBytes + s.inline.columns.SizeBytes()
	}
	return fixedBytes + 16*len(s.granules) + 8*len(s.boundaries) + s.sections.SizeBytes()
}

// dictionaryGranule stands for a column's dictionary in locateBlock.
const dictionaryGranule = -1

// locateBlock returns an empty extent for an inline part.
func (s *Segment) locateBlock(columnIndex, granule int) extent {
	if s.inline != nil {
		return extent{}
	}
	block := columnIndex*(1+len(s.granules)) + 1 + granule
	return extent{s.boundaries[block], s.boundaries[block+1] - s.boundaries[block]}
}

// measureColumn returns the size of a column's blocks from firstGranule, which can be dictionaryGranule.
func (s *Segment) measureColumn(columnIndex, firstGranule int) int64 {
	if s.inline != nil {
		return int64(len(s.inline.columns.Get(columnIndex)))
	}
	return s.locateBlock(columnIndex, len(s.granules)-1).getEnd() - s.locateBlock(columnIndex, firstGranule).offset
}

// GranuleCount returns the granule count.
func (s *Segment) GranuleCount() int { return len(s.granules) }

// GetRowCount returns the row count of granule.
func (s *Segment) GetRowCount(granule int) int { return s.granules[granule].RowCount }

// GetGranule returns the description of granule.
func (s *Segment) GetGranule(granule int) Granule { return s.granules[granule] }

// GetMaximumStringBytes returns a bound on the length of each value of the column id, unless the segment does not store it as strings.
func (s *Segment) GetMaximumStringBytes(id schema.ColumnID) (sizeBytes int, isBounded bool) {
	index, isStored := s.schema.indexByID[id]
	if !isStored || !s.schema.columns[index].Type.Kind.IsString() {
		return 0, false
	}
	for _, granule := range s.granules {
		sizeBytes = max(sizeBytes, granule.SizeBytes)
	}
	return codec.GetMaximumStringBytes(sizeBytes), true
}

// GetFirstRow returns the index of the first row of a granule among the stored rows of the file.
func (s *Segment) GetFirstRow(granule int) uint64 {
	index := s.firstRow
	for _, earlier := range s.granules[:granule] {
		index += uint64(earlier.RowCount)
	}
	return index
}

// GetRanges returns one range of the type t for each granule.
func (s *Segment) GetRanges(id schema.ColumnID, t *column.Type) (Ranges, error) {
	index, isStored := s.schema.indexByID[id]
	if !isStored {
		return newUnknownRanges(len(s.granules)), nil
	}
	var list rangeList
	storedType := s.schema.columns[index].Type
	err := list.appendStored(storedType, t, func(list *rangeList) error {
		if s.inline != nil {
			return s.appendInlineRange(list, index)
		}
		if err := list.appendEncoded(s.sections.Get(index), storedType, len(s.granules)); err != nil {
			return NewCorruptionError(s.path, "granule ranges of column %d: %w", id, err)
		}
		return nil
	})
	return list.Ranges, err
}

var keyDecoderPool = sync.Pool{New: func() any { return new(codec.Decoder) }}

// GetKeys returns the sparse index: one vector for each column of the sort key, with GranuleCount()+1 rows. Row 0
// is the first key of the segment, and row g+1 is the last key of granule g. So the keys of granule g lie
// between rows g and g+1, both inclusive.
func (s *Segment) GetKeys() ([]column.Vector, error) {
	if s.inline != nil {
		return s.listInlineKeys()
	}
	decoder := keyDecoderPool.Get().(*codec.Decoder)
	defer keyDecoderPool.Put(decoder)
	cursor := codec.NewCursor(s.sections.Get(len(s.schema.columns)))
	keys := make([]column.Vector, len(s.schema.sortKey))
	for position, index := range s.schema.sortKey {
		var err error
		if keys[position], err = decoder.DecodeVector(&cursor, s.schema.columns[index].Type, len(s.granules)+1); err != nil {
			return nil, NewCorruptionError(s.path, "sparse index: %w", err)
		}
	}
	return keys, nil
}
