package format

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// replaceNulls marks as missing the NULLs that the input declares for a column that is not nullable.
func replaceNulls(batch *Batch, options ReaderOptions) (err error) {
	options.Fields = append(slices.Clip(options.Fields), options.DroppedFields...)
	names, ownsFields := fieldIndex{fields: options.Fields}, false
	for position, field := range batch.Fields {
		if options.RejectNulls || !field.Type.Nullable {
			continue
		}
		index, _ := names.find([]byte(field.Name), position)
		if options.Fields[index].Type.Nullable {
			continue
		}
		if !ownsFields {
			batch.Fields, ownsFields = slices.Clone(batch.Fields), true
		}
		nullable := batch.Block.Vectors[position].(*column.Nullable)
		batch.Fields[position].Type, batch.Block.Vectors[position], err = options.fillNulls(nullable, field.Type, options.Fields[index].Type)
		if err != nil {
			return err
		}
		if slices.Contains(nullable.Nulls, 1) {
			batch.Missing = append(batch.Missing, make([][]uint8, len(batch.Fields)-len(batch.Missing))...)
			batch.Missing[position] = nullable.Nulls // A value that is already missing is also NULL.
		}
	}
	return nil
}

// fillNulls returns the values of nullable with each NULL replaced by a value that converts to target if
// the other values do.
func (o *ReaderOptions) fillNulls(nullable *column.Nullable, t, target *column.Type) (*column.Type, column.Vector, error) {
	if !slices.Contains(nullable.Nulls, 0) {
		rowBytes, _ := column.MeasureDefault(target)
		if err := o.reserveBytes(rowBytes * nullable.Len()); err != nil {
			return nil, nil, err
		}
		defaults := column.NewVector(target)
		column.AppendDefaults(defaults, target, nullable.Len())
		return target, defaults, nil
	}
	if !slices.Contains(nullable.Nulls, 1) {
		return t.WithNullable(false), nullable.Values, nil
	}
	rows, smallestRow := make([]uint32, nullable.Len()), findSmallestValue(nullable)
	for row, isNull := range nullable.Nulls {
		if rows[row] = uint32(row); isNull != 0 {
			rows[row] = uint32(smallestRow)
		}
	}
	if err := o.reserveBytes(max(column.MeasureRows(nullable.Values, rows)-column.MeasureExpanded(nullable.Values), 0)); err != nil {
		return nil, nil, err
	}
	return t.WithNullable(false), nullable.Values.Gather(rows), nil
}

// findSmallestValue returns the row that takes the least memory among those that are not NULL.
func findSmallestValue(nullable *column.Nullable) (smallestRow int) {
	smallestBytes := math.MaxInt
	for row, isNull := range nullable.Nulls {
		if sizeBytes := column.MeasureRange(nullable.Values, row, row+1); isNull == 0 && sizeBytes < smallestBytes {
			smallestRow, smallestBytes = row, sizeBytes
		}
	}
	return smallestRow
}
