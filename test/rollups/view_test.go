package rollups

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	createEvents = "CREATE TABLE events (day Date, campaign UInt32, user UInt64) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY campaign"
	createDays   = "CREATE TABLE days (day Date, campaign UInt64, events UInt64, users AggregateFunction(uniqExact, UInt64)) " +
		"ENGINE = ReplicatedSummingMergeTree('/tables/{shard}/days', '{replica}') PARTITION BY day ORDER BY (campaign, day)"
	selectDays = "SELECT day, campaign, count() AS events, uniqExactState(user) AS users FROM events GROUP BY day, campaign"
	createView = "CREATE MATERIALIZED VIEW days_view TO days AS " + selectDays
	readTotals = "SELECT sum(events), uniqExactMerge(users) FROM days"
)

// buildInsert returns an insert of 10 new users into each of two days.
func buildInsert(number int) string {
	return fmt.Sprintf("INSERT INTO events SETTINGS insert_deduplication_token = '%d' "+
		"SELECT toDate('2027-03-01') + number %% 2, number %% 3, number FROM numbers(%d, 20)", number, 20*number)
}

func formatTotals(insertCount int) string { return fmt.Sprintf("%d %[1]d", 20*insertCount) }

func TestViewCountsEachInsertOnce(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	node := cluster.Nodes[0]
	expectTotals := func(insertCount int) {
		t.Helper()
		for _, reader := range []*clustertest.Node{node, cluster.Nodes[4]} {
			expectResult(t, reader, readTotals, formatTotals(insertCount))
		}
	}
	runAll(t, node, createEvents, createDays, buildInsert(0), createView)
	expectTotals(0)
	runAll(t, node, "INSERT INTO days "+selectDays, buildInsert(0))
	expectTotals(1)
	// These have equal counts, and the merge joins them with the insert from before the view.
	runAll(t, node, buildInsert(1), buildInsert(2), buildInsert(1), "OPTIMIZE TABLE events FINAL")
	expectTotals(3)
	require.Contains(t, runQuery(t, node, "EXPLAIN "+readTotals+" WHERE campaign = 1"), "Projection `.view.", "sum#partial")
	if plan := runQuery(t, node, "EXPLAIN "+readTotals+" WHERE campaign = 1"); strings.LastIndex(plan, "Filter") > strings.Index(plan, "(for each shard)") {
		t.Errorf("the filter follows the aggregation of the view: %s", plan)
	}

	t.Run("drops of the source beside inserts and reads", func(t *testing.T) {
		var startedCount, savedCount atomic.Int64
		startedCount.Store(3)
		savedCount.Store(3)
		var isStopped atomic.Bool
		var clients sync.WaitGroup
		for _, other := range cluster.Nodes[1:4] {
			clients.Go(func() {
				for !isStopped.Load() && !t.Failed() {
					if _, err := other.ExecuteWithRetries(t, client.Request{Query: buildInsert(int(startedCount.Add(1) - 1))}); err != nil {
						t.Error(err)
					}
					minimumRows := 20 * savedCount.Add(1)
					result, err := other.ExecuteWithRetries(t, client.Request{Query: readTotals})
					var eventCount, userCount int64
					_, _ = fmt.Sscan(result.Text(), &eventCount, &userCount)
					if err != nil || eventCount != userCount || eventCount%20 != 0 || eventCount < minimumRows {
						t.Errorf("%d events of %d users, expected whole inserts and at least %d; error %v", eventCount, userCount, minimumRows, err)
					}
				}
			})
		}
		for range 2 {
			runAll(t, node, "ALTER TABLE events DROP PARTITION '2027-03-01'", "ALTER TABLE events DETACH PARTITION '2027-03-02'",
				"ALTER TABLE events ATTACH PARTITION '2027-03-02'", "TRUNCATE TABLE events", "ALTER TABLE days_view MODIFY QUERY "+selectDays)
		}
		isStopped.Store(true)
		clients.Wait()
		expectTotals(int(savedCount.Load()))
	})

	runAll(t, node, "INSERT INTO events VALUES ('2027-02-28', 1, 1)", "TRUNCATE TABLE days", buildInsert(100001))
	expectTotals(1)

	t.Run("a replica is down", func(t *testing.T) {
		stopped := cluster.Nodes[5]
		stopped.Kill()
		_, err := node.Execute(t, client.Request{Query: "TRUNCATE TABLE events"})
		require.Contains(t, fmt.Sprint(err), "was not executed", "needs every replica", stopped.Name)
		runAll(t, node, buildInsert(100002), "ALTER TABLE events DROP PARTITION '2027-02-28'")
		expectTotals(2)
		expectResult(t, node, "SELECT count() FROM events WHERE day = '2027-02-28'", "0")
		require.NoError(t, stopped.Start(t.Context()))
	})

	t.Run("wipe", func(t *testing.T) {
		_, err := cluster.WipeRegistry(t.Context(), "/")
		require.NoError(t, err)
		runAll(t, node, buildInsert(100003), buildInsert(100002), "TRUNCATE TABLE events", buildInsert(100004))
		expectTotals(4)
	})

	t.Run("expiry", func(t *testing.T) {
		runAll(t, node, "ALTER TABLE events MODIFY TTL day - INTERVAL 20 YEAR", buildInsert(100005))
		node.WaitForResult(t, "SELECT count() FROM events", "0")
		expectTotals(5)
	})

	runAll(t, node, buildInsert(100006), "DROP VIEW days_view", buildInsert(100007), "DROP TABLE events")
	expectTotals(6)
}

