package rollups

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// Key 1 cancels across the shards, key 2 is stored as 0, key 3 cancels only across partitions, and key 4 has a 0 in one column.
func TestZeroSumsDoNotDependOnPlan(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	for index, example := range []struct{ amountType, countType, amount, expected string }{
		{"Int64", "UInt64", "-5", "3 0, 4 0, 5 7"},
		{"Float64", "Int64", "-5", "3 0, 4 0, 5 7"},
		{"Decimal(38, 2)", "UInt64", "-5", "3 0, 4 0, 5 7"},
		{"Int64", "UInt64", "5", "1 10, 3 10, 4 0, 5 7"},
		{"UInt64", "UInt64", "5", "1 10, 3 10, 4 0, 5 7"},
		{"Nullable(Int64)", "UInt64", "-5", "1 0, 2 0, 3 0, 4 0, 5 7"},
	} {
		table, view := fmt.Sprint("balances", index), fmt.Sprint("view", index)
		columns := fmt.Sprintf("(id UInt8, day UInt8, amount %s, n %s)", example.amountType, example.countType)
		const engine = " ENGINE = SummingMergeTree PARTITION BY day ORDER BY id"
		runAll(t, node, "CREATE TABLE "+table+columns+engine, "CREATE TABLE source_"+view+columns+" ORDER BY id",
			"CREATE MATERIALIZED VIEW "+view+columns+engine+" AS SELECT id, day, sum(amount) AS amount, sum(n) AS n FROM source_"+view+" GROUP BY id, day")
		for _, target := range []string{table, "source_" + view} {
			runAll(t, node, "INSERT INTO "+target+" SETTINGS insert_shard_id = 1 VALUES (1, 1, 5, 0), (2, 1, 0, 0), (3, 1, 5, 0), (4, 1, 0, 1), (5, 1, 7, 0)",
				"INSERT INTO "+target+" SETTINGS insert_shard_id = 2 VALUES "+strings.ReplaceAll("(1, 1, @, 0), (3, 2, @, 0), (5, 1, 0, 0)", "@", example.amount))
		}
		for _, name := range []string{table, view} {
			combined := "(SELECT * FROM " + name + " LIMIT 100)"
			expectResult(t, node, "SELECT id, sum(amount) FROM "+name+" GROUP BY id ORDER BY id", example.expected)
			for _, query := range []string{
				"SELECT id FROM @ GROUP BY id ORDER BY id", "SELECT min(id), uniqExact(id), sum(amount) FROM @", "SELECT sum(amount), sumIf(n, id > 1) FROM @",
				"SELECT id, day, sum(n) FROM @ WHERE id < 5 GROUP BY ROLLUP(id, day) ORDER BY ALL",
				"SELECT day, sum(n) FROM @ GROUP BY day WITH TOTALS HAVING day > 0 ORDER BY day", "SELECT sum(n) FROM @ WHERE id = 3 AND day = 2 GROUP BY day",
				"SELECT count() FROM numbers(9) WHERE number IN (SELECT id FROM @ GROUP BY id)",
			} {
				expectResult(t, node, strings.ReplaceAll(query, "@", name), runQuery(t, node, strings.ReplaceAll(query, "@", combined)))
			}
		}
	}
	// One group of many is undecided, and they exceed the buffer of the result.
	runAll(t, node, "CREATE TABLE ledger (id UInt64, amount Int64) ENGINE = SummingMergeTree ORDER BY id",
		"INSERT INTO ledger SELECT number, -1 FROM numbers(400000)", "INSERT INTO ledger VALUES (399999, 1)")
	if rowCount := 1 + strings.Count(runQuery(t, node, "SELECT id, repeat('x', 30), sum(amount) FROM ledger GROUP BY id SETTINGS max_threads = 1"), ","); rowCount != 399999 {
		t.Errorf("%d keys, expected 399999", rowCount)
	}
	expectResult(t, node, "SELECT id % 2 AS k, sum(amount) FROM ledger GROUP BY k ORDER BY k", "0 -200000, 1 -199999")
	// The result has begun when the second branch runs.
	actual := runQuery(t, node, "SELECT repeat('x', 100000) FROM numbers(30) UNION ALL SELECT toString(uniqExact(id)) FROM balances0")
	if !strings.HasSuffix(actual, "x, 3") {
		t.Errorf("the union ends with %q, expected 3", actual[max(len(actual)-20, 0):])
	}
}

// WRONG-215. It is correct that both queries return "50 7".
func TestExpectedFailureOmittedKeyFailsExpression(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, "CREATE TABLE s (c UInt64, x Int64) ENGINE = SummingMergeTree ORDER BY c", "SYSTEM STOP MERGES s", "INSERT INTO s VALUES (0, 5), (2, 7)", "INSERT INTO s VALUES (0, -5)")
	expectResult(t, node, "SELECT intDiv(100, c) AS q, sum(x) FROM s FINAL GROUP BY q", "50 7")
	expectErrors(t, node, map[string]string{"SELECT intDiv(100, c) AS q, sum(x) FROM s GROUP BY q": "ivision by zero"})
}
