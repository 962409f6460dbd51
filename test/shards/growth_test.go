package shards

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// load inserts with tokens, repeats earlier ones, and checks each query's result against the acknowledgements.
type load struct {
	*fixture
	nodes                           []*clustertest.Node
	startedCount, acknowledgedCount atomic.Int64
	queryCount                      atomic.Int64
}

func (l *load) runWriter(ctx context.Context) error {
	for ctx.Err() == nil {
		id := int(l.startedCount.Add(1) - 1)
		if _, err := l.nodes[id%len(l.nodes)].ExecuteWithRetries(l.t, buildInsert("events", id)); err != nil {
			return err
		}
		l.acknowledgedCount.Add(1)
		// It can overtake the first attempt, or fall on the other side of the statement.
		if _, err := l.nodes[id/2%len(l.nodes)].ExecuteWithRetries(l.t, buildInsert("events", max(0, id-id%7))); err != nil {
			return err
		}
	}
	return nil
}

func (l *load) runReader(ctx context.Context) error {
	for ctx.Err() == nil {
		minimumCount, node := l.acknowledgedCount.Load(), l.nodes[l.queryCount.Add(1)%int64(len(l.nodes))]
		result, err := node.ExecuteWithRetries(l.t, client.Request{Query: "SELECT count(), uniqExact(id) FROM events SETTINGS select_sequential_consistency = 1"})
		var rowCount, insertCount int64
		if err == nil {
			_, err = fmt.Sscan(result.Text(), &rowCount, &insertCount)
		}
		if err != nil {
			return err
		}
		if rowCount != 2*insertCount || insertCount < minimumCount {
			return fmt.Errorf("%s counted %d rows of %d inserts, expected 2 rows of each of at least %d", node.Name, rowCount, insertCount, minimumCount)
		}
	}
	return nil
}

// waitForProgress returns after 150 more inserts and 10 more queries, or when the load has failed.
func (l *load) waitForProgress(ctx context.Context) {
	l.t.Helper()
	insertCount, queryCount := l.acknowledgedCount.Load()+150, l.queryCount.Load()+10
	clustertest.WaitUntil(l.t, "the load makes progress", func() error {
		if ctx.Err() == nil && (l.acknowledgedCount.Load() < insertCount || l.queryCount.Load() < queryCount) {
			return fmt.Errorf("%d inserts and %d queries", l.acknowledgedCount.Load(), l.queryCount.Load())
		}
		return nil
	})
}

// ClickHouse counts the rows of a part twice while it moves to an added shard, and a retry from before then doubles them.
func TestTableGrowsFromFourToSixShardsUnderLoad(t *testing.T) {
	f := startFixture(t, localcluster.Options{Shards: 4})
	f.query("DROP TABLE events")
	f.query(createEvents) // With the default settings.
	l := &load{fixture: f, nodes: f.Nodes}
	ctx, stop := context.WithCancel(t.Context())
	group, ctx := errgroup.WithContext(ctx)
	defer func() { stop(); _ = group.Wait() }()
	for range 4 {
		group.Go(func() error { return l.runWriter(ctx) })
	}
	for range 2 {
		group.Go(func() error { return l.runReader(ctx) })
	}
	l.waitForProgress(ctx)
	f.GrowTo(t, 6)
	f.query("ALTER TABLE events ADD SHARDS")
	l.waitForProgress(ctx)
	stop()
	require.NoError(t, group.Wait())

	insertCount := int(l.startedCount.Load())
	f.requireInserts("events", insertCount)
	var repeats errgroup.Group
	repeats.SetLimit(8)
	for id := range insertCount {
		repeats.Go(func() error {
			_, err := f.Nodes[id%len(f.Nodes)].ExecuteWithRetries(t, buildInsert("events", id))
			return err
		})
	}
	require.NoError(t, repeats.Wait())
	f.requireInserts("events", insertCount)
	for shard := 5; shard <= 6; shard++ {
		if f.countShardRows(shard) == "0" {
			t.Errorf("shard %d has no rows", shard)
		}
	}
	f.query(strings.Replace(createEvents, "events", "later", 1))
	f.requireResult("SELECT name, shard_count FROM system.tables WHERE database = 'default' ORDER BY name", "events\t6\nlater\t6")
	f.waitUntilHealthy()
}

func TestMovedTokenKeepsItsVerdicts(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.query("CREATE TABLE by_content (id UInt64, half UInt8) ENGINE = ReplicatedMergeTree ORDER BY id")
	insertContents := func() {
		for id := range 20 {
			request := buildInsert("by_content", id)
			request.Token = ""
			f.node.MustExecuteWithRetries(t, request)
		}
		f.requireInserts("by_content", 20)
	}
	insertContents()
	f.repeatAndExtend(20)
	f.GrowTo(t, 3)
	f.query("ALTER TABLE events ADD SHARDS TO 2")
	f.repeatAndExtend(40)
	f.query("ALTER TABLE events ADD SHARDS")
	f.query("ALTER TABLE events ADD SHARDS")
	f.query("ALTER TABLE by_content ADD SHARDS")
	insertContents()
	f.repeatAndExtend(60)

	moved := buildInsert("events", findMovedIDs(1, 1, 1, 3)[0])
	f.requireError(client.Request{Query: moved.Query, Token: moved.Token, Data: []byte("999\t0\n")}, "was already used for an insert with other values")
	f.query("ALTER TABLE events DETACH PARTITION 0")
	f.requireError(moved, "detached")
	f.query("ALTER TABLE events ATTACH PARTITION 0")
	f.query("ALTER TABLE events DROP PARTITION 0")
	rowCount := f.countShardRows(1)
	f.repeatAndExtend(60)
	if half, _ := strconv.Atoi(rowCount); f.countShardRows(1) != strconv.Itoa(2*half) {
		t.Errorf("shard 1 has %s rows, expected its %d inserts to be completed there", f.countShardRows(1), half)
	}
	f.query("TRUNCATE TABLE events")
	f.repeatAndExtend(60)
	f.repeatAndExtend(60)

	for statement, expectedText := range map[string]string{
		"ADD SHARDS TO 4": "the cluster has 3", "ADD SHARDS TO 2": "cannot shrink", "ADD SHARDS TO 0": "a positive shard count",
		"ADD COLUMN x UInt8, ADD SHARDS": "the only command",
	} {
		f.requireError(client.Request{Query: "ALTER TABLE events " + statement}, expectedText)
	}
}