// TestInterruptedArchiveCountsOnce lets an archive fail for its first view, whose key fails for the total of two inserts. It stores the
// rows of the second, because no view waits for another (HANG-307).
func TestInterruptedArchiveCountsOnce(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, createEvents, createDays,
		"CREATE TABLE blocked (total UInt64) ENGINE = MergeTree PARTITION BY intDiv(1, total - 40) ORDER BY total",
		"CREATE MATERIALIZED VIEW blocked_view TO blocked AS SELECT count() AS total FROM events", createView, buildInsert(0), buildInsert(2))
	_, err := node.Execute(t, client.Request{Query: "TRUNCATE TABLE events"})
	require.Contains(t, fmt.Sprint(err), "was not executed", "default.blocked", "ivision by zero")
	runAll(t, node, "SYSTEM SYNC REPLICA days")
	expectResult(t, node, "SELECT count() > 0 FROM system.parts WHERE table = 'days'", "1")
	runAll(t, node, buildInsert(1), "INSERT INTO days (campaign, day) VALUES (0, '2027-03-01')", "OPTIMIZE TABLE days FINAL")
	expectResult(t, node, readTotals, formatTotals(3))
	runAll(t, node, "DROP TABLE blocked_view, blocked", "TRUNCATE TABLE events")
	expectResult(t, node, readTotals, formatTotals(3))
}

func TestRetryAfterDropIsRefused(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const withoutToken = "INSERT INTO events VALUES ('2027-03-01', 1, 1000)"
	runAll(t, node, createEvents, createDays, buildInsert(0), "TRUNCATE TABLE events", createView)
	runAll(t, node, buildInsert(0), buildInsert(1), withoutToken, "ALTER TABLE events DROP PARTITION '2027-03-01'")
	expectErrors(t, node, map[string]string{buildInsert(1): "keep what they have counted", withoutToken: "keep what they have counted"})
	runQuery(t, node, "TRUNCATE TABLE events")
	expectErrors(t, node, map[string]string{buildInsert(0): "keep what they have counted"})
	expectResult(t, node, readTotals, "41 41")
	runAll(t, node, "DROP VIEW days_view", buildInsert(0))
	expectResult(t, node, "SELECT count() FROM events", "20")
}

func TestRetryAfterDropIsRefusedIfOnlySecondViewCoversIt(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, createEvents, createDays, buildInsert(0), createView,
		"CREATE MATERIALIZED VIEW populated ENGINE = SummingMergeTree ORDER BY (campaign, day) POPULATE AS "+selectDays, "TRUNCATE TABLE events")
	expectErrors(t, node, map[string]string{buildInsert(0): "keep what they have counted"})
	expectResult(t, node, "SELECT sum(events) FROM populated", "20")
}

func TestPopulateOmitsDetachedPartition(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, createEvents, buildInsert(0), "ALTER TABLE events DETACH PARTITION '2027-03-01'",
		"CREATE MATERIALIZED VIEW days ENGINE = SummingMergeTree ORDER BY (campaign, day) POPULATE AS "+selectDays, "ALTER TABLE events ATTACH PARTITION '2027-03-01'")
	expectResult(t, node, "SELECT sum(events), (SELECT count() FROM events) FROM days", "10 20")
}

func TestFilterOfTargetFollowsArrayJoin(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, "CREATE TABLE source (text String, tags Array(UInt8)) ORDER BY text",
		"CREATE MATERIALIZED VIEW tags ENGINE = MergeTree ORDER BY text AS SELECT text, tag FROM source ARRAY JOIN tags AS tag",
		"INSERT INTO source VALUES ('4', [1, 2]), ('5', [3]), ('no number', [])")
	expectResult(t, node, "SELECT sum(tag) FROM tags WHERE toUInt32(text) = 4", "3")
}

