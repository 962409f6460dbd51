package format

import (
	"bytes"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// splitBatchBytes is the average size of the batches of a source that is split.
const splitBatchBytes = 4 << 20

// batchSplitter applies replaceNulls to a batch, in ranges of rows if the replacements exceed maxBatchBytes.
type batchSplitter struct {
	source  *Batch // Nil after its last row.
	options ReaderOptions
	// replacementRows maps the position of each field whose NULLs are replaced to the result of findSmallestValue.
	replacementRows        map[int]int
	nextRow, batchRowCount int
}

func newBatchSplitter(source *Batch, options ReaderOptions) batchSplitter {
	rowCount, replacementBytes := source.Block.RowCount, 0
	s := batchSplitter{source: source, options: options, replacementRows: map[int]int{}, batchRowCount: rowCount}
	targets := options.newFieldIndex(slices.Concat(options.Fields, options.DroppedFields))
	for position, field := range source.Fields {
		index, _ := targets.find([]byte(field.Name), position)
		target := targets.fields[index].Type
		if options.RejectNulls || !field.Type.Nullable || target.Nullable {
			continue
		}
		nullable := source.Block.Vectors[position].(*column.Nullable)
		nullCount := bytes.Count(nullable.Nulls, []byte{1})
		if nullCount == 0 {
			continue
		}
		row := findSmallestValue(nullable)
		valueBytes := column.MeasureRange(nullable.Values, row, row+1)
		if nullCount == rowCount {
			valueBytes, _ = column.MeasureDefault(target)
		}
		s.replacementRows[position] = row
		replacementBytes += nullCount * valueBytes
	}
	if replacementBytes > maxBatchBytes {
		rowBytes := (replacementBytes+column.MeasureExpanded(source.Block.Vectors...))/rowCount + 1
		s.batchRowCount = max(splitBatchBytes/rowBytes, 1)
	}
	return s
}

// readBatch returns the next rows of source, which must not be nil.
func (s *batchSplitter) readBatch() (*Batch, error) {
	source, start, end := s.source, s.nextRow, min(s.nextRow+s.batchRowCount, s.source.Block.RowCount)
	if s.nextRow = end; end == source.Block.RowCount {
		s.source = nil
	}
	if end-start == source.Block.RowCount {
		return source, replaceNulls(source, s.options)
	}
	sizeBytes := 0
	if start > 0 { // A reservation ends with its batch, but source is still in memory.
		sizeBytes = source.Block.SizeBytes()
	}
	for _, vector := range source.Block.Vectors {
		sizeBytes += column.MeasureRange(vector, start, end)
	}
	if err := s.options.reserveBytes(sizeBytes); err != nil {
		return nil, err
	}
	batch := &Batch{Fields: source.Fields, Block: column.NewBlock(source.Fields)}
	batch.Block.AppendRange(source.Block, start, end)
	// With this temporary row, a range of only NULLs keeps the type of its field, on which the hash of an insert can depend.
	for position, row := range s.replacementRows {
		batch.Block.Vectors[position].AppendRange(source.Block.Vectors[position], row, row+1)
	}
	if err := replaceNulls(batch, s.options); err != nil {
		return nil, err
	}
	batch.Block = batch.Block.Slice(0, end-start)
	for position, missing := range batch.Missing {
		if missing != nil {
			batch.Missing[position] = missing[:end-start]
		}
	}
	return batch, nil
}
