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

// v0.4 has accepted these definitions. Its rows of the Nested structure have blocked every archive of their source.
func TestRefusedDefinitionsKeepTheirRowsAndAreReported(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: clustertest.GetVersion4Binary(t)})
	node := cluster.Nodes[0]
	execute := func(statements ...string) {
		t.Helper()
		for _, statement := range statements {
			node.MustExecuteWithRetries(t, client.Request{Query: statement})
		}
	}
	upgrade := func(nodes []*clustertest.Node) {
		for _, upgraded := range nodes {
			upgraded.Command[0] = clustertest.GetBinary(t)
			require.NoError(t, upgraded.Restart(t.Context()))
		}
	}
	const selectNested = "SELECT id, a AS `n.a`, b AS `n.b` FROM events"
	execute("CREATE TABLE events (id UInt8, at DateTime('America/New_York'), a Array(UInt8), b Array(UInt8)) ORDER BY id",
		"CREATE TABLE users (id UInt8, cost Int64, first SimpleAggregateFunction(min, Nullable(DateTime))) ENGINE = SummingMergeTree ORDER BY id",
		"CREATE MATERIALIZED VIEW users_view TO users AS SELECT id, count() AS cost, minIf(at, id > 0) AS first FROM events GROUP BY id",
		"CREATE TABLE nested (id UInt8, n Nested(a UInt8, b UInt8)) ORDER BY id", "CREATE MATERIALIZED VIEW nested_view TO nested AS "+selectNested,
		"CREATE TABLE days (at DateTime, day Date DEFAULT toDate(at)) ORDER BY at", "CREATE MATERIALIZED VIEW days_view TO days AS SELECT at FROM events",
		"CREATE TABLE utc (at DateTime('UTC'), day Date DEFAULT toDate(at)) ORDER BY at", "CREATE MATERIALIZED VIEW utc_view TO utc AS SELECT at FROM events",
		"CREATE TABLE bills (total UInt64, net UInt64 DEFAULT total + 1, gross UInt64 DEFAULT total + 2) ORDER BY ()",
		"CREATE MATERIALIZED VIEW bills_view TO bills AS SELECT count() AS total FROM events",
		"CREATE MATERIALIZED VIEW durations (total UInt64) ENGINE = SummingMergeTree ORDER BY () AS SELECT sum(dateDiff('second', at, at + id)) AS total FROM events",
		"CREATE TABLE orders (id UInt8, status SimpleAggregateFunction(anyLast, String)) ENGINE = AggregatingMergeTree ORDER BY id",
		"CREATE TABLE versions (id UInt8, version UInt8) ENGINE = ReplacingMergeTree(version) ORDER BY id", "INSERT INTO versions VALUES (1, 1), (1, 2)",
		"CREATE MATERIALIZED VIEW populated ENGINE = MergeTree ORDER BY id POPULATE AS SELECT id FROM versions", "INSERT INTO orders VALUES (1, 'billed')",
		"INSERT INTO events SETTINGS insert_shard_id = 1 VALUES (1, '2027-03-01 22:30:00', [1, 2], [3])",
		"INSERT INTO events SETTINGS insert_shard_id = 2 VALUES (2, '2027-03-01 22:30:00', [4], [5, 6])")
	requireRows := func() {
		t.Helper()
		for query, expected := range map[string]string{
			"SELECT id, cost, toDate(first) FROM users ORDER BY id": "1\t1\t2027-03-02\n2\t1\t2027-03-02",
			"SELECT * FROM nested ORDER BY id":                      "1\t[1,2]\t[3,0]\n2\t[4,0]\t[5,6]",
			"SELECT DISTINCT day FROM days":                         "2027-03-01",
			"SELECT DISTINCT day FROM utc":                          "2027-03-02",
			"SELECT sum(total) FROM durations":                      "3",
			"SELECT status FROM orders FINAL":                       "billed",
			"SELECT count() FROM populated":                         "2",
		} {
			if actual := node.MustExecuteWithRetries(t, client.Request{Query: query}).Text(); actual != expected {
				t.Errorf("%s: %q, expected %q", query, actual, expected)
			}
		}
	}
	readStatus := func() string {
		return strings.Join(strings.Fields(clustertest.RunCommand(t, "status", "--config", cluster.ConfigPath).Stdout), " ")
	}

	upgrade(cluster.Nodes[:3])
	requireRows() // The other shard runs the plans of this build.
	upgrade(cluster.Nodes[3:])
	execute("TRUNCATE TABLE events", "ALTER TABLE events ADD COLUMN note String", "ALTER TABLE users ADD COLUMN note String", "ALTER TABLE orders ADD COLUMN note String")
	requireRows()
	require.Contains(t, readStatus(), "default.users_view MODIFY QUERY", "minOrNullIf", "default.nested_view MODIFY QUERY", "default.orders", "argMax", "default.populated",
		"default.utc_view MODIFY QUERY", "default.bills_view MODIFY QUERY", "default.durations MODIFY QUERY", "sum(toUInt64(value))")

	// An ALTER can remove one of several causes, but not add one.
	_, err := node.ExecuteWithRetries(t, client.Request{Query: "ALTER TABLE bills ADD COLUMN tax UInt64 DEFAULT total + 3"})
	require.Contains(t, fmt.Sprint(err), "cannot fill column tax")
	execute("ALTER TABLE bills DROP COLUMN net", "ALTER TABLE bills DROP COLUMN gross", "ALTER TABLE utc ADD COLUMN note String",
		"ALTER TABLE utc_view MODIFY QUERY SELECT toTimeZone(at, 'UTC') AS at FROM events")

	execute("ALTER TABLE users_view MODIFY QUERY SELECT id, count() AS cost, minOrNullIf(at, id > 0) AS first FROM events GROUP BY id",
		"ALTER TABLE durations MODIFY QUERY SELECT sum(toUInt64(dateDiff('second', at, at + id))) AS total FROM events",
		"ALTER TABLE nested_view MODIFY QUERY "+selectNested)
	requireRows()
	execute("DROP TABLE orders", "DROP VIEW populated")
	if status := readStatus(); strings.Contains(status, "an earlier release has accepted") {
		t.Errorf("the status after the repairs: %s", status)
	}
}

