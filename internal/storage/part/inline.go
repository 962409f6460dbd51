package part

import (
	"sync"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// An inline part has its few rows in the footer, without blocks, dictionaries, ranges or an index, which would cost ten times as much
// as the rows (journal/late-rows.md). Readers see one segment of one granule, whose ranges and keys are computed from the values.

const (
	inlineFormatVersion = formatVersion + 1
	// maximumInlineBytes bounds the values in memory. Above it, encoding them saves more than it costs.
	maximumInlineBytes = 6 << 10
)

// inlineRows is the content of an inline part.
type inlineRows struct {
	granule [1]Granule
	columns sectionList // For each stored column: column.AppendSerialized of each row.
}

func (f *footer) isInline() bool { return f.version == inlineFormatVersion }

// rowLocation is a row of one of the blocks of a build.
type rowLocation struct {
	block *column.Block
	row   int
}

// measureInline returns the size of the values of blocks, and that of their largest column. It stops above maximumInlineBytes.
func measureInline(blocks []*column.Block) (totalBytes, largestBytes int) {
	for index := 0; index < len(blocks[0].Vectors) && totalBytes <= maximumInlineBytes; index++ {
		sizeBytes := 0
		for _, block := range blocks {
			sizeBytes += measureValues(block.Vectors[index], 0, block.RowCount)
		}
		totalBytes, largestBytes = totalBytes+sizeBytes, max(largestBytes, sizeBytes)
	}
	return totalBytes, largestBytes
}

// writeInline takes the place of the segments, unless blocks are too large. It reports whether it has. b.rows has their order.
func (b *Builder) writeInline(blocks []*column.Block, inserts []Insert) (bool, error) {
	if !b.AllowsInline || len(b.rows) == 0 || len(b.rows) > maximumInlineBytes {
		return false, nil
	}
	totalBytes, largestBytes := measureInline(blocks)
	if totalBytes > maximumInlineBytes {
		return false, nil
	}
	w := &b.writer
	if err := w.finishInserts(); err != nil {
		return false, err
	}
	b.locations = b.locations[:0]
	for _, block := range blocks {
		for row := range block.RowCount {
			b.locations = append(b.locations, rowLocation{block, row})
		}
	}
	defer clear(b.locations)
	values := sectionList{Offsets: append(w.sections.Offsets[:0], 0), Data: w.sections.Data[:0]}
	for index := range blocks[0].Vectors {
		for _, row := range b.rows {
			values.Data = column.AppendSerialized(values.Data, b.locations[row].block.Vectors[index], b.locations[row].row)
		}
		values.FinishValue()
	}
	if len(inserts) > 1 {
		indexes := b.fillInsertIndexes(inserts)
		for _, row := range b.rows {
			values.Data = column.AppendSerialized(values.Data, indexes, int(row))
		}
		values.FinishValue()
		totalBytes, largestBytes = totalBytes+indexes.SizeBytes(), max(largestBytes, indexes.SizeBytes())
	}
	w.sections, w.footer.version = values, inlineFormatVersion
	w.footer.inline = inlineRows{granule: [1]Granule{{RowCount: len(b.rows), SizeBytes: largestBytes}}, columns: values}
	w.footer.summary.RowCount, w.footer.summary.UncompressedBytes = uint64(len(b.rows)), uint64(totalBytes)
	return true, nil
}

func appendInlineRows(buffer []byte, rows *inlineRows) []byte {
	buffer = codec.AppendCount(codec.AppendCount(buffer, rows.granule[0].RowCount-1), rows.granule[0].SizeBytes)
	for index := range rows.columns.Len() {
		buffer = codec.AppendCount(buffer, len(rows.columns.Get(index)))
	}
	return append(buffer, rows.columns.Data...)
}

// parseInlineRows is the inverse of appendInlineRows. position is the end of the inserts. f then refers to the data of cursor.
func (f *footer) parseInlineRows(cursor *codec.Cursor, position int64) {
	granule := Granule{RowCount: 1 + cursor.ReadCount(MaximumGranuleRows-1), SizeBytes: cursor.ReadCount(MaximumGranuleBytes)}
	offsets, sizeBytes := make([]uint32, 1+len(f.schema.columns)), 0
	for index := range f.schema.columns {
		sizeBytes += cursor.ReadCount(cursor.Len() - sizeBytes)
		offsets[index+1] = uint32(sizeBytes)
	}
	f.inline = inlineRows{granule: [1]Granule{granule}, columns: sectionList{Offsets: offsets, Data: cursor.ReadBytes(sizeBytes)}}
	f.segments, f.summary.RowCount = []segmentEntry{{rowCount: granule.RowCount, indexExtent: extent{offset: position}}}, uint64(granule.RowCount)
}

func (s source) createInlineSegment(f *footer) *Segment {
	return &Segment{path: s.path, schema: f.schema, granules: f.inline.granule[:], rowCount: f.inline.granule[0].RowCount, inline: &f.inline}
}

// appendInline appends the selected rows of a stored column to output, which has the form of codec.NewVector.
func (s *Segment) appendInline(output column.Vector, storedIndex int, selection codec.Selection) error {
	t, cursor, decoded := s.schema.columns[storedIndex].Type, codec.NewCursor(s.inline.columns.Get(storedIndex)), output
	isWhole := selection.End-selection.Start == s.rowCount && selection.Rows == nil || len(selection.Rows) == s.rowCount && column.IsSequence(selection.Rows)
	if !isWhole {
		decoded = codec.NewVector(t)
	}
	codec.DecodeSerialized(&cursor, decoded, t, s.rowCount)
	switch err := cursor.Finish(); {
	case err != nil:
		return NewCorruptionError(s.path, "values of column %d: %w", s.schema.columns[storedIndex].ID, err)
	case isWhole:
	case selection.Rows != nil:
		output.AppendRange(decoded.Gather(selection.Rows), 0, len(selection.Rows))
	default:
		output.AppendRange(decoded, selection.Start, selection.End)
	}
	return nil
}

// rangeFinder has the buffers of appendInlineRange.
type rangeFinder struct {
	vectors VectorCache
	encoder codec.Encoder
	encoded []byte
}

var rangeFinders = sync.Pool{New: func() any { return new(rangeFinder) }}

// appendInlineRange appends the range that a Writer would have stored for a column.
func (s *Segment) appendInlineRange(list *rangeList, storedIndex int) error {
	finder, t := rangeFinders.Get().(*rangeFinder), s.schema.columns[storedIndex].Type
	defer rangeFinders.Put(finder)
	values := finder.vectors.GetVector(ValueRole, t, s.rowCount)
	if err := s.appendInline(values, storedIndex, codec.Selection{End: s.rowCount}); err != nil {
		return err
	}
	block, statistics := finder.encoder.AppendBlock(finder.encoder.BeginColumn(finder.encoded[:0], t, values, codec.ModelKey{}, CompressionNone), granuleRows[:s.rowCount])
	finder.encoded = appendRange(block, t, statistics)
	return list.appendEncoded(finder.encoded[len(block):], t, 1)
}

func (s *Segment) listInlineKeys() ([]column.Vector, error) {
	keys := make([]column.Vector, len(s.schema.sortKey))
	for position, index := range s.schema.sortKey {
		keys[position] = codec.NewVector(s.schema.columns[index].Type)
		if err := s.appendInline(keys[position], index, codec.Selection{Rows: []uint32{0, uint32(s.rowCount - 1)}}); err != nil {
			return nil, err
		}
	}
	return keys, nil
}
