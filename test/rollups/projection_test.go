package rollups

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	// startSeconds is two days before the end of daylight saving time in Lord Howe, where the offset changes by 30 minutes.
	startSeconds = 1806588000
	measures     = "count(), sum(cost), uniq(user), uniqHLL12(user), uniqCombined(13)(user % 300), uniqExact(user), max(cost), avgIf(cost, kind = 'click'), quantileExact(0.5)(cost)"
)

func createProjectedTable(t *testing.T, node *clustertest.Node, name, zone string) {
	t.Helper()
	runQuery(t, node, fmt.Sprintf(`CREATE TABLE %s (time DateTime('%s'), campaign UInt32, kind LowCardinality(String), user UInt64, cost Nullable(Int64),
		PROJECTION minutes (SELECT toStartOfMinute(time) AS minute, campaign, kind, %[3]s GROUP BY minute, campaign, kind),
		PROJECTION hours (SELECT toStartOfHour(time), campaign, %[3]s GROUP BY ALL),
		PROJECTION date (SELECT toDate(time), %[3]s GROUP BY 1))
		ENGINE = MergeTree PARTITION BY toDate(time) ORDER BY (campaign, time)`, name, zone, measures))
}

func insertEvents(t *testing.T, node *clustertest.Node, table string, seed, rowCount int) {
	t.Helper()
	runQuery(t, node, fmt.Sprintf(`INSERT INTO %s SETTINGS insert_deduplication_token = '%d' SELECT if(number = 0, 0, %d + cityHash64(number, %[2]d) %% 300000),
		number %% 3, ['click', 'view'][1 + number %% 2], cityHash64(number) %% 5000, nullIf(number %% 100, 7) FROM numbers(%[4]d)`, table, seed, startSeconds, rowCount))
}

func materializeAll(t *testing.T, node *clustertest.Node, table string) {
	t.Helper()
	runQuery(t, node, "ALTER TABLE "+table+" MATERIALIZE PROJECTION minutes, MATERIALIZE PROJECTION hours, MATERIALIZE PROJECTION date SETTINGS mutations_sync = 2")
}

func generateQuery(random *rand.Rand, table string) string {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	key := pick("1 + 1", "campaign", "campaign % 2", "upper(kind)", "toStartOfMinute(time)", "toStartOfHour(time)", "toDate(time)", "toHour(time)",
		"toStartOfDay(time)", "toYYYYMM(time)", "toDate(time, 'Asia/Kathmandu')", "toStartOfFiveMinutes(time)", "toMonday(time)", "toMinute(time)",
		"toStartOfInterval(toDateTime(time), INTERVAL 420 second)", "toStartOfInterval(time, INTERVAL 5 hour)", "toStartOfInterval(time, INTERVAL 1 day)",
		"toStartOfInterval(time, INTERVAL 1 hour)")
	conditions := []string{pick("1", "campaign = 1", "campaign IN (SELECT 2)", "kind != 'view'", "toDate(time) > '2027-04-02'")}
	for range random.IntN(3) {
		unit := []int{1, 60, 1800, 3600}[random.IntN(4)]
		bound := fmt.Sprintf(pick("%d", "toDateTime(%d)", "toDateTime(%d, 'Asia/Tokyo')", "toDate(toDateTime(%d))"), (startSeconds+random.IntN(300000))/unit*unit-random.IntN(2))
		operator := pick("<", "<=", ">", ">=")
		conditions = append(conditions, pick("time "+operator+" "+bound, bound+" "+operator+" time"))
	}
	return fmt.Sprintf("SELECT %s AS key, %s FROM %s WHERE %s GROUP BY key ORDER BY key", key, measures, table, strings.Join(conditions, " AND "))
}

// compareProjections runs generated queries with and without projections.
func compareProjections(t *testing.T, cluster *clustertest.Cluster, table string, random *rand.Rand, queryCount int) {
	t.Helper()
	for index := range queryCount {
		query, node := generateQuery(random, table), cluster.Nodes[index%len(cluster.Nodes)]
		expectResult(t, node, query, runQuery(t, node, query+" SETTINGS optimize_use_projections = 0"))
	}
}

func countReadRows(t *testing.T, node *clustertest.Node, query string) uint64 {
	t.Helper()
	return node.MustExecuteWithRetries(t, client.Request{Query: query, Settings: map[string]string{"wait_end_of_query": "1"}}).Summary().ReadRows
}

func TestProjectionsChangeNoResult(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	node, random := cluster.Nodes[0], rand.New(rand.NewPCG(1, 2))
	for index, zone := range []string{"UTC", "Australia/Lord_Howe", "America/New_York"} {
		table := fmt.Sprint("events", index)
		createProjectedTable(t, node, table, zone)
		for seed := range 4 {
			insertEvents(t, node, table, seed, 3000)
		}
		materializeAll(t, node, table)
		compareProjections(t, cluster, table, random, 50)
		// Each of these leaves states that cover only some rows, or rows that no longer exist.
		insertEvents(t, node, table, 10, 500)
		runQuery(t, node, "OPTIMIZE TABLE "+table+" ON CLUSTER main FINAL")
		compareProjections(t, cluster, table, random, 10)
		runQuery(t, node, "ALTER TABLE "+table+" DROP PARTITION '2027-04-02', DETACH PARTITION '2027-04-03'")
		insertEvents(t, node, table, 11, 500)
		compareProjections(t, cluster, table, random, 10)
		runQuery(t, node, "ALTER TABLE "+table+" ATTACH PARTITION '2027-04-03'")
		compareProjections(t, cluster, table, random, 10)
	}
}

