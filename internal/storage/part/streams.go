package part

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

// GranuleVector is a column for Writer.WriteSegment that holds one granule at a time. Vector has MaximumGranuleRows rows,
// and the layout and the string values of a vector from Streams.Open.
type GranuleVector struct {
	column.Vector
	// Load overwrites the first rows of Vector with the sorted rows of a granule. It is called for each in order.
	Load func(granule int) error
}

// Streams reads one column of several spans side by side, in pieces of any length. It keeps its buffers between
// columns. The zero value is ready for use.
type Streams struct {
	decoder codec.Decoder
	spans   []spanStream
	ranges  []streamRange // Of all spans, in order.
}

// streamRange is the part of a span that lies in one segment.
type streamRange struct {
	segment     *Segment
	storedIndex int
	granuleRange
	codeTable []uint32 // For strings: the code in the output of each stored code.
}

type spanStream struct {
	blockReader
	pinned     *writecache.Pinned
	block      codec.BlockStream
	rangeIndex int // The range of block. Its first granule is the one that follows block.
}

// Open starts to read column id of spans into vector, which is empty, and gives it rowCount rows, at least a granule.
// It returns false and leaves vector empty unless all spans store the column, as numbers of up to 64 bits or as few
// distinct strings.
func (s *Streams) Open(r *Reader, vector column.Vector, rowCount int, id schema.ColumnID, spans []Span) (bool, error) {
	fixed, isFixed := vector.(column.FixedWidth)
	dictionary, isString := vector.(*column.Dictionary)
	if !isString && (!isFixed || fixed.Width() > 8) {
		return false, nil
	}
	if err := s.findRanges(r, id, spans); err != nil {
		return false, err
	}
	// Strings have bounds only if the dictionary holds all of them.
	if slices.ContainsFunc(s.ranges, func(c streamRange) bool {
		return c.storedIndex < 0 || c.segment.inline != nil || isString && !c.segment.hasBounds(c.storedIndex)
	}) {
		return false, nil
	}
	if isString {
		union, err := s.uniteDictionaries(r)
		if union == nil {
			return false, err
		}
		dictionary.Values.AppendRange(union, 0, union.Len())
		dictionary.Codes = column.Resize(dictionary.Codes, rowCount)
	} else {
		fixed.Extend(rowCount)
	}
	for index, span := range spans {
		if span.Start == span.End {
			continue
		}
		if err := s.Read(index, vector, 0, s.ranges[s.spans[index].rangeIndex].start); err != nil { // The rows before the span.
			return false, err
		}
	}
	return true, nil
}

// Release drops the references to the spans.
func (s *Streams) Release() {
	s.ranges = slices.Delete(s.ranges, 0, len(s.ranges))
	for index := range s.spans {
		stream := &s.spans[index]
		stream.pinned = nil
		stream.discardReadAhead()
		stream.block.Reset(codec.Block{})
	}
}

func (s *Streams) findRanges(r *Reader, id schema.ColumnID, spans []Span) error {
	s.Release()
	s.spans = slices.Grow(s.spans[:0], len(spans))[:len(spans)]
	for index, span := range spans {
		stream := &s.spans[index]
		stream.rangeIndex, stream.pinned = len(s.ranges), span.Pinned
		err := span.visitSegments(func(segment *Segment, start, end int) error {
			c, err := r.getColumn(segment, id)
			if err == nil {
				s.ranges = append(s.ranges, streamRange{segment: segment, storedIndex: c.storedIndex, granuleRange: segment.findGranules(start, end)})
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// hasBounds reports whether the first granule of a stored column has bounds.
func (s *Segment) hasBounds(storedIndex int) bool {
	ranges := s.sections.Get(storedIndex)
	return len(ranges) > 0 && RangeFlags(ranges[0])&HasBounds != 0
}

// uniteDictionaries sets the code tables, and returns the values of all ranges, or nil if they are too many.
func (s *Streams) uniteDictionaries(r *Reader) (*column.Strings, error) {
	dictionaries := make([]*column.Strings, len(s.ranges))
	var data, previousData []byte
	for index, c := range s.ranges {
		var err error
		data, previousData = previousData, data
		data, err = c.segment.file.getSource().readBlock(data, c.segment.locateBlock(c.storedIndex, dictionaryGranule), c.segment.salt)
		if err != nil {
			return nil, err
		}
		if index > 0 && bytes.Equal(data, previousData) {
			dictionaries[index] = dictionaries[index-1]
			continue
		}
		dictionary, err := r.parseDictionary(data, c.segment, c.storedIndex)
		if err != nil {
			return nil, err
		}
		dictionaries[index] = r.decoder.DecodeShared(dictionary)
	}
	union, tables := codec.UniteDictionaries(dictionaries)
	for index, table := range tables {
		s.ranges[index].codeTable = table
	}
	return union, nil
}

// Read overwrites rows [start, end) of vector, which was passed to Open, with the next rows of one span.
func (s *Streams) Read(spanIndex int, vector column.Vector, start, end int) error {
	stream := &s.spans[spanIndex]
	for start < end {
		if stream.block.Len() == 0 {
			if err := s.openBlock(stream); err != nil {
				return err
			}
		}
		c, pieceEnd := &s.ranges[stream.rangeIndex], min(end, start+stream.block.Len())
		err := s.decoder.ReadStream(&stream.block, vector, start, pieceEnd)
		if dictionary, isString := vector.(*column.Dictionary); isString && err == nil {
			err = codec.TranslateCodes(dictionary.Codes[start:pieceEnd], c.codeTable)
		}
		if err != nil {
			return c.segment.newBlockError(c.storedIndex, c.first-1, err)
		}
		start = pieceEnd
	}
	return nil
}

func (s *Streams) openBlock(stream *spanStream) error {
	if c := &s.ranges[stream.rangeIndex]; c.first > c.last {
		stream.rangeIndex++
		stream.discardReadAhead()
	}
	c := &s.ranges[stream.rangeIndex]
	if err := stream.readBlocks(stream.pinned, c.segment, c.storedIndex, c.first, c.last); err != nil {
		return err
	}
	block, err := stream.loadBlock(c.segment, c.storedIndex, c.first)
	stream.block.Reset(block)
	c.first++
	return err
}