// The view reads only the second partition, and the source both.
func TestViewAndSourcePruneTheirOwnPartitions(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, "CREATE TABLE source (time DateTime) PARTITION BY toYYYYMMDD(time) ORDER BY time", "INSERT INTO source VALUES ('2020-01-01 00:00:00')",
		"CREATE MATERIALIZED VIEW copy ENGINE = MergeTree ORDER BY time AS SELECT time FROM source", "INSERT INTO source VALUES ('2020-01-09 00:00:00')")
	expectResult(t, node, "SELECT count() FROM source WHERE time > '2020-01-08'", "1")
	expectResult(t, node, "SELECT count() FROM copy WHERE time > '2020-01-08'", "1")
	runQuery(t, node, "INSERT INTO source VALUES ('2020-01-19 00:00:00')")
	expectResult(t, node, "SELECT count() FROM copy WHERE time > '2020-01-08'", "2")
	expectResult(t, node, "SELECT count() FROM source WHERE time > '2020-01-08'", "2")
}

func TestArchiveOfManyPartitions(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, createEvents, "CREATE MATERIALIZED VIEW users ENGINE = MergeTree PARTITION BY user ORDER BY tuple() AS SELECT user FROM events",
		"INSERT INTO events (user) SELECT number FROM numbers(4001)", "TRUNCATE TABLE events")
	expectResult(t, node, "SELECT count(), uniqExact(user) FROM users", "4001 4001")
}

