package view

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

// checkLimitBytes bounds the memory of a view for one block of an insert.
const checkLimitBytes = 256 << 20

// CheckRows fails if a view of the stored table source would fail for rows, which have all its columns. The view derives its rows
// later, and could then neither refuse nor skip them. findTable returns the definition with a UUID, or nil.
func CheckRows(ctx context.Context, source *schema.Table, rows *column.Block, findTable func(uuid string) *schema.Table) error {
	for _, rollup := range source.Rollups {
		if !rollup.CanFail {
			continue
		}
		view := &schema.Table{Database: source.Database, View: &schema.View{Query: rollup.Query}}
		transform, err := NewTransform(ctx, view, source, operator.NewMemory(nil, "a materialized view", checkLimitBytes))
		if err == nil {
			input := &column.Block{RowCount: rows.RowCount, Vectors: column.MapSlice(transform.InputFields, func(field column.Field) column.Vector {
				return rows.Vectors[slices.IndexFunc(source.Columns, func(c schema.Column) bool { return c.Name == field.Name })]
			})}
			err = transform.Apply(ctx, input, func(output *column.Block) error {
				return checkNestedSizes(findTable(rollup.TargetUUID), transform.OutputFields, output)
			})
			transform.Release()
		}
		if err != nil {
			return fmt.Errorf("materialized view %s: %w", rollup.ViewName, err)
		}
	}
	return nil
}

// checkNestedSizes fails if output, which has fields, gives two arrays of a Nested structure of target different sizes. target can be nil.
func checkNestedSizes(target *schema.Table, fields []column.Field, output *column.Block) error {
	for index := 0; index < len(fields) && target != nil; index++ {
		c := target.FindColumn(fields[index].Name)
		first := slices.IndexFunc(fields[:index], func(field column.Field) bool { return c.IsNestedWith(target.FindColumn(field.Name)) })
		if first < 0 {
			continue
		}
		if err := layout.CheckEqualSizes(fields, output, first, index); err != nil {
			return err
		}
	}
	return nil
}
