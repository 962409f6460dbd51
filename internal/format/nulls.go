package format

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
)

// replaceNulls marks as missing the NULLs that the input declares for a column that is not nullable.
func replaceNulls(batch *Batch, options ReaderOptions) {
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
		batch.Fields[position].Type, batch.Block.Vectors[position] = fillNulls(nullable, field.Type, options.Fields[index].Type)
		if slices.Contains(nullable.Nulls, 1) {
			batch.Missing = append(batch.Missing, make([][]uint8, len(batch.Fields)-len(batch.Missing))...)
			batch.Missing[position] = nullable.Nulls // A value that is already missing is also NULL.
		}
	}
}

// fillNulls returns the values of nullable with each NULL replaced by a value that converts to target if
// the other values do.
func fillNulls(nullable *column.Nullable, t, target *column.Type) (*column.Type, column.Vector) {
	firstValue := slices.Index(nullable.Nulls, 0)
	if firstValue < 0 {
		defaults := column.NewVector(target)
		column.AppendDefaults(defaults, target, nullable.Len())
		return target, defaults
	}
	if !slices.Contains(nullable.Nulls, 1) {
		return t.WithNullable(false), nullable.Values
	}
	rows := make([]uint32, nullable.Len())
	for row, isNull := range nullable.Nulls {
		if rows[row] = uint32(row); isNull != 0 {
			rows[row] = uint32(firstValue)
		}
	}
	return t.WithNullable(false), nullable.Values.Gather(rows)
}