func TestProjectionStatements(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	createProjectedTable(t, node, "events", "UTC")
	insertEvents(t, node, "events", 1, 200000)
	materializeAll(t, node, "events")
	expectResult(t, node, "SELECT count(), sum(uncovered_rows), min(files) FROM clusterAllReplicas(main, system.projections)", "9 0 6")

	for query, expected := range map[string]string{
		"SELECT toYYYYMM(time) AS m, SUM(cost) FROM events GROUP BY m":                                "Projection date replaces",
		"SELECT sum(cost * 2) FROM (SELECT cost, campaign AS c FROM events) WHERE c = 1 GROUP BY c":   "Read default.events: campaign, cost,   Filter",
		"SELECT uniq(user) FROM (SELECT user, campaign AS c FROM events) WHERE c = 1":                 "Projection hours replaces",
		"SELECT count(DISTINCT campaign) FROM events":                                                 "Read default.events: campaign,   Aggregate",
		"SELECT count(*) FROM events WHERE rand() % 2 = 0":                                            "no columns,   Compute",
		"SELECT uniq(user) FROM events WHERE campaign = 1 AND time > toDateTime(1806588010)":          "Projection minutes replaces the rows that it covers,     Except",
		"SELECT uniq(user) FROM events WHERE campaign = 1 AND time >= '2027-04-02 03:00:00'":          "Projection hours replaces the rows that it covers,   Filter",
		"SELECT uniq(user) FROM events WHERE time >= toDateTime64('2027-04-02 03:00:00.5', 1, 'UTC')": "time, user,   Filter",
	} {
		require.Contains(t, runQuery(t, node, "EXPLAIN "+query), expected)
	}
	if rowCount := countReadRows(t, node, "SELECT uniq(user) FROM events"); rowCount != 6 {
		t.Errorf("the query has read %d rows, expected one for each of 6 days", rowCount)
	}
	const moving = "SELECT sum(cost) FROM events WHERE campaign = 1 AND time BETWEEN '2027-04-02 03:00:10' AND '2027-04-04 03:00:10'"
	if projected, raw := countReadRows(t, node, moving), countReadRows(t, node, moving+" SETTINGS optimize_use_projections = 0"); projected >= raw {
		t.Errorf("the query has read %d rows with projections, and %d without", projected, raw)
	}

	require.Contains(t, runQuery(t, node, "SHOW CREATE TABLE events"), "PROJECTION date (SELECT toDate(time), count(), ")
	runAll(t, node, "CREATE TABLE copy AS events", "ALTER TABLE copy DROP PROJECTION hours, DROP PROJECTION IF EXISTS absent",
		"ALTER TABLE copy ADD PROJECTION IF NOT EXISTS date (SELECT count())")
	expectResult(t, node, "SELECT name FROM system.projections WHERE table = 'copy'", "minutes, date")
	const add = "ALTER TABLE events ADD PROJECTION p "
	expectErrors(t, node, map[string]string{
		add + "(SELECT * ORDER BY user)":                                      "a projection with ORDER BY",
		add + "(SELECT user)":                                                 "only an aggregation",
		add + "(SELECT count() WHERE user = 1)":                               "a clause other than",
		add + "(SELECT count() GROUP BY absent)":                              "unknown column",
		add + "(SELECT count() GROUP BY time > now())":                        "must be deterministic",
		add + "(SELECT count() GROUP BY currentUser())":                       "must be deterministic",
		add + "(SELECT countIf(user IN (SELECT 1)))":                          "a subquery is not supported",
		"ALTER TABLE events ADD PROJECTION date (SELECT count())":             "already exists",
		"ALTER TABLE events MATERIALIZE PROJECTION absent":                    "no projection",
		"ALTER TABLE events DROP COLUMN user":                                 "projection minutes: unknown column",
		"SELECT min(user) FROM events SETTINGS force_optimize_projection = 1": "no projection can answer",
	})

	t.Run("failing expression", func(t *testing.T) {
		runQuery(t, node, add+"(SELECT sum(intDiv(1, campaign)) GROUP BY campaign)")
		expectErrors(t, node, map[string]string{"ALTER TABLE events MATERIALIZE PROJECTION p SETTINGS mutations_sync = 1": "ivision by zero"})
		expectResult(t, node, "SELECT sum(intDiv(1, campaign)) FROM events WHERE campaign = 1 SETTINGS force_optimize_projection = 1", "66667")
		runQuery(t, node, "ALTER TABLE events DROP PROJECTION p")
	})

	t.Run("damaged files", func(t *testing.T) {
		const query = "SELECT uniq(user), sum(cost), count() FROM events"
		expected := runQuery(t, node, query)
		require.NoError(t, node.Terminate())
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "projections", "*", "*.states"))
		require.NoError(t, err)
		for _, path := range paths {
			require.NoError(t, os.Truncate(path, 100))
		}
		require.NoError(t, node.Start(t.Context()))
		clustertest.WaitUntil(t, "the states are computed again", func() error {
			expectResult(t, node, query, expected)
			if rowCount := countReadRows(t, node, query+" SETTINGS max_threads = 1"); rowCount != 6 {
				return fmt.Errorf("the query has read %d rows", rowCount)
			}
			return nil
		})
	})

	runAll(t, node, "DROP TABLE events", "DROP TABLE copy")
	clustertest.WaitUntil(t, "the states are deleted", func() error {
		if entries, err := os.ReadDir(filepath.Join(node.DataDirectory, "projections")); err != nil || len(entries) > 0 {
			return fmt.Errorf("entries %v, error %w", entries, err)
		}
		return nil
	})
}

