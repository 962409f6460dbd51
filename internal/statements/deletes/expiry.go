package deletes

import (
	"context"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// expiryCondition matches the rows that a TTL has expired. It implements part.RowCondition.
type expiryCondition struct {
	layout     *layout.Layout
	nowSeconds int64
	analyze    rangeAnalysis
}

// compileExpiry takes a table that compiles with its own TTL.
func compileExpiry(table *schema.Table, d schema.Delete) part.RowCondition {
	earlier := *table
	earlier.TTLFunctionVersion = d.Expiry.FunctionVersion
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
	if err != nil {
		// A column of the TTL has been dropped or changed, so the table no longer has that TTL, and keeps the rows. An expiry of
		// format 4 allowed that while it was unfinished, for a column that the TTL names and never reads.
		return emptyCondition{}
	}
	return &expiryCondition{layout: compiled, nowSeconds: d.UnixTime, analyze: compiled.CompileExpiryAnalysis(d.UnixTime)}
}

func (c *expiryCondition) ListColumns() []schema.ColumnID { return c.layout.GetTTLColumns() }

func (c *expiryCondition) ListRangeTypes() []*column.Type { return c.layout.GetTTLTypes() }

func (c *expiryCondition) SelectRanges(ranges []part.Ranges, count int) []bool {
	return c.analyze.selectRanges(ranges, count)
}

func (c *expiryCondition) SelectRows(ctx context.Context, rows *column.Block) ([]uint32, error) {
	return c.layout.SelectExpiredRows(ctx, rows, c.nowSeconds)
}

// emptyCondition matches no row.
type emptyCondition struct{}

func (emptyCondition) ListColumns() []schema.ColumnID { return nil }

func (emptyCondition) ListRangeTypes() []*column.Type { return nil }

func (emptyCondition) SelectRanges(_ []part.Ranges, count int) []bool { return make([]bool, count) }

func (emptyCondition) SelectRows(context.Context, *column.Block) ([]uint32, error) { return nil, nil }
