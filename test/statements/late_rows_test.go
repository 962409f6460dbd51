package statements

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// The parts of scattered are inline and packed, and those of whole are neither.
func TestLateRowsGiveResultsOfOnePartition(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	runOnBoth := func(statements ...string) {
		for _, statement := range statements {
			runStatements(t, node, strings.ReplaceAll(statement, "TABLE_NAME", "whole"), strings.ReplaceAll(statement, "TABLE_NAME", "scattered"))
		}
	}
	compareTables := func() {
		t.Helper()
		for _, query := range []string{
			"SELECT count(), sum(cityHash64(toString(tuple(*)))) FROM %s", "SELECT id, tags FROM %s WHERE name = 'n3' AND id < 400 ORDER BY id",
			"SELECT min(time), max(price), sum(length(name)), countIf(name = ''), count(note) FROM %s WHERE note IS NULL OR price > 100",
			"SELECT id FROM %s ORDER BY name DESC, id LIMIT 5", "SELECT name, sum(price) FROM %s GROUP BY name ORDER BY name",
		} {
			expected := node.Query(t, fmt.Sprintf(query, "whole"))
			for _, replica := range cluster.Nodes {
				if actual := replica.Query(t, fmt.Sprintf(query, "scattered")); actual != expected {
					t.Errorf("%s returned %q, expected %q", query, actual, expected)
				}
			}
		}
	}
	const columns = "(id UInt64, time DateTime, name LowCardinality(String), note Nullable(String), price Decimal(9, 2), tags Map(String, Array(Nullable(Int8))), " +
		"PROJECTION totals (SELECT name, sum(price) GROUP BY name))"
	runStatements(t, node, "CREATE TABLE whole "+columns+" ORDER BY (name, id)",
		"CREATE TABLE scattered "+columns+" PARTITION BY toStartOfHour(time) ORDER BY (name, id)", "SYSTEM STOP MERGES scattered")
	for start := 0; start < 900; start += 300 {
		runOnBoth(fmt.Sprintf("INSERT INTO TABLE_NAME SELECT number, 1800000000 - if(number %% 2, 0, intHash32(number) %% 50 * 3600), repeat(concat('n', toString(number %% 7)), number %% 3), "+
			"if(number %% 3, NULL, toString(number)), number / 4, map('a', [1, NULL], toString(number), []) FROM numbers(%d, 300)", start))
	}
	compareTables()
	runOnBoth("ALTER TABLE TABLE_NAME ADD COLUMN twice UInt64 DEFAULT id * 2 + length(name)", "DELETE FROM TABLE_NAME WHERE id % 5 = 0 AND name != 'n1'")
	compareTables()
	runStatements(t, node, "SYSTEM START MERGES scattered", "OPTIMIZE TABLE scattered FINAL")
	compareTables()
}
