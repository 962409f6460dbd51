package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// WRONG-531: JSONExtract reads 90.0 as 90 ms in function version 4, and as 90 s in version 5.
func TestViewsKeepFunctionVersionThroughUpgrade(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: clustertest.GetVersion4Binary(t)})
	first, last := cluster.Nodes[0], cluster.Nodes[5]
	execute := func(statements ...string) {
		t.Helper()
		for _, statement := range statements {
			first.MustExecuteWithRetries(t, client.Request{Query: statement})
		}
	}
	requireResult := func(query, expected string) {
		t.Helper()
		for index, node := range []*clustertest.Node{first, last} {
			if actual := node.MustExecuteWithRetries(t, client.Request{Query: query}).Text(); actual != expected {
				t.Errorf("%s on coordinator %d: %q, expected %q", query, index, actual, expected)
			}
		}
	}
	requireTicks := func(table, expected string) {
		t.Helper()
		requireResult("SELECT arraySort(groupArray(toUnixTimestamp64Milli(at))) FROM "+table, expected)
	}
	const extract = "JSONExtract(text, 'DateTime64(3)')"
	const selectTimes = "SELECT " + extract + " AS at FROM "
	createViews := func(prefix string) {
		t.Helper()
		create := "CREATE MATERIALIZED VIEW " + prefix
		execute(create+"defaults (text String, at DateTime64(3) DEFAULT "+extract+") ORDER BY () AS SELECT text FROM events",
			create+"times ORDER BY () AS "+selectTimes+"events",
			create+"pairs ORDER BY () AS SELECT arrayMap(value -> JSONExtractKeysAndValues(concat('{\"a\":', value, '}'), 'DateTime64(3)')[1].2, [text])[1] AS at FROM events",
			create+"counts ORDER BY () AS SELECT "+extract+" AS at, count() AS total FROM events GROUP BY at")
	}
	requireViews := func(prefix, expected string) {
		t.Helper()
		for _, name := range []string{"defaults", "times", "pairs", "counts"} {
			requireTicks(prefix+name, expected)
		}
	}
	insertEvents := func(token string) {
		t.Helper()
		for shard := 1; shard <= 2; shard++ {
			execute(fmt.Sprintf("INSERT INTO events SETTINGS insert_shard_id = %d, insert_deduplication_token = '%s%[1]d' VALUES ('90.0')", shard, token))
		}
	}
	execute("CREATE TABLE events (text String, PROJECTION totals (SELECT "+extract+", count() GROUP BY "+extract+")) ORDER BY ()",
		"CREATE TABLE input (text String) ENGINE = Null", "CREATE MATERIALIZED VIEW input_times ORDER BY () AS "+selectTimes+"input",
		"CREATE TABLE sums (text String, total UInt64) ENGINE = SummingMergeTree ORDER BY "+extract, "INSERT INTO sums VALUES ('90.0', 1), ('90', 2)")
	createViews("")
	insertEvents("first")
	requireEarlierValues := func(rowCount int) {
		t.Helper()
		requireViews("", "[90"+strings.Repeat(",90", rowCount-1)+"]")
		execute("INSERT INTO input SETTINGS insert_deduplication_token = 'token' VALUES ('90.0')") // All but the first are retries.
		requireTicks("input_times", "[90]")
		requireResult("SELECT total FROM sums FINAL", "3")
	}
	requireEarlierValues(2)
	upgrade := func(nodes []*clustertest.Node) {
		for _, node := range nodes {
			node.Command[0] = clustertest.GetBinary(t)
			require.NoError(t, node.Restart(t.Context()))
		}
	}
	upgrade(cluster.Nodes[:3])
	requireEarlierValues(2) // Each build runs the plans of the other.
	execute("TRUNCATE TABLE events")
	insertEvents("second")
	upgrade(cluster.Nodes[3:])
	requireEarlierValues(4)
	cluster.FinalizeUpgrade(t)
	requireEarlierValues(4)
	// A projection has the values of a query, also beside the calls of a view.
	requireResult("SELECT toUnixTimestamp64Milli("+extract+"), count() FROM events GROUP BY "+extract, "90000\t2")
	requireResult("SELECT count() FROM defaults WHERE at < "+extract, "4")

	createViews("new_")
	execute("ALTER TABLE times MODIFY QUERY " + selectTimes + "events")
	insertEvents("third")
	requireViews("new_", "[90000,90000]")
	requireTicks("times", "[90,90,90,90,90000,90000]")
}
