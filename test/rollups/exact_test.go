package rollups

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestShortcutsChangeNoAnswer(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]

	t.Run("the default of a target reads the zone of the view's result", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE local_times (at DateTime('America/New_York')) ORDER BY at", "CREATE TABLE times (at DateTime, day Date DEFAULT toDate(at)) ORDER BY at",
			"CREATE MATERIALIZED VIEW times_view TO times AS SELECT at FROM local_times", "INSERT INTO local_times VALUES ('2027-03-01 22:30:00')")
		expectResult(t, node, "SELECT * FROM times", "2027-03-02 03:30:00 2027-03-01")

		// An added default reads the zone of the column for an earlier row, also if no archive has stored that.
		runAll(t, node, "ALTER TABLE times ADD COLUMN hour UInt8 DEFAULT toHour(at)", "INSERT INTO local_times VALUES ('2027-03-01 22:31:00')")
		expectResult(t, node, "SELECT hour FROM times ORDER BY at", "3, 22")
	})

	// The default seeds of the property test lack a zone whose constant offset is no multiple of the key's period.
	t.Run("a projection gives the days of each zone", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE minutes (at DateTime, PROJECTION p (SELECT count() GROUP BY toStartOfHour(at))) ORDER BY at",
			"INSERT INTO minutes SELECT 1803859200 + number * 60 FROM numbers(1440)", "ALTER TABLE minutes MATERIALIZE PROJECTION p SETTINGS mutations_sync = 2")
		for _, zone := range zones {
			query := fmt.Sprintf("SELECT toDate(at, '%s') AS day, count() FROM minutes GROUP BY day ORDER BY day", zone)
			if actual, expected := runQuery(t, node, query), runQuery(t, node, query+" SETTINGS optimize_use_projections = 0"); actual != expected {
				t.Errorf("%s: %q, expected %q", query, actual, expected)
			}
		}
	})

	t.Run("an insert checks the sizes of a view's Nested arrays", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE arrays (a Array(UInt8), b Array(UInt8)) ORDER BY ()", "CREATE TABLE nested (n Nested(a UInt16, b UInt8)) ORDER BY ()",
			"CREATE MATERIALIZED VIEW nested_view TO nested AS SELECT a AS `n.a`, b AS `n.b` FROM arrays", "INSERT INTO arrays VALUES ([1, 2], [3, 4])")
		expectErrors(t, node, map[string]string{"INSERT INTO arrays VALUES ([1, 2], [3])": "have 2 and 1 elements"})
		runQuery(t, node, "TRUNCATE TABLE arrays")
		expectResult(t, node, "SELECT * FROM nested", "[1,2] [3,4]")
	})

	t.Run("a sum of 64 bits does not wrap", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE sums (k UInt8, signed Int64, unsigned Nullable(UInt64)) ENGINE = SummingMergeTree ORDER BY k",
			"INSERT INTO sums VALUES (1, 9223372036854775807, NULL), (1, 1, NULL), (2, 0, 18446744073709551615), (2, 0, 1), (4, -9223372036854775808, NULL), (4, -1, NULL)",
			"INSERT INTO sums VALUES (3, 9223372036854775807, 18446744073709551614), (3, 1, 1), (3, -1, NULL)")
		expectErrors(t, node, map[string]string{
			"SELECT signed FROM sums WHERE k = 1": "Int64", "SELECT unsigned FROM sums WHERE k = 2": "UInt64", "SELECT signed FROM sums WHERE k = 4": "Int64",
		})
		expectResult(t, node, "SELECT * FROM sums WHERE k = 3", "3 9223372036854775807 18446744073709551615")
	})

	// The archive writes the targets in order, and the second takes long enough for the drop to overlap it in most runs.
	t.Run("an archive follows a dropped column of a target", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE ids (id UInt32) ORDER BY id", "CREATE TABLE first (id UInt32) ORDER BY id", "CREATE TABLE last (id UInt32, unused UInt8) ORDER BY id",
			"CREATE MATERIALIZED VIEW first_view TO first AS SELECT id FROM ids",
			"CREATE MATERIALIZED VIEW second ENGINE = MergeTree ORDER BY hash AS SELECT toString(cityHash64(arrayJoin(range(id)))) AS hash FROM ids",
			"CREATE MATERIALIZED VIEW last_view TO last AS SELECT id FROM ids", "INSERT INTO ids VALUES (1000000)")
		result := make(chan error, 1)
		go func() {
			_, err := node.ExecuteWithRetries(t, client.Request{Query: "ALTER TABLE first FREEZE WITH NAME 'overlap'"})
			result <- err
		}()
		node.WaitForResult(t, "SELECT count() FROM system.parts WHERE table = 'first'", "1")
		runQuery(t, node, "ALTER TABLE last DROP COLUMN unused")
		require.NoError(t, <-result)
		expectResult(t, node, "SELECT (SELECT count() FROM first), (SELECT count() FROM second), count() FROM last", "1 1000000 1")
	})

	t.Run("a replacement shows the rows of its source", func(t *testing.T) {
		for name, engine := range map[string]string{
			"plain": "MergeTree", "latest": "ReplacingMergeTree(version)", "latest_copy": "ReplacingMergeTree(version)", "highest": "ReplacingMergeTree(cost)",
			"costs": "SummingMergeTree(cost)", "totals": "SummingMergeTree",
		} {
			runAll(t, node, fmt.Sprintf("CREATE TABLE %s (id UInt32, version UInt32, cost Int64) ENGINE = %s ORDER BY id", name, engine),
				"INSERT INTO "+name+" VALUES (1, 1, 30), (1, 2, 20)")
		}
		const expected = "before its engine"
		expectErrors(t, node, map[string]string{
			"ALTER TABLE plain REPLACE PARTITION tuple() FROM latest": expected, "ALTER TABLE plain REPLACE PARTITION tuple() FROM costs": expected,
			"ALTER TABLE highest REPLACE PARTITION tuple() FROM latest": expected, "ALTER TABLE totals REPLACE PARTITION tuple() FROM costs": expected,
		})
		runAll(t, node, "INSERT INTO latest VALUES (1, 3, 10)", "ALTER TABLE latest_copy REPLACE PARTITION tuple() FROM latest", "ALTER TABLE totals REPLACE PARTITION tuple() FROM plain")
		expectResult(t, node, "SELECT (SELECT cost FROM latest_copy), (SELECT cost FROM totals)", "10 50")
	})

	t.Run("an alias takes the former name of a column", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE renamed (id UInt8, cost UInt32) ORDER BY id", "ALTER TABLE renamed RENAME COLUMN cost TO micros",
			"INSERT INTO renamed (id, cost) VALUES (1, 5)", "ALTER TABLE renamed ADD COLUMN cost Float64 ALIAS micros / 1000000")
		expectErrors(t, node, map[string]string{"INSERT INTO renamed (id, cost) VALUES (2, 7)": `no column "cost"`})
		runQuery(t, node, `INSERT INTO renamed FORMAT JSONEachRow {"id": 3, "cost": 7}`)
		expectResult(t, node, "SELECT id, micros FROM renamed ORDER BY id", "1 5, 3 0")
	})

	// The stopped replica sees none of the states between two that have equally many deleted rows.
	t.Run("a projection follows other deleted rows", func(t *testing.T) {
		stopped := cluster.Nodes[2]
		buildLoad := func(name string) []string {
			return []string{"ALTER TABLE orders DROP PARTITION tuple()", "ALTER TABLE orders ATTACH BACKUP '" + name + "' SETTINGS allow_deleted_rows = 1"}
		}
		runAll(t, node, "CREATE TABLE orders (id UInt8, PROJECTION p (SELECT sum(id))) ORDER BY id", "INSERT INTO orders VALUES (1), (2), (4)", "ALTER TABLE orders FREEZE WITH NAME 'all'",
			"DELETE FROM orders WHERE id = 1 SETTINGS mutations_sync = 2", "ALTER TABLE orders FREEZE WITH NAME 'first'")
		for _, step := range []struct {
			statements  []string
			expectedSum string
		}{
			{append(buildLoad("all"), "DELETE FROM orders WHERE id = 2 SETTINGS mutations_sync = 1", "ALTER TABLE orders FREEZE WITH NAME 'second'"), "5"},
			{buildLoad("first"), "6"},
			{buildLoad("second"), "5"},
		} {
			runQuery(t, node, "ALTER TABLE orders MATERIALIZE PROJECTION p SETTINGS mutations_sync = 2")
			stopped.Kill()
			runAll(t, node, step.statements...)
			clustertest.StartNodes(t, stopped)
			runAll(t, stopped, "DELETE FROM orders WHERE id = 0 SETTINGS mutations_sync = 2", "ALTER TABLE orders MATERIALIZE PROJECTION p SETTINGS mutations_sync = 2")
			expectResult(t, stopped, "SELECT sum(id) FROM orders SETTINGS read_scope = 'replica', force_optimize_projection = 1", step.expectedSum)
		}
	})
}

