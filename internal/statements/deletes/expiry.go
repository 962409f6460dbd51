package deletes

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/deletion"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// expiryCondition matches the rows that a TTL has expired. It implements part.RowCondition.
type expiryCondition struct {
	layout     *layout.Layout
	nowSeconds int64
	analyze    rangeAnalysis
	tableTypes []*column.Type // The present types of its columns.
}

// compileExpiry compiles the TTL with the types that its columns had then. table must compile with its own TTL.
func compileExpiry(table *schema.Table, d schema.Delete) (part.RowCondition, error) {
	earlier := *table
	earlier.TTLFunctionVersion, earlier.Columns = d.Expiry.FunctionVersion, slices.Clone(table.Columns)
	for index, c := range earlier.Columns {
		if slices.Contains(d.ColumnIDs, c.ID) {
			earlier.Columns[index].Type = c.GetTypeAt(d.Version)
		}
	}
	earlier.TTL, _ = sql.RenameColumns(d.Expiry.TTL, func(name string) (string, bool) {
		var found *schema.Column
		for _, c := range table.Columns { // A later column can have taken the name.
			if table.GetNameAt(&c, d.Version) == name && (found == nil || slices.Contains(d.ColumnIDs, c.ID)) {
				found = &c
			}
		}
		if found == nil {
			return name, false
		}
		return found.Name, true
	})
	compiled, err := layout.Compile(&earlier)
	isFinished := table.Deletes.HasEnded(d)
	if err == nil && isFinished && slices.ContainsFunc(d.ColumnIDs, func(id schema.ColumnID) bool { return !slices.Contains(compiled.ListRequiredTTLColumns(), id) }) {
		err = errors.New("the TTL no longer reads the same columns")
	}
	switch {
	case err != nil && isFinished: // The other replicas have removed its rows.
		return nil, fmt.Errorf("%w: %w", deletion.ErrConditionErased, err)
	case err != nil:
		// Format 4 let a statement drop a column that an unfinished expiry names and never reads. No replica could apply such an
		// expiry, and the table no longer has that TTL, so it keeps the rows.
		return emptyCondition{}, nil
	}
	return &expiryCondition{
		layout: compiled, nowSeconds: d.UnixTime, analyze: compiled.CompileExpiryAnalysis(d.UnixTime),
		tableTypes: column.MapSlice(compiled.GetTTLColumns(), func(id schema.ColumnID) *column.Type { return table.FindColumnByID(id).Type }),
	}, nil
}

func (c *expiryCondition) ListColumns() []schema.ColumnID { return c.layout.GetTTLColumns() }

func (c *expiryCondition) ListRangeTypes() []*column.Type { return c.layout.GetTTLTypes() }

func (c *expiryCondition) SelectRanges(ranges []part.Ranges, count int) []bool {
	return c.analyze.selectRanges(ranges, count)
}

func (c *expiryCondition) SelectRows(ctx context.Context, rows *column.Block) ([]uint32, error) {
	return c.layout.SelectExpiredRows(ctx, convertRows(rows, c.tableTypes, c.layout.GetTTLTypes()), c.nowSeconds)
}

// emptyCondition matches no row.
type emptyCondition struct{}

func (emptyCondition) ListColumns() []schema.ColumnID { return nil }

func (emptyCondition) ListRangeTypes() []*column.Type { return nil }

func (emptyCondition) SelectRanges(_ []part.Ranges, count int) []bool { return make([]bool, count) }

func (emptyCondition) SelectRows(context.Context, *column.Block) ([]uint32, error) { return nil, nil }