// v0.4 has passed the zone of any value to the defaults that read it, where ClickHouse uses that of the column.
func TestUpgradeKeepsZonesOfViewDefaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: clustertest.GetVersion4Binary(t)})
	execute := func(statement string) string {
		t.Helper()
		return cluster.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: statement}).Text()
	}
	const create = "CREATE MATERIALIZED VIEW %s (%s, day Date DEFAULT toDate(seen)) ENGINE = MergeTree ORDER BY () AS SELECT %s FROM visits"
	views := []struct{ name, columns, selected string }{
		{"chained", "at DateTime, seen DateTime DEFAULT at", "at"},
		{"precise", "seen DateTime64(3)", "at AS seen"},
		{"shifted", "at DateTime, seen DateTime DEFAULT toTimeZone(at, 'America/Chicago')", "at"},
	}
	execute("CREATE TABLE visits (at DateTime('America/New_York'), cost UInt64) ORDER BY ()")
	execute("CREATE MATERIALIZED VIEW costs (total Float64) ENGINE = SummingMergeTree ORDER BY () AS SELECT sum(cost) AS total FROM visits")
	for _, view := range views {
		execute(fmt.Sprintf(create, view.name, view.columns, view.selected))
	}
	insertVisit := func(shard int) {
		execute(fmt.Sprintf("INSERT INTO visits SETTINGS insert_shard_id = %d VALUES ('2027-03-01 22:30:00', 10000000000000000000)", shard))
	}
	requireDays := func(expected string) {
		t.Helper()
		for _, view := range views {
			if actual := execute("SELECT day, count() FROM " + view.name + " GROUP BY day ORDER BY day"); actual != expected {
				t.Errorf("the days of %s: %q, expected %q", view.name, actual, expected)
			}
		}
	}
	insertVisit(1)
	insertVisit(2)
	insertVisit(2)
	requireDays("2027-03-01\t3")
	for _, shardNodes := range [][]*clustertest.Node{cluster.Nodes[:3], cluster.Nodes[3:]} {
		for _, node := range shardNodes {
			node.Command[0] = clustertest.GetBinary(t)
			require.NoError(t, node.Restart(t.Context()))
		}
		requireDays("2027-03-01\t3")
		require.Contains(t, execute("SELECT * FROM costs"), "30000000000000000000") // Also a shard of v0.4 counts its wraps.
	}
	_, err := cluster.Nodes[0].ExecuteWithRetries(t, client.Request{Query: fmt.Sprintf(create, "added", views[0].columns, views[0].selected)})
	require.Contains(t, fmt.Sprint(err), "upgrade finalize")

	cluster.FinalizeUpgrade(t)
	for _, view := range views {
		status := strings.Join(strings.Fields(clustertest.RunCommand(t, "status", "--config", cluster.ConfigPath).Stdout), " ")
		require.Contains(t, status, "default."+view.name+" MODIFY QUERY")
		execute(fmt.Sprintf("ALTER TABLE %s MODIFY QUERY SELECT %s FROM visits", view.name, view.selected))
	}
	insertVisit(1)
	requireDays("2027-03-01\t3\n2027-03-02\t1")
}