// The sum of each insert fits 64 bits, and the total fits its column.
func TestViewSumDoesNotWrapBeforeConversion(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, "CREATE TABLE events (k UInt8, unsigned UInt64, signed Int64, optional Nullable(UInt64), list Array(UInt64), small UInt16, price Decimal(38, 30)) ORDER BY k")
	examples := []struct{ columnType, selected, expected string }{
		{"Float64", "sum(unsigned)", "30000000000000000000, 3"},
		{"Float64", "sum(signed) / 1000", "-27000000000000000, -0.003"},
		{"Float64", "toFloat64(sumIf(unsigned, small > 0) - sum(signed)) * 0.5", "28500000000000000000, 1.5"},
		{"Float64", "ifNull(sum(optional), 0)", "30000000000000000000, 0"},
		{"Nullable(Float64)", "sum(optional)", `30000000000000000000, \N`},
		{"Float64", "sumArray(list)", "30000000000000000000, 0"},
		{"Float64", "sum(small) * 10000000000000000000", "30000000000000000000, 0"},
		{"Float64", "toInt64(sum(toUInt64(signed)))", "-27000000000000000000, -3"},
		{"Float64", "sum(price)", "270000000, 0"},
		{"Decimal(38, 2)", "sum(signed) + count()", "-26999999999999999997, 0"},
		{"Nullable(Decimal(38, 0))", "CAST(sum(optional) AS Nullable(Decimal(38, 0)))", `30000000000000000000, \N`},
		{"UInt64", "sum(unsigned)", "11553255926290448384, 3"}, // As in ClickHouse, a total of the same width wraps.
	}
	for index, example := range examples {
		runQuery(t, node, fmt.Sprintf("CREATE MATERIALIZED VIEW totals%d (k UInt8, v %s) ENGINE = MergeTree ORDER BY k AS SELECT k, %s AS v FROM events GROUP BY k",
			index, example.columnType, example.selected))
	}
	for range 3 {
		runQuery(t, node, "INSERT INTO events VALUES (1, 10000000000000000000, -9000000000000000000, 10000000000000000000, [10000000000000000000], 1, 90000000), (2, 1, -1, NULL, [], 0, 0)")
	}
	checkTotals := func() {
		t.Helper()
		for index, example := range examples {
			expectResult(t, node, fmt.Sprintf("SELECT v FROM totals%d ORDER BY k", index), example.expected)
		}
	}
	checkTotals()
	clustertest.WaitUntil(t, "the cached states answer", func() error {
		if rowCount := countReadRows(t, node, "SELECT k, v FROM totals0 SETTINGS use_query_condition_cache = 0"); rowCount != 2 {
			return fmt.Errorf("%d rows read, expected the 2 groups", rowCount)
		}
		return nil
	})
	checkTotals()
	runQuery(t, node, "TRUNCATE TABLE events")
	checkTotals()
}
