package deletes

import (
	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/expr"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// expiryCondition matches the rows that a TTL has expired. It implements part.RowCondition.
type expiryCondition struct {
	layout     *layout.Layout
	nowSeconds int64
	filter     *expr.Program // Nil if no row expires.
}

func compileExpiry(table *schema.Table, d schema.Delete) (part.RowCondition, error) {
	earlier := *table
	earlier.TTLFunctionVersion = d.Expiry.FunctionVersion
	earlier.TTL, _ = sql.RenameColumns(d.Expiry.TTL, func(name string) (string, bool) {
		for _, id := range d.ColumnIDs {
			if c := table.FindColumnByID(id); table.GetNameAt(c, d.Version) == name {
				return c.Name, true
			}
		}
		return name, false
	})
	compiled, err := layout.Compile(&earlier)
	if err != nil {
		return nil, err
	}
	filter, err := compiled.CompileExpiryFilter(d.UnixTime)
	return &expiryCondition{layout: compiled, nowSeconds: d.UnixTime, filter: filter}, err
}

func (c *expiryCondition) ListColumns() []schema.ColumnID { return c.layout.GetTTLColumns() }

func (c *expiryCondition) ListRangeTypes() []*column.Type { return c.layout.GetTTLTypes() }

func (c *expiryCondition) SelectRanges(ranges []part.Ranges, count int) []bool {
	if c.filter == nil {
		return make([]bool, count)
	}
	return selectRanges(c.filter, ranges, count)
}

func (c *expiryCondition) SelectRows(rows *column.Block) ([]uint32, error) {
	return c.layout.SelectExpiredRows(rows, c.nowSeconds)
}