func TestInexactStatementsAreRefused(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, createEvents, createDays, createView, buildInsert(0),
		"CREATE TABLE sums (campaign UInt32, wide UInt64, narrow UInt32, kind Enum8('a' = 1), ratio Float64) ENGINE = SummingMergeTree ORDER BY campaign",
		"CREATE MATERIALIZED VIEW fallible TO sums AS SELECT campaign, sum(intDiv(100, user)) AS wide FROM events GROUP BY campaign",
		"INSERT INTO sums (campaign, narrow) VALUES (9, 4000000000), (9, 4000000000)")
	const create = "CREATE MATERIALIZED VIEW v TO sums AS SELECT "
	expectErrors(t, node, map[string]string{
		create + "uniq(user) AS wide FROM events":                                                                       "use uniqState",
		create + "max(user) AS wide FROM events":                                                                        "SummingMergeTree applies sum",
		create + "count() AS narrow FROM events":                                                                        "declare it as UInt64",
		create + "sum(user) / count() AS ratio FROM events":                                                             "store the aggregates",
		create + "campaign FROM events GROUP BY campaign HAVING count() > 1":                                            "the result of Filter would depend",
		create + "campaign FROM events LIMIT 1":                                                                         "the result of Limit would depend",
		create + "campaign FROM events WHERE day > today()":                                                             "must be deterministic",
		create + "toString(user) AS kind FROM events":                                                                   "could fail",
		create + "campaign FROM days":                                                                                   "a chain",
		"CREATE MATERIALIZED VIEW v TO events AS SELECT campaign FROM sums":                                             "a chain",
		"ALTER TABLE sums ADD COLUMN other String DEFAULT toString(intDiv(1, campaign))":                                "would break the materialized view",
		"ALTER TABLE events DROP COLUMN user":                                                                           "would break the materialized view",
		"ALTER TABLE events ATTACH BACKUP 'b'":                                                                          "would count the rows again",
		"INSERT INTO events VALUES ('2027-03-01', 1, 0)":                                                                "materialized view default.fallible: division by zero",
		"SELECT narrow FROM sums":                                                                                       "8000000000",
		"SELECT * FROM events FINAL":                                                                                    "FINAL needs",
		"SELECT * FROM (SELECT 1) FINAL":                                                                                "FINAL applies only",
		"SELECT sumMerge(users) FROM days":                                                                              "states of another function",
		"INSERT INTO days (users) SELECT uniqState(user) FROM events":                                                   "cannot convert",
		"INSERT INTO days (users) VALUES ('text')":                                                                      `row 1, column "users": the value is not a state`,
		"SELECT uniqMerge(CAST(unhex('A50200') AS AggregateFunction(uniq, UInt8)))":                                     "state format version 2",
		"CREATE TABLE t (k UInt8, v UInt8) ENGINE = SummingMergeTree ORDER BY k":                                        "overflows its type UInt8",
		"CREATE TABLE t (k UInt8, d SimpleAggregateFunction(max, Date)) ENGINE = AggregatingMergeTree ORDER BY k TTL d": "elements of ORDER BY",
		"ALTER TABLE sums MODIFY TTL toDateTime(narrow)":                                                                "elements of ORDER BY",
		"CREATE TABLE t (k UInt8) ENGINE = SummingMergeTree(k) ORDER BY k":                                              "cannot sum",
		"CREATE TABLE t (k UInt8, v SimpleAggregateFunction(sum, UInt8)) ORDER BY k":                                    "needs the type UInt64",
		"CREATE TABLE t (k UInt8, v Array(SimpleAggregateFunction(sum, UInt64))) ORDER BY k":                            "within another type",
		"CREATE TABLE t (k UInt8, v AggregateFunction(absent, UInt8)) ORDER BY k":                                       "unknown or not supported",
		"CREATE TABLE t (v AggregateFunction(uniq, UInt8)) ORDER BY v":                                                  "cannot be in ORDER BY",
	})
	expectResult(t, node, "SELECT sum(narrow), (SELECT count() FROM events) FROM sums", "8000000000 20")

	t.Run("earlier rows keep their values", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE source (k UInt32, x UInt64) ORDER BY k", "CREATE TABLE target (k UInt32, x UInt64, y UInt64) ORDER BY k",
			"CREATE MATERIALIZED VIEW everything TO target AS SELECT * FROM source", "INSERT INTO source VALUES (1, 10)")
		expectErrors(t, node, map[string]string{
			"ALTER TABLE source DROP COLUMN x":                      "list them with MODIFY QUERY",
			"ALTER TABLE source ADD COLUMN y UInt64 DEFAULT 5":      "list them with MODIFY QUERY",
			"ALTER TABLE source DROP COLUMN x, ADD COLUMN x UInt64": "replaces column",
			"ALTER TABLE target DROP COLUMN x, ADD COLUMN x UInt64": "replaces column",
		})
		runAll(t, node, "ALTER TABLE everything MODIFY QUERY SELECT k FROM source", "ALTER TABLE source DROP COLUMN x", "ALTER TABLE source ADD COLUMN y UInt64 DEFAULT 5")
		expectResult(t, node, "SELECT x, y FROM target", "10 0")
		runQuery(t, node, "CREATE MATERIALIZED VIEW hashes ENGINE = MergeTree ORDER BY h AS SELECT toString(tuple(*)) AS h FROM source")
		expectErrors(t, node, map[string]string{"ALTER TABLE source DROP COLUMN y": "list them with MODIFY QUERY"})
	})

	t.Run("a value outside its range blocks no archive", func(t *testing.T) {
		runAll(t, node, "CREATE TABLE prices (price Decimal(9, 2), tax Decimal(9, 2), day Date32) ORDER BY price",
			"CREATE MATERIALIZED VIEW totals ENGINE = MergeTree ORDER BY total AS SELECT price + tax AS total, addDays(day, 400) AS due FROM prices",
			"INSERT INTO prices VALUES (9000000, 1800000, '2299-12-01')")
		expected := runQuery(t, node, "SELECT total, toInt32(due) FROM totals")
		runQuery(t, node, "TRUNCATE TABLE prices")
		expectResult(t, node, "SELECT total, toInt32(due) FROM totals WHERE total > 10000000", expected)
	})

	t.Run("results do not depend on blocks", func(t *testing.T) {
		runQuery(t, node, "CREATE TABLE maxima (k UInt8, v SimpleAggregateFunction(max, UInt8)) ENGINE = AggregatingMergeTree ORDER BY k")
		expectErrors(t, node, map[string]string{
			create + "toUInt64(1) AS wide FROM events GROUP BY campaign":                         "needs an aggregate for the summed column",
			"ALTER TABLE sums ADD COLUMN other UInt64 DEFAULT 3":                                 "once for each inserted row",
			"ALTER TABLE maxima ADD COLUMN other SimpleAggregateFunction(sum, UInt64) DEFAULT 3": "once for each inserted row",
			"CREATE MATERIALIZED VIEW v TO maxima AS SELECT max(user) AS v FROM events":          "could change the order",
			"SELECT wide FROM sums FINAL PREWHERE wide > 2":                                      "PREWHERE with FINAL",
		})
	})

	t.Run("states survive an export", func(t *testing.T) {
		runQuery(t, node, "CREATE TABLE copy AS days")
		formats := []string{"Native", "RowBinaryWithNamesAndTypes", "TabSeparated", "Parquet", "Values"}
		for _, format := range formats {
			exported := node.MustExecute(t, client.Request{Query: "SELECT * FROM days", Format: format}).Body
			if strings.Contains(string(exported), "AggregateFunction") {
				t.Errorf("%s names the type of ClickHouse's states", format)
			}
			node.Insert(t, "copy", format, format, exported)
		}
		expectResult(t, node, "SELECT sum(events), uniqExactMerge(users) FROM copy", fmt.Sprint(20*len(formats), 20))
	})
}
