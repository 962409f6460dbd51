package ddl

import (
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
)

func TestCreateStatementKeepsMeaningOfStoredNullSafeEquality(t *testing.T) {
	const stored = "n <=> 1 = 0"
	table := &schema.Table{Name: "t", PartitionBy: []string{stored}, SortKey: []schema.ColumnID{3}, TTL: "toDate(" + stored + ")", Columns: []schema.Column{
		{ID: 1, Name: "n", Type: column.UInt8},
		{ID: 2, Name: "flag", Type: column.UInt8, DefaultKind: schema.Default, Expression: stored},
		{ID: 3, Name: stored, Type: column.UInt8, Hidden: true, Expression: stored},
	}}
	if statement := FormatCreateTable(table, true); strings.Count(statement, "n <=> (1 = 0)") != 4 {
		t.Errorf("%s: expected n <=> (1 = 0) in the default, both keys and the TTL", statement)
	}
}