// These zones returned from 00:01 to the previous date in November 2010.
func TestProjectionsInZonesWithDateReversal(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for index, example := range []struct{ zone, key string }{{"St_Johns", "toDate"}, {"Goose_Bay", "toStartOfHour"}, {"Goose_Bay", "toStartOfFiveMinutes"}} {
		table := fmt.Sprint("times", index)
		runAll(t, node, fmt.Sprintf("CREATE TABLE %s (t DateTime('America/%s'), PROJECTION p (SELECT count() GROUP BY %s(t))) ORDER BY t", table, example.zone, example.key),
			"INSERT INTO "+table+" SELECT 1289089800 + number * 10 FROM numbers(2000)", "ALTER TABLE "+table+" MATERIALIZE PROJECTION p SETTINGS mutations_sync = 2")
		expectResult(t, node, "SELECT count() FROM "+table+" WHERE t >= 1289097060", "1274")
		expected := runQuery(t, node, "SELECT countIf(toDate(t) = '2010-11-07' AND toUInt32(t) > 0) FROM "+table)
		expectResult(t, node, "SELECT count() FROM "+table+" GROUP BY toDate(t) ORDER BY toDate(t) DESC LIMIT 1", expected)
	}
}

func TestRangeThatEndsAfterAllRowsReadsOnlyStates(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	createProjectedTable(t, node, "events", "UTC")
	runQuery(t, node, "INSERT INTO events (time) SELECT toDateTime('2027-05-01 00:00:00') + number % 21 FROM numbers(1000)")
	const query = "SELECT count() FROM events WHERE time <= '2027-05-01 00:00:20'"
	for _, hasLaterRow := range []bool{false, true} {
		materializeAll(t, node, "events")
		expectResult(t, node, query, "1000")
		if rowCount := countReadRows(t, node, query); rowCount >= 1000 != hasLaterRow {
			t.Errorf("the query has read %d rows; the divided minute has a later row: %t", rowCount, hasLaterRow)
		}
		runQuery(t, node, "INSERT INTO events (time) VALUES ('2027-05-01 00:00:21')")
		expectResult(t, node, query, "1000")
	}
}

func TestRepeatedQueryReusesMergedStates(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	const measures = "count(), sum(cost), uniqHLL12(cost)"
	runQuery(t, node, "CREATE TABLE t (day UInt8, campaign UInt32, site UInt32, cost UInt64, PROJECTION sites (SELECT day, campaign, site, "+measures+" GROUP BY ALL)) "+
		"PARTITION BY day ORDER BY campaign")
	compareRuns := func(isCached bool) {
		t.Helper()
		for _, key := range []string{"day", "site % 3", "site % 4"} {
			for _, condition := range []string{"campaign = 1", "campaign = 2", "campaign = 1 AND site < 50000"} {
				query := fmt.Sprintf("SELECT %s AS key, %s FROM t WHERE %s GROUP BY key ORDER BY key SETTINGS max_threads = 2, read_scope = 'replica'", key, measures, condition)
				expected := runQuery(t, node, query+", optimize_use_projections = 0, use_query_condition_cache = 0")
				for range 3 {
					expectResult(t, node, query, expected)
				}
				if readRows := countReadRows(t, node, query); isCached && readRows > 0 {
					t.Errorf("%s has read %d rows, expected none", query, readRows)
				}
			}
		}
	}
	for index, statement := range []string{
		"INSERT INTO t SELECT number % 2, number % 5, number, number % 1000 FROM numbers(140000)", "INSERT INTO t SELECT 1, number % 5, number, 7 FROM numbers(70000)",
		"DELETE FROM t WHERE cost % 3 = 0",
	} {
		runQuery(t, node, statement)
		compareRuns(false)
		runQuery(t, node, "ALTER TABLE t MATERIALIZE PROJECTION sites SETTINGS mutations_sync = 2")
		compareRuns(index == 0) // Later files of states can be too small for the cache, or be replaced.
	}
}
