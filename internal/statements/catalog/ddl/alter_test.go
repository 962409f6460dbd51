package ddl

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/sql"
	"lodestone.example/lodestone.git/internal/sql/layout"
)

func TestAlterCannotRebindStoredExpression(t *testing.T) {
	const columns = "CREATE TABLE t (id UInt8, meta Tuple(created DateTime, inner Tuple(created DateTime)), visits Array(Tuple(at DateTime))"
	for _, c := range []struct{ definition, command string }{
		{") ORDER BY id TTL meta.created + INTERVAL 30 DAY", "ADD COLUMN `meta.created` DateTime"},
		{") ORDER BY id TTL meta.inner.created", "ADD COLUMN `meta.inner` Tuple(created DateTime)"},
		{") ORDER BY id TTL arrayMax(visit -> visit.at, visits)", "ADD COLUMN `visit.at` DateTime"},
		{") ORDER BY id PARTITION BY toDate(meta.created)", "ADD COLUMN `meta.created` DateTime"},
		{") ORDER BY toDate(meta.created)", "ADD COLUMN `meta.created` DateTime"},
		{", day Date DEFAULT toDate(meta.created)) ORDER BY id", "ADD COLUMN `meta.created` DateTime"},
		{", `meta.inner` Tuple(created DateTime)) ORDER BY id TTL meta.inner.created", "DROP COLUMN `meta.inner`"},
	} {
		t.Run(c.definition, func(t *testing.T) {
			catalog := newTestCatalog(t, columns+c.definition, "ALTER TABLE t ADD COLUMN `meta.other` DateTime")
			require.Contains(t, fmt.Sprint(catalog.execute(t, "ALTER TABLE t "+c.command)), "cannot", "uses")
		})
	}
}

func TestAddedColumnUsesCurrentFunctionsForOlderParts(t *testing.T) {
	catalog := newTestCatalog(t, "CREATE TABLE t (id UInt8) ORDER BY id", "ALTER TABLE t ADD COLUMN total UInt8 DEFAULT arraySum(arrayConcat([false], [id]))")
	table, err := catalog.state.GetTable(Qualify(sql.TableName{Name: "t"}, ""))
	require.NoError(t, err)
	compiled, err := layout.Compile(table.Definition)
	require.NoError(t, err)
	values, err := compiled.ComputeDefault(t.Context(), 2, []column.Vector{column.NewFixed[uint8](2)}, 1)
	require.NoError(t, err)
	if actual := column.GetValues[uint8](values)[0]; actual != 2 {
		t.Errorf("default %d for an older part, expected 2 as for a new row", actual)
	}
}
