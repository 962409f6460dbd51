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

// The snapshots of scattered omit the partitions that a filter excludes.
func TestFilterOnManyPartitionsGivesResultsOfOne(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	runOnBoth := func(statement string) {
		runStatements(t, node, strings.ReplaceAll(statement, "TABLE_NAME", "whole"), strings.ReplaceAll(statement, "TABLE_NAME", "scattered"))
	}
	compareTables := func() {
		t.Helper()
		for index, condition := range []string{
			"time >= toDateTime(1600000000 + 590 * 3600)", "time BETWEEN 1600000000 + 100 * 3600 AND 1600000000 + 103 * 3600", "time < 1600000000 + 3600",
			"day = '2020-09-20'", "toYYYYMMDD(time) IN (20200914, 20201001)", "time < 1600000000 OR id = 300", "time > 5000000000", "day > '2020-09-14'",
			"time IN (SELECT max(time) FROM TABLE_NAME WHERE day < '2020-09-16')", "time < 1600050000 AND id IN (SELECT id - 500 FROM TABLE_NAME WHERE day > '2020-10-01')",
		} {
			query := "SELECT toStartOfHour(time) AS hour, sum(id) FROM TABLE_NAME WHERE " + condition + " GROUP BY hour ORDER BY hour"
			expected := node.Query(t, strings.ReplaceAll(query, "TABLE_NAME", "whole"))
			if actual := cluster.Nodes[index%len(cluster.Nodes)].Query(t, strings.ReplaceAll(query, "TABLE_NAME", "scattered")); actual != expected {
				t.Errorf("%s returned %q, expected %q", condition, actual, expected)
			}
		}
	}
	const columns = "(id UInt64, time DateTime('Asia/Kolkata'), day Date MATERIALIZED toDate(time)%s)"
	runStatements(t, node, "CREATE TABLE whole "+fmt.Sprintf(columns, "")+" ORDER BY id",
		"CREATE TABLE scattered "+fmt.Sprintf(columns, ", PROJECTION hours (SELECT toStartOfHour(time), sum(id) GROUP BY ALL)")+" PARTITION BY toStartOfHour(time) ORDER BY id")
	for _, hours := range []string{"numbers(600) WHERE number % 2 = 0", "numbers(620) WHERE number % 101 = 0", "numbers(700) WHERE number % 2 = 1"} {
		runOnBoth("INSERT INTO TABLE_NAME SELECT number, 1600000000 + number * 3600 FROM " + hours)
		compareTables()
	}
	runStatements(t, node, "ALTER TABLE scattered MATERIALIZE PROJECTION hours")
	compareTables()
	// The last of these hours have expired, and none of the others.
	runStatements(t, node, "CREATE TABLE expiring (time DateTime) PARTITION BY toStartOfHour(time) ORDER BY time SETTINGS ttl_only_drop_parts = 1",
		"INSERT INTO expiring SELECT now() - if(number < 600, number, number + 100) * 3600 FROM numbers(610)",
		"ALTER TABLE expiring MODIFY TTL time + INTERVAL 650 HOUR", "ALTER TABLE expiring MATERIALIZE TTL")
	expectResultOnAll(t, cluster, "SELECT count() FROM expiring", "600")
	expectResult(t, node, "SELECT count() FROM system.parts WHERE table = 'expiring' AND active SETTINGS read_scope = 'replica'", "600")
}