func TestDependentTablesFollowGrowth(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for _, statement := range []string{
		"ALTER TABLE events ADD PROJECTION halves (SELECT half, count() GROUP BY half)",
		"CREATE TABLE totals (half UInt8, total UInt64) ENGINE = SummingMergeTree ORDER BY half",
		"CREATE MATERIALIZED VIEW totals_view TO totals AS SELECT half, count() AS total FROM events GROUP BY half",
		"CREATE TABLE input AS events ENGINE = Null",
		"CREATE MATERIALIZED VIEW input_view TO events AS SELECT * FROM input",
		"CREATE TABLE events_all AS events ENGINE = Distributed(main, default, events)",
	} {
		f.query(statement)
	}
	f.insertRange("input", 0, 20)
	f.query("ALTER TABLE totals FREEZE WITH NAME 'archived'")
	f.insertRange("events_all", 20, 40)
	f.GrowTo(t, 3)
	f.requireError(client.Request{Query: "ALTER TABLE input ADD SHARDS"}, "use the target of its materialized view")
	f.query("ALTER TABLE totals_view ADD SHARDS TO 2")
	f.query("ALTER TABLE events_all ADD SHARDS")
	f.requireResult("SELECT shard_count FROM system.tables WHERE name IN ('events', 'totals')", "3\n3")
	f.insertRange("input", 0, 20)
	f.insertRange("events_all", 20, 60)
	f.insertRange("input", 60, 80)
	const expected = "0\t80\n1\t80"
	for _, f.node = range []*clustertest.Node{f.Nodes[8], f.Nodes[0]} {
		f.requireInserts("events_all", 80)
		f.requireResult("SELECT half, count() FROM events_all GROUP BY half ORDER BY half SETTINGS force_optimize_projection = 1", expected)
		f.requireResult("SELECT half, total FROM totals FINAL ORDER BY half", expected)
	}
	f.query("TRUNCATE TABLE events ON CLUSTER main")
	f.requireResult("SELECT half, total FROM totals ORDER BY half", expected)
	f.requireResult("SELECT count() FROM events_all", "0")
}

func TestStreamsAndRandomIDsUseAddedShards(t *testing.T) {
	f := startFixture(t, localcluster.Options{Shards: 2})
	sendBatches := func(offset int) {
		for index := range 6 {
			request := buildInsert("events", 6*offset+index)
			request.Token, request.Settings = "", map[string]string{
				"insert_stream": fmt.Sprint("clicks-", index), "insert_stream_from": strconv.Itoa(offset), "insert_stream_to": strconv.Itoa(offset + 1),
			}
			f.node.MustExecuteWithRetries(t, request)
		}
	}
	sendBatches(0)
	f.GrowTo(t, 3)
	f.query("ALTER TABLE events ADD SHARDS")
	f.node.WaitForResult(t, "SELECT shard, count() FROM system.streams GROUP BY shard ORDER BY shard", "1\t2\n2\t2\n3\t2")
	sendBatches(0)
	sendBatches(1)
	f.requireInserts("events", 12)
	if actual := f.countShardRows(3); actual != "4" {
		t.Fatalf("shard 3 has %s rows, expected those of 2 batches", actual)
	}
	clustertest.WaitUntil(t, "an insert without a token is saved in shard 3", func() error {
		f.Nodes[6].MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO events VALUES (0, 0)"})
		if rowCount := f.countShardRows(3); rowCount == "4" {
			return fmt.Errorf("it has %s rows", rowCount)
		}
		return nil
	})
}

func TestBackupLoadsIntoGrownTable(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.repeatAndExtend(20)
	f.query("ALTER TABLE events ON CLUSTER main FREEZE WITH NAME 'before'")
	f.GrowTo(t, 2)
	f.query("ALTER TABLE events ADD SHARDS")
	f.query("TRUNCATE TABLE events")
	f.query("ALTER TABLE events ON CLUSTER main ATTACH BACKUP 'before'")
	f.repeatAndExtend(40)

	f.query("ALTER TABLE events ON CLUSTER main FREEZE WITH NAME 'after'")
	f.query("TRUNCATE TABLE events")
	f.repeatAndExtend(10)
	f.requireError(client.Request{Query: "ALTER TABLE events ON CLUSTER main ATTACH BACKUP 'after' SETTINGS allow_non_empty_tables = 1"}, "the table has that retry")
	f.requireInserts("events", 40)
	for _, node := range f.ListReplicas(2) {
		node.MustExecuteWithRetries(t, client.Request{Query: "ALTER TABLE events UNFREEZE WITH NAME 'after'"})
	}
	f.requireError(client.Request{Query: "ALTER TABLE events ON CLUSTER main ATTACH BACKUP 'after'"}, "of this table in shard 2")
}

// No table has told the new nodes how many shards the others know.
func TestShardJoinsClusterWithoutTables(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodeCores: 2})
	cluster.GrowTo(t, 2)
	cluster.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: createEvents})
	cluster.Nodes[1].WaitForResult(t, "SELECT shard_count FROM system.tables WHERE name = 'events'", "2")
}
