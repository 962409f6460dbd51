package statements

import (
	"encoding/json"
	"fmt"
	"reflect"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Repeated lookups in many tiny parts read a copy of their columns, which use_query_condition_cache = 0 disables.
func TestLookupsInTinyPartsGiveResultsOfParts(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (owner Int32, name LowCardinality(String), time DateTime, id UInt64, note Nullable(String), tags Array(String), price Decimal(9, 2)) "+
		"ORDER BY (owner, name, time)", "SYSTEM STOP MERGES t")
	insertRows := func(start, count int) {
		runStatements(t, node, fmt.Sprintf("INSERT INTO t (owner, name, time, id, note, tags, price) SELECT toInt32(intHash32(number) %% 40) - 5, concat('n', toString(number %% 3)), "+
			"1800000000 + number, number, if(number %% 3, NULL, toString(number)), [toString(number %% 7)], number / 4 FROM numbers(%d, %d)", start, count))
	}
	for start := 0; start < 8000; start += 400 {
		insertRows(start, 400)
		if start == 2000 {
			insertRows(100_000, 5000) // This part is not copied.
		}
	}
	runQuery := func(query string, usesCache int) (rows any, readRowCount int) {
		var result struct {
			Data       any
			Statistics struct {
				ReadRowCount int `json:"rows_read"`
			}
		}
		text := node.Query(t, fmt.Sprintf("%s SETTINGS use_query_condition_cache = %d, max_threads = 2, read_scope = 'replica' FORMAT JSON", query, usesCache))
		require.NoError(t, json.Unmarshal([]byte(text), &result))
		return result.Data, result.Statistics.ReadRowCount
	}
	compareResults := func(queries ...string) {
		t.Helper()
		for _, query := range queries {
			var readRowCount, expectedRowCount int
			for owner := -6; owner < 3; owner++ {
				var actual, expected any
				expected, expectedRowCount = runQuery(fmt.Sprintf(query, owner), 0)
				if actual, readRowCount = runQuery(fmt.Sprintf(query, owner), 1); !reflect.DeepEqual(actual, expected) {
					t.Errorf("%s for %d returned %v, expected %v", query, owner, actual, expected)
				}
			}
			if readRowCount >= expectedRowCount {
				t.Errorf("%s has read %d rows, expected fewer than the %d of the parts", query, readRowCount, expectedRowCount)
			}
		}
	}
	const allColumns = "SELECT name, count(), sum(cityHash64(toString(tuple(*)))) FROM t WHERE owner = %d GROUP BY name ORDER BY name"
	compareResults(allColumns, "SELECT count() FROM t WHERE owner = %d",
		// The ranges exclude the first and the last parts, and decide the conditions for the others.
		"SELECT sum(id), min(time) FROM t WHERE owner = %d AND time >= 1800000400 AND id < 7600",
		"SELECT sum(price), sum(length(note)) FROM t WHERE owner = %d AND name = 'n0' AND has(tags, '3')")
	insertRows(8000, 400)
	compareResults(allColumns)
	runStatements(t, node, "DELETE FROM t WHERE id % 5 = 0 SETTINGS lightweight_deletes_sync = 0")
	compareResults(allColumns, "SELECT count() FROM t WHERE owner = %d")
	runStatements(t, node, "ALTER TABLE t ADD COLUMN twice UInt64 DEFAULT id * 2", "ALTER TABLE t MODIFY COLUMN price Decimal(18, 2)")
	compareResults(allColumns)
}
