package part

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// A segment has one split-block bloom filter for each granule and filtered column. The buckets with the same number are adjacent for
// all granules, so one block decides a value for the whole segment. docs/storage-format.md has the layout.

const (
	bucketWordCount = 8
	bucketBytes     = 4 * bucketWordCount
	filterPageBytes = 4096
	// A smaller segment is read sooner than its filter.
	minimumFilteredRows = 1024
	// maximumFilterSkew bounds the size of all filters of a segment if one granule has many more values than the others.
	maximumFilterSkew = 4
)

// filterLayout locates the bloom filters of one column in a segment.
type filterLayout struct {
	key            schema.FilterKey
	pageCount      int
	bucketsPerPage int
	firstBlock     int // Into Segment.boundaries.
}

// locateBucket returns the page of hash, and the offset in it of the bucket of the first granule.
func (l *filterLayout) locateBucket(hash uint64, granuleCount int) (page, offset int) {
	bucket := int(hash >> 32 * uint64(l.pageCount*l.bucketsPerPage) >> 32)
	return bucket / l.bucketsPerPage, bucket % l.bucketsPerPage * granuleCount * bucketBytes
}

// locateBit returns the byte within a bucket and the mask of the bit that hash sets in one word.
func locateBit(hash uint64, word int) (index int, mask byte) {
	bit := int(uint64(uint32(hash))*oddMultiplier>>(59-5*word)) & 31
	return 4*word + bit/8, 1 << (bit % 8)
}

// HashFilterValue returns the hash under which a filter holds one row of values, which has a FilterComponent's value type.
func HashFilterValue(values column.Vector, row int) uint64 {
	switch vector := values.(type) {
	case *column.Nullable:
		return HashFilterValue(vector.Values, row)
	case column.StringVector:
		return xxh3.Hash(vector.Get(row))
	default:
		fixed := values.(column.FixedWidth)
		return xxh3.Hash(fixed.Bytes()[row*fixed.Width():][:fixed.Width()])
	}
}

// filterBuilder collects the values of one filter for a segment.
type filterBuilder struct {
	key          schema.FilterKey
	bitsPerValue int
	hashes       []uint64 // The distinct ones of each granule.
	granuleEnds  []int    // Into hashes.
}

// beginFilters prepares one builder for each filter of the table, or none for a segment of few rows.
func (w *Writer) beginFilters(rowCount int) {
	w.filters = w.filters[:0]
	for _, index := range w.table.Indexes {
		if index.BitsPerValue == 0 || rowCount < minimumFilteredRows {
			continue
		}
		position := slices.IndexFunc(w.filters, func(b filterBuilder) bool { return b.key == index.Filter })
		if position < 0 {
			position, w.filters = len(w.filters), append(w.filters, filterBuilder{key: index.Filter})
		}
		w.filters[position].bitsPerValue = max(w.filters[position].bitsPerValue, index.BitsPerValue)
	}
}

// addFilterGranule gives the builders of the column id the rows of its next granule.
func (w *Writer) addFilterGranule(id schema.ColumnID, vector column.Vector, rowCount int, getRow func(index int) int) {
	for index := range w.filters {
		b := &w.filters[index]
		if b.key.ColumnID != id {
			continue
		}
		start, values := len(b.hashes), vector
		array, isArray := vector.(*column.Array)
		if isArray {
			if values = array.Elements; b.key.Component != schema.FilterValues {
				values = values.(*column.Tuple).Fields[b.key.Component-schema.FilterMapKeys]
			}
		}
		for position := range rowCount {
			row := getRow(position)
			end := row + 1
			if isArray {
				row, end = int(array.Offsets[row]), int(array.Offsets[end])
			}
			for ; row < end; row++ {
				b.hashes = append(b.hashes, HashFilterValue(values, row))
			}
		}
		b.hashes = b.hashes[:start+w.compactHashes(b.hashes[start:])]
		b.granuleEnds = append(b.granuleEnds, len(b.hashes))
	}
}

// compactHashes moves the distinct hashes to the front, and returns their count. It keeps every copy of 0.
func (w *Writer) compactHashes(hashes []uint64) (count int) {
	w.hashSlots = column.Resize(w.hashSlots, 2<<bits.Len(uint(len(hashes))))
	clear(w.hashSlots)
	mask := uint64(len(w.hashSlots) - 1)
	for _, hash := range hashes {
		slot := hash & mask
		for w.hashSlots[slot] != 0 && w.hashSlots[slot] != hash {
			slot = (slot + 1) & mask
		}
		if w.hashSlots[slot] == 0 {
			w.hashSlots[slot], hashes[count] = hash, hash
			count++
		}
	}
	return count
}

