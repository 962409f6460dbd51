package part

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/codec"
)

// The size of a granule is bounded only for the columns that its part stores. The others are computed in chunks of rows.
const (
	// firstChunkRows is the row count of the first chunk of a column whose values have no fixed size.
	firstChunkRows = 16
	// maximumDefaultBytes bounds the values of several rows. It does not apply to one row, which no caller could divide, and whose
	// values each have the limit of an expression.
	maximumDefaultBytes = 4 * MaximumSegmentBytes
)

// BatchSizeError asks the caller of a Reader to repeat a read with fewer rows.
type BatchSizeError struct {
	RowCount int // How many of the requested rows were computed: at least 1, and not all.
}

func (e *BatchSizeError) Error() string {
	return fmt.Sprintf("the default values of more than %d rows exceed MaximumBatchBytes", e.RowCount)
}

// HasColumn reports whether the part stores the column id.
func (s *Segment) HasColumn(id schema.ColumnID) bool {
	_, isStored := s.schema.indexByID[id]
	return isStored
}

// visitDefaults computes the selected rows of a column that the part lacks, in chunks. The values of a chunk
// and its computed inputs have about MaximumGranuleBytes together.
func (r *Reader) visitDefaults(c *columnReader, segment *Segment, granule int, selection codec.Selection, visit func(values column.Vector, sizeBytes int) error) error {
	if r.inputs == nil {
		r.inputs = NewReader(r.table, nil)
	}
	computed, err := r.appendComputedColumns(nil, segment, c.ID)
	if err != nil {
		return err
	}
	rowBytes, isFixedSize := 0, true
	for _, target := range computed {
		valueBytes, isValueFixedSize := column.MeasureDefault(target.Type)
		rowBytes, isFixedSize = rowBytes+valueBytes, isFixedSize && isValueFixedSize
	}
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
		values, computedBytes, err := r.computeDefaults(computed, segment, granule, chunk)
		if errcode.Is(err, errcode.MemoryLimitExceeded) && len(chunk) > 1 { // These rows are larger than the earlier ones.
			chunkRows = min(len(chunk)/2, firstChunkRows)
			continue
		}
		if err != nil {
			return err
		}
		if err := visit(values, measureValues(values, 0, len(chunk))); err != nil {
			return err
		}
		rows, chunkRows = rows[len(chunk):], max(MaximumGranuleBytes/(computedBytes/len(chunk)+1), 1)
	}
	return nil
}

func (r *Reader) hasDefaultExpression(id schema.ColumnID) bool {
	return r.defaults != nil && id != InsertColumnID
}

// appendComputedColumns appends id and its direct and indirect inputs if the part lacks them, each once and after its own inputs.
func (r *Reader) appendComputedColumns(computed []*columnReader, segment *Segment, id schema.ColumnID) ([]*columnReader, error) {
	c, err := r.inputs.getColumn(segment, id)
	if err != nil || c.storedIndex >= 0 || c.narrowColumn != nil || slices.Contains(computed, c) {
		return computed, err
	}
	if r.hasDefaultExpression(id) {
		for _, inputID := range r.defaults.GetDependencies(id) {
			if computed, err = r.appendComputedColumns(computed, segment, inputID); err != nil {
				return nil, err
			}
		}
	}
	return append(computed, c), nil
}

// computeDefaults returns the rows of the last column of computed, and the size of those of all its columns.
func (r *Reader) computeDefaults(computed []*columnReader, segment *Segment, granule int, rows []uint32) (values column.Vector, computedBytes int, err error) {
	rowCount, selectedRows := len(rows), rows
	if rowCount == segment.GetRowCount(granule) && column.IsSequence(rows) {
		rows = nil
	}
	if c := computed[0]; !r.hasDefaultExpression(c.ID) {
		values = column.NewVector(c.Type)
		column.AppendDefaults(values, c.Type, rowCount)
		return values, measureValues(values, 0, rowCount), nil
	}
	vectors := map[schema.ColumnID]column.Vector{}
	for _, c := range computed {
		var inputs []column.Vector
		for _, id := range r.defaults.GetDependencies(c.ID) {
			if vectors[id] == nil {
				if vectors[id], err = r.inputs.ReadRows(segment, granule, id, rows); err != nil {
					return nil, 0, err
				}
			}
			inputs = append(inputs, vectors[id])
		}
		values, err = r.computeColumn(c, &column.Block{RowCount: rowCount, Vectors: inputs}, func(index int, cause error) {
			if r.ReportFailedDefault != nil {
				failed := segment.newFailedRow(granule, selectedRows[index], cause)
				failed.ColumnID = c.ID
				r.ReportFailedDefault(failed)
			}
		})
		if err != nil {
			return nil, 0, err
		}
		vectors[c.ID], computedBytes = values, computedBytes+measureValues(values, 0, rowCount)
		if err := r.reserveDefaults(c, rowCount, computedBytes); err != nil {
			return nil, 0, err
		}
	}
	return values, computedBytes, nil
}

// computeColumn returns the values of c for inputs. It calls report for each row that fails, and gives it the default value of the type.
func (r *Reader) computeColumn(c *columnReader, inputs *column.Block, report func(index int, cause error)) (column.Vector, error) {
	compute := func(inputs *column.Block) (column.Vector, error) {
		values, err := r.defaults.ComputeDefault(r.Context, c.ID, inputs.Vectors, inputs.RowCount)
		if err != nil {
			return nil, err
		}
		return values, checkVector(c.Column, c.buffer, values, inputs.RowCount)
	}
	values, err := compute(inputs)
	if err == nil || errcode.Is(err, errcode.MemoryLimitExceeded) && inputs.RowCount > 1 { // visitDefaults then takes fewer rows.
		return values, err
	}
	values = column.NewVector(c.Type)
	return values, IsolateFailures(r.Context, inputs, func(rows *column.Block, _ int) error {
		computed, err := compute(rows)
		if err == nil {
			values.AppendRange(computed, 0, rows.RowCount)
		}
		return err
	}, func(index int, cause error) error {
		if errcode.Is(cause, errcode.LogicalError) { // A merge would store the value for good, although a later release can compute it.
			return cause
		}
		column.AppendDefaults(values, c.Type, 1)
		report(index, cause)
		return nil
	})
}

// granuleRows holds 0, 1, 2 and so on. It is read-only.
var granuleRows = column.FillSequence(nil, MaximumGranuleRows)

// reserveDefaults is called before the values of c grow to sizeBytes for rowCount rows.
func (r *Reader) reserveDefaults(c *columnReader, rowCount, sizeBytes int) error {
	if rowCount > 1 && sizeBytes > maximumDefaultBytes {
		return errcode.NewPermanent(errcode.MemoryLimitExceeded,
			"the default values of column %s need %d bytes of memory, the limit is %d", c.Name, sizeBytes, maximumDefaultBytes)
	}
	if r.Reserve == nil {
		return nil
	}
	return r.Reserve(sizeBytes)
}
