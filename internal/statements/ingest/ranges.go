package ingest

import (
	"fmt"

	"lodestone.example/lodestone.git/internal/format"
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/sortkey"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/statements/ingest/insertid"
)

// DefersRangeCheck reports whether field can be the copy of a column that holds values outside its type. A part that is older
// than a column computes such values unchecked, because an error would block its reads and merges.
func (i *Insert) DefersRangeCheck(field column.Field) bool {
	target := i.table.FindInsertedColumn(field.Name)
	return target != nil && target.Type.Equal(field.Type) && (target.Expression != "" || i.options.AllowsMaterialized)
}

// DefersTextRangeCheck is DefersRangeCheck for text, which is no evidence of a copy unless the column has an expression.
func (i *Insert) DefersTextRangeCheck(field column.Field) bool {
	return i.DefersRangeCheck(field) && i.table.FindInsertedColumn(field.Name).Expression != ""
}

// checkRange refuses the values outside the type of the column with the given index, if it has an expression. It accepts a
// supplied one as a copy if the expression has that result, or with AllowsMaterialized unless the input is text.
func (i *Insert) checkRange(index int, supplied insertid.SuppliedColumns, block *column.Block, resources *expr.Resources) error {
	target, values := &i.table.Columns[index], block.Vectors[index]
	if target.Expression == "" || target.Hidden || i.options.SkipsRanges {
		return nil
	}
	firstRow, rangeError := format.ValidateVector(values, target.Type)
	if rangeError == nil {
		return nil
	}
	checkRow := func(row uint32) error {
		if _, err := format.ValidateVector(values.Gather([]uint32{row}), target.Type); err != nil {
			return fmt.Errorf("row %d, column %q: %w", i.result.RowCount+uint64(row)+1, target.Name, err)
		}
		return nil
	}
	var suppliedRows []uint32
	for row := uint32(firstRow); int(row) < block.RowCount; row++ {
		switch err := checkRow(row); {
		case err == nil:
		case supplied.Vectors[index] == nil || supplied.Missing != nil && supplied.Missing[index] != nil && supplied.Missing[index][row] == 1:
			if _, widenedErr := format.ValidateVector(values.Gather([]uint32{row}), replaceBooleans(target.Type)); widenedErr != nil {
				return fmt.Errorf("result of %s: %w", target.Expression, err)
			}
		case !i.options.AllowsMaterialized || i.input.IsText():
			suppliedRows = append(suppliedRows, row)
		}
	}
	if suppliedRows == nil {
		return nil
	}
	computed, err := i.layout.ComputePartDefault(index, block.Gather(suppliedRows), resources)
	if err != nil {
		return fmt.Errorf("row %d, column %q: the value is outside %s, and its comparison with the default failed: %w",
			i.result.RowCount+uint64(firstRow)+1, target.Name, target.Type, err)
	}
	for position, row := range suppliedRows {
		if sortkey.Compare(target.Type, computed, position, values, int(row)) != 0 {
			return checkRow(row)
		}
	}
	return nil
}

// replaceBooleans returns t with UInt8 for each Bool. An expression such as if(c, true, n) keeps the byte of n, which means true.
func replaceBooleans(t *column.Type) *column.Type {
	replaced := *t
	if t.Kind == column.KindBool {
		replaced.Kind = column.KindUInt8
	}
	if t.Elements != nil {
		replaced.Elements = column.MapSlice(t.Elements, replaceBooleans)
	}
	return &replaced
}