// build returns the layout of the filters, and the payloads of their pages.
func (b *filterBuilder) build() (filterLayout, []byte) {
	granuleCount, valueCount, start := len(b.granuleEnds), 0, 0
	for _, end := range b.granuleEnds {
		valueCount, start = max(valueCount, end-start), end
	}
	bucketCount := 1 + min(valueCount, maximumFilterSkew*len(b.hashes)/granuleCount)*b.bitsPerValue/(8*bucketBytes)
	layout := filterLayout{key: b.key, bucketsPerPage: min(bucketCount, max(filterPageBytes/(granuleCount*bucketBytes), 1))}
	layout.pageCount = (bucketCount + layout.bucketsPerPage - 1) / layout.bucketsPerPage
	pageBytes := layout.bucketsPerPage * granuleCount * bucketBytes
	pages, start := make([]byte, layout.pageCount*pageBytes), 0
	for granule, end := range b.granuleEnds {
		for _, hash := range b.hashes[start:end] {
			page, offset := layout.locateBucket(hash, granuleCount)
			bucket := pages[page*pageBytes+offset+granule*bucketBytes:][:bucketBytes]
			for word := range bucketWordCount {
				index, mask := locateBit(hash, word)
				bucket[index] |= mask
			}
		}
		start = end
	}
	return layout, pages
}

// writeFilters writes the pages of all filters, and returns their description for the index of the segment.
func (w *Writer) writeFilters() (description []byte, err error) {
	defer clear(w.filters)
	for index := range w.filters {
		layout, pages := w.filters[index].build()
		for page := range slices.Chunk(pages, len(pages)/layout.pageCount) {
			w.buffer = append(w.buffer, page...)
			if err := w.finishColumnBlock(); err != nil {
				return nil, err
			}
		}
		for _, value := range [...]int{int(layout.key.ColumnID), int(layout.key.Component), layout.pageCount, layout.bucketsPerPage} {
			description = binary.AppendUvarint(description, uint64(value))
		}
	}
	return description, nil
}

// parseFilters reads the rest of the index of s, and appends the ends of the pages, which must be at most end, to its boundaries.
func (s *Segment) parseFilters(cursor *codec.Cursor, end int64) {
	for position := s.boundaries[len(s.boundaries)-1]; position < end && cursor.Len() > 0; {
		layout := filterLayout{firstBlock: len(s.boundaries) - 1}
		layout.key = schema.FilterKey{ColumnID: schema.ColumnID(cursor.ReadCount(math.MaxUint32)), Component: schema.FilterComponent(cursor.ReadCount(math.MaxUint8))}
		layout.pageCount, layout.bucketsPerPage = cursor.ReadCount(math.MaxInt32), cursor.ReadCount(math.MaxInt32)
		blockBytes := int64(layout.bucketsPerPage*len(s.granules)*bucketBytes + checksumBytes)
		if layout.pageCount*layout.bucketsPerPage == 0 || int64(layout.pageCount) > (end-position)/blockBytes {
			cursor.Fail("a filter has %d pages of %d bytes, and %d bytes remain", layout.pageCount, blockBytes, end-position)
			return
		}
		for range layout.pageCount {
			position += blockBytes
			s.boundaries = append(s.boundaries, position)
		}
		s.filters = append(s.filters, layout)
	}
}

// findFilter returns the filter of a column that has the type t, or nil.
func (s *Segment) findFilter(key schema.FilterKey, t *column.Type) *filterLayout {
	position := slices.IndexFunc(s.filters, func(layout filterLayout) bool { return layout.key == key })
	if index, isStored := s.schema.indexByID[key.ColumnID]; position < 0 || !isStored || !hasStoredValues(s.schema.columns[index].Type, t) {
		return nil
	}
	return &s.filters[position]
}

// ProbeFilter reports for each granule whether it can hold a value with one of hashes. t is the type of the column. The result is nil if
// the segment has no such filter.
func (s *Segment) ProbeFilter(key schema.FilterKey, t *column.Type, hashes []uint64) ([]bool, error) {
	layout := s.findFilter(key, t)
	if layout == nil {
		return nil, nil
	}
	source, canMatch := s.file.getSource(), make([]bool, len(s.granules))
	var block []byte
	for _, hash := range hashes {
		page, offset := layout.locateBucket(hash, len(s.granules))
		start, end := s.boundaries[layout.firstBlock+page], s.boundaries[layout.firstBlock+page+1]
		var err error
		if block, err = source.readBytes(block, extent{start, end - start}); err != nil {
			return nil, err
		}
		payload, err := source.checkBlock(block, start, s.salt)
		if err != nil {
			return nil, err
		}
		for granule := range canMatch {
			canMatch[granule] = canMatch[granule] || containsHash(payload[offset+granule*bucketBytes:], hash)
		}
	}
	return canMatch, nil
}

func containsHash(bucket []byte, hash uint64) bool {
	for word := range bucketWordCount {
		if index, mask := locateBit(hash, word); bucket[index]&mask == 0 {
			return false
		}
	}
	return true
}

// LacksFilter reports whether a rewrite would give the part a bloom filter of table that it does not have.
func (f *File) LacksFilter(table *schema.Table) (bool, error) {
	if count, err := f.GetSegmentCount(); count == 0 {
		return false, err
	}
	segment, err := f.LoadSegment(0)
	return err == nil && segment.rowCount >= minimumFilteredRows && slices.ContainsFunc(table.Indexes, func(index schema.Index) bool {
		return index.BitsPerValue > 0 && segment.findFilter(index.Filter, table.FindColumnByID(index.Filter.ColumnID).Type) == nil
	}), err
}
