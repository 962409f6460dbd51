package view

import (
	"context"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql/cast"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
	"lodestone.example/lodestone.git/internal/statements/query/plan"
)

// checkLimitBytes bounds the memory of a view for one block of an insert.
const checkLimitBytes = 256 << 20

// CheckRows fails if a view of the stored table source would fail for rows, which have all its columns. The view derives its rows
// later, and could then neither refuse nor skip them. findTable returns the definition with a UUID, or nil.
func CheckRows(ctx context.Context, source *schema.Table, rows *column.Block, findTable func(uuid string) *schema.Table) error {
	for _, rollup := range source.Rollups {
		target := findTable(rollup.TargetUUID)
		if err := checkTargetKeys(ctx, source, target, rollup, rows); err != nil {
			return err
		}
		if !rollup.CanFail {
			continue
		}
		if err := runRollup(ctx, source, rollup, rows, func(fields []column.Field, output *column.Block) error {
			return checkNestedSizes(target, fields, output)
		}); err != nil {
			return err
		}
	}
	return nil
}

// checkTargetKeys fails if a key of target, which can be nil, fails for a row of rollup. No archive could store that row.
func checkTargetKeys(ctx context.Context, source, target *schema.Table, rollup schema.Rollup, rows *column.Block) error {
	if target == nil {
		return nil
	}
	targetLayout, err := layout.Get(target)
	if err != nil || !targetLayout.CanKeyFail() {
		return err
	}
	return DeriveRows(ctx, source, target, rollup, rows, func(derived *column.Block) error {
		_, err := targetLayout.SplitByPartition(derived)
		return err
	})
}

// DeriveRows visits the rows, with all columns of target, that rollup derives from rows, which have all those of source.
func DeriveRows(ctx context.Context, source, target *schema.Table, rollup schema.Rollup, rows *column.Block, visit func(*column.Block) error) error {
	targetLayout, err := layout.Get(target)
	if err != nil {
		return err
	}
	inputTypes, err := plan.GetDefaultInputTypes(rollup, source, target)
	if err != nil {
		return err
	}
	withViewZones, hasOtherZone := *target, false
	withViewZones.Columns = slices.Clone(target.Columns)
	for index, c := range target.Columns {
		if t := inputTypes[c.Name]; t != nil && c.Type.CastKeepsZoneOf(t) {
			withViewZones.Columns[index].Type, hasOtherZone = t, true
		}
	}
	return runRollup(ctx, source, rollup, rows, func(fields []column.Field, output *column.Block) (err error) {
		supplied := make([]column.Vector, len(target.Columns))
		for index, c := range target.Columns {
			if fieldIndex := slices.IndexFunc(fields, func(field column.Field) bool { return field.Name == c.Name }); fieldIndex >= 0 {
				if supplied[index], err = cast.ConvertInserted(output.Vectors[fieldIndex], fields[fieldIndex].Type, c.Type); err != nil {
					return err
				}
			}
		}
		if hasOtherZone { // As in the derived rows, a default reads a time in the zone of the view's result.
			if supplied, err = completeVisibleColumns(&withViewZones, supplied, output.RowCount); err != nil {
				return err
			}
		}
		derived, err := targetLayout.Complete(supplied, nil, output.RowCount, nil)
		if err != nil {
			return err
		}
		return visit(derived)
	})
}

// completeVisibleColumns returns supplied with the defaults of the visible columns of table.
func completeVisibleColumns(table *schema.Table, supplied []column.Vector, rowCount int) ([]column.Vector, error) {
	tableLayout, err := layout.Compile(table)
	if err != nil {
		return nil, err
	}
	completed, err := tableLayout.Complete(supplied, nil, rowCount, nil)
	if err != nil {
		return nil, err
	}
	for index, c := range table.Columns {
		if c.Hidden {
			completed.Vectors[index] = nil
		}
	}
	return completed.Vectors, nil
}

func runRollup(ctx context.Context, source *schema.Table, rollup schema.Rollup, rows *column.Block, visit func([]column.Field, *column.Block) error) error {
	view := &schema.Table{Database: source.Database, View: &schema.View{Query: rollup.Query, FunctionVersion: rollup.GetFunctionVersion()}}
	transform, err := NewTransform(ctx, view, source, operator.NewMemory(nil, "a materialized view", checkLimitBytes))
	if err == nil {
		input := &column.Block{RowCount: rows.RowCount, Vectors: column.MapSlice(transform.InputFields, func(field column.Field) column.Vector {
			return rows.Vectors[slices.IndexFunc(source.Columns, func(c schema.Column) bool { return c.Name == field.Name })]
		})}
		err = transform.Apply(ctx, input, func(output *column.Block) error { return visit(transform.OutputFields, output) })
		transform.Release()
	}
	if err != nil {
		return fmt.Errorf("materialized view %s: %w", rollup.ViewName, err)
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
