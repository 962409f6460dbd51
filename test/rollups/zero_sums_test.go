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

// WRONG-215. The sums of key 0 are 0, so no expression may fail for it.
func TestOmittedKeyFailsNoExpression(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	for index, example := range []struct{ amountType, first, second string }{{"Int64", "5", "-5"}, {"Int64", "0", "0"}, {"UInt64", "0", "0"}} {
		table, view := fmt.Sprint("balances", index), fmt.Sprint("view", index)
		definition := fmt.Sprintf(" (c UInt64, x %s) ENGINE = SummingMergeTree ORDER BY c", example.amountType)
		runAll(t, node, "CREATE TABLE "+table+definition, "CREATE TABLE source_"+view+" (c UInt64, x "+example.amountType+") ORDER BY c",
			"CREATE MATERIALIZED VIEW "+view+definition+" AS SELECT c, sum(x) AS x FROM source_"+view+" GROUP BY c")
		for _, target := range []string{table, "source_" + view} {
			runAll(t, node, "INSERT INTO "+target+" SETTINGS insert_shard_id = 1 VALUES (0, "+example.first+"), (2, 7)",
				"INSERT INTO "+target+" SETTINGS insert_shard_id = 2 VALUES (0, "+example.second+")")
		}
		for _, name := range []string{table, view} {
			for query, expected := range map[string]string{
				"SELECT intDiv(100, c) AS q, sum(x) FROM @ GROUP BY q":                             "50 7",
				"SELECT intDiv(100, c) AS q, sum(x) FROM @ FINAL GROUP BY q":                       "50 7",
				"SELECT intDiv(100, c) AS q, sum(x) FROM @ GROUP BY ROLLUP(q) ORDER BY q":          "0 7, 50 7",
				"SELECT intDiv(100, c), sum(x) FROM @ GROUP BY c":                                  "50 7",
				"SELECT c, sum(x) FROM @ GROUP BY c HAVING intDiv(100, c) > 1":                     "2 7",
				"SELECT sum(x) FROM @ WHERE intDiv(100, c) > 1":                                    "7",
				"SELECT sumIf(x, intDiv(100, c) > 1) FROM @":                                       "7",
				"SELECT max(intDiv(100, c)) FROM @":                                                "50",
				"SELECT (SELECT max(intDiv(100, c)) FROM @)":                                       "50",
				"SELECT count() FROM numbers(99) WHERE number IN (SELECT max(100 % c) FROM @)":     "1",
				"SELECT 50 AS q UNION ALL SELECT intDiv(100, c) AS q FROM @ GROUP BY q":            "50, 50",
				"SELECT sum(x) FROM (SELECT intDiv(100, c) AS q, x FROM @) WHERE q > 1 GROUP BY q": "7",
			} {
				expectResult(t, node, strings.ReplaceAll(query, "@", name), expected)
			}
			expectErrors(t, node, map[string]string{"SELECT intDiv(100, c - 2) AS q, sum(x) FROM " + name + " GROUP BY q": "ivision by zero"})
		}
		runAll(t, node, "CREATE TABLE copy_"+table+" (q UInt8, x Int64) ORDER BY q", "INSERT INTO copy_"+table+" SELECT intDiv(100, c) AS q, sum(x) FROM "+table+" GROUP BY q")
		expectResult(t, node, "SELECT * FROM copy_"+table, "50 7")
	}
}
