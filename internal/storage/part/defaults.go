package part

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// The size of a granule is bounded only for the columns that its part stores. The others are computed in chunks of rows.
const (
	// firstChunkRows is the row count of the first chunk of a column whose values have no fixed size.
	firstChunkRows = 16
	// maximumDefaultBytes bounds the vector that collects the chunks.
	maximumDefaultBytes = 4 * MaximumSegmentBytes
)

// HasColumn reports whether the part stores the column id.
func (s *Segment) HasColumn(id schema.ColumnID) bool {
	_, isStored := s.schema.indexByID[id]
	return isStored
}

// visitDefaults computes the selected rows of a column that the part lacks, in chunks of about MaximumGranuleBytes.
func (r *Reader) visitDefaults(c *columnReader, segment *Segment, granule int, selection codec.Selection, visit func(values column.Vector, sizeBytes int) error) error {
	rowBytes, isFixedSize := column.MeasureDefault(c.Type)
	chunkRows := max(MaximumGranuleBytes/max(rowBytes, 1), 1)
	if !isFixedSize {
		chunkRows = min(chunkRows, firstChunkRows)
	}
	rows := selection.Rows
	if rows == nil {
		rows = granuleRows[selection.Start:selection.End]
	}
	for len(rows) > 0 {
		chunk := rows[:min(chunkRows, len(rows))]
		values, err := r.computeDefaults(c, segment, granule, chunk)
		if err != nil {
			return err
		}
		sizeBytes := measureValues(values, 0, len(chunk))
		if err := visit(values, sizeBytes); err != nil {
			return err
		}
		rows, chunkRows = rows[len(chunk):], max(MaximumGranuleBytes/(sizeBytes/len(chunk)+1), 1)
	}
	return nil
}

// granuleRows holds 0, 1, 2 and so on. It is read-only.
var granuleRows = column.FillSequence(nil, MaximumGranuleRows)

// reserveDefaults is called before the values of c grow to sizeBytes.
func (r *Reader) reserveDefaults(c *columnReader, sizeBytes int) error {
	if sizeBytes > maximumDefaultBytes {
		return errcode.NewPermanent(errcode.MemoryLimitExceeded,
			"the default values of column %s need %d bytes of memory, the limit is %d", c.Name, sizeBytes, maximumDefaultBytes)
	}
	if r.Reserve == nil {
		return nil
	}
	return r.Reserve(sizeBytes)
}
