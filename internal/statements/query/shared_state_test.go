package query

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// startPairCluster returns 2 shards that each have half of the IDs below 40,000, in 3 partitions.
func startPairCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, 2)
	c.createTable("CREATE TABLE ids ENGINE = MergeTree PARTITION BY id % 3 ORDER BY (id) AS SELECT number AS id FROM numbers(40000)")
	t.Cleanup(c.checkReleased)
	return c
}

// dropPartitionAfterFirstSnapshot makes each snapshot of a node but the next one lack a partition.
func (c *testCluster) dropPartitionAfterFirstSnapshot() {
	for _, node := range c.nodes {
		var isDropped atomic.Bool
		node.setIntercept(func(ctx context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
			if !isDropped.Swap(true) {
				return nil
			}
			return dropFirstPartition(ctx, options, snapshot)
		})
	}
}

func dropFirstPartition(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
	snapshot.Partitions, snapshot.RowDigest = snapshot.Partitions[1:], 1
	return nil
}

// hookedTables calls onResolve before it resolves a table. The name alias stands for ids, like a Distributed table.
type hookedTables struct {
	Tables
	onResolve func(name string)
}

func (h hookedTables) Resolve(ctx context.Context, database, name string) (*schema.Table, error) {
	if h.onResolve(name); name == "alias" {
		name = "ids"
	}
	return h.Tables.Resolve(ctx, database, name)
}

const (
	twoSumsQuery  = "SELECT (SELECT sum(id) FROM ids), (SELECT sum(id) FROM alias)"
	twoSumsResult = "799980000\t799980000\n"
)

// injectBetweenReads makes s1r1 call fault between the two reads of twoSumsQuery.
func (c *testCluster) injectBetweenReads(fault func()) {
	c.nodes["s1r1"].executor.config.Tables = hookedTables{c.nodes["s1r1"], func(name string) {
		if name == "alias" {
			fault()
		}
	}}
}

func (c *testCluster) checkQueryResult(text, expected string, expectedStale bool) {
	c.t.Helper()
	if actual, statistics, err := c.nodes["s1r1"].runFormatted(text, "TSV"); actual != expected || statistics.Stale != expectedStale || err != nil {
		c.t.Errorf("%s: result %q, stale %v, error %v; expected %q, stale %v", text, actual, statistics.Stale, err, expected, expectedStale)
	}
}

// waitUntilSnapshotsAreReleased, unlike checkReleased, can be called while a statement has reserved memory.
func (c *testCluster) waitUntilSnapshotsAreReleased() {
	deadline := time.Now().Add(20 * time.Second)
	for name, node := range c.nodes {
		for ; node.addOpenCount(0) != 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				c.t.Fatalf("node %s has %d open snapshots, expected none", name, node.addOpenCount(0))
			}
		}
	}
}

func TestReferencesSeeOneState(t *testing.T) {
	c := startPairCluster(t)
	for _, node := range c.nodes {
		node.executor.scheduler = scheduler.New(1)
	}
	for text, expected := range map[string]string{
		"SELECT count() FROM ids UNION ALL SELECT count() FROM ids":                        "40000\n40000\n",
		"SELECT count() FROM (SELECT id FROM ids UNION ALL SELECT id FROM ids)":            "80000\n",
		"WITH c AS (SELECT id FROM ids) SELECT count() FROM c AS a JOIN c AS b USING (id)": "40000\n",
		"SELECT count() FROM ids WHERE id IN (SELECT id FROM ids)":                         "40000\n",
		"SELECT sum(id), (SELECT sum(id) FROM ids) FROM ids":                               twoSumsResult,
		// The LIMIT of the subquery cancels its read.
		"SELECT count() FROM ids WHERE exists(SELECT id FROM ids WHERE id % 2 = 1) AND id % 2 = 1": "20000\n",
	} {
		c.dropPartitionAfterFirstSnapshot()
		c.checkQueryResult(text, expected, false)
		c.checkReleased()
	}
}

func TestReferencesSeeOneTableDuringExchange(t *testing.T) {
	c := startPairCluster(t)
	c.createTable("CREATE TABLE other ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(5)")
	tables := []*schema.Table{c.tables["other"], c.tables["ids"]}
	c.nodes["s1r1"].executor.config.Tables = hookedTables{c.nodes["s1r1"], func(name string) { c.tables[name], tables = tables[0], tables[1:] }}
	c.checkQueryResult("SELECT count() FROM exchanged UNION ALL SELECT count() FROM exchanged", "5\n5\n", false)
}

func TestFirstReferenceFailsOverToAnyState(t *testing.T) {
	c := startPairCluster(t)
	c.network.Servers["s2r1"].Close()
	for _, name := range []string{"s1r1", "s2r2"} {
		c.nodes[name].setIntercept(func(ctx context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
			snapshot.RowDigest = 1
			return c.removeLastFile(ctx, options, snapshot)
		})
	}
	c.checkQueryResult("SELECT sum(id), (SELECT sum(id) FROM ids) FROM ids", twoSumsResult, false)
	c.checkQueryResult("SELECT sum(id) FROM (SELECT id FROM ids UNION ALL SELECT id FROM ids) SETTINGS max_threads = 1", "1599960000\n", false)
}

func TestLaterReferenceFailsOverToEqualState(t *testing.T) {
	c := startPairCluster(t)
	c.injectBetweenReads(c.network.Servers["s2r1"].Close)
	c.nodes["s2r2"].setIntercept(dropFirstPartition)
	c.nodes["s2r3"].setIntercept(refuseFreshReads)
	c.checkQueryResult(twoSumsQuery+" SETTINGS select_sequential_consistency = 1", twoSumsResult, false)
}

func TestLaterReferenceReplacesStalledReplica(t *testing.T) {
	c := startPairCluster(t)
	c.nodes["s1r1"].executor.timing.stallDelay = 2 * defaultTiming.heartbeatInterval
	var isStalled atomic.Bool
	c.injectBetweenReads(func() { isStalled.Store(true) })
	c.nodes["s2r1"].setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
		snapshot.WaitUntilDurable = func(ctx context.Context) error {
			if isStalled.Load() {
				<-ctx.Done()
			}
			return ctx.Err()
		}
		return nil
	})
	c.checkQueryResult(twoSumsQuery, twoSumsResult, false)
}

func TestLaterReferenceFailsWithoutEqualState(t *testing.T) {
	c := startPairCluster(t)
	c.injectBetweenReads(c.network.Servers["s2r1"].Close)
	c.nodes["s2r2"].setIntercept(dropFirstPartition)
	c.nodes["s2r3"].setIntercept(dropFirstPartition)
	_, _, err := c.nodes["s1r1"].runFormatted(twoSumsQuery+" SETTINGS skip_unavailable_shards = 1", "TSV")
	if checkError(t, err, errcode.AllReplicasAreStale, "an earlier reference"); !errcode.Get(err).IsRetryable() {
		t.Errorf("error %v is not retryable", err)
	}
}

func TestLaterReferenceOmitsSkippedShard(t *testing.T) {
	c := startPairCluster(t)
	var isAvailable atomic.Bool
	c.injectBetweenReads(func() { isAvailable.Store(true) })
	for _, name := range []string{"s2r1", "s2r2", "s2r3"} {
		c.nodes[name].setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error {
			if isAvailable.Load() {
				return nil
			}
			return errcode.New(errcode.TableIsReadOnly, "the replica is recovering its journal")
		})
	}
	c.checkQueryResult(twoSumsQuery+" SETTINGS skip_unavailable_shards = 1", "399980000\t399980000\n", true)
}

func TestLeaseEndsWithCancelledQuery(t *testing.T) {
	c := startPairCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.injectBetweenReads(func() {
		for _, name := range []string{"s1r1", "s2r1"} {
			if openCount := c.nodes[name].addOpenCount(0); openCount != 1 {
				t.Errorf("node %s has %d open snapshots, expected 1", name, openCount)
			}
		}
		cancel()
		c.waitUntilSnapshotsAreReleased()
	})
	_, err := c.nodes["s1r1"].runInto(ctx, twoSumsQuery, &blockCollector{})
	checkError(t, err, errcode.QueryWasCancelled, "")
}

func TestLeaseEndsWithItsConnection(t *testing.T) {
	c := startPairCluster(t)
	stream, err := leaseMethod.Open(t.Context(), c.network.Clients["s1r1"], "s2r1", &leaseRequest{ID: "test"})
	require.NoError(t, err)
	require.NoError(t, stream.Receive(&struct{}{}))
	snapshot, err := c.nodes["s2r1"].openSnapshot(t.Context(), c.tables["ids"].UUID, part.ReadOptions{})
	require.NoError(t, err)
	c.nodes["s2r1"].executor.leases.acquireSnapshot("test", snapshot).Release()
	if openCount := c.nodes["s2r1"].addOpenCount(0); openCount != 1 {
		t.Errorf("%d open snapshots, expected 1", openCount)
	}
	require.NoError(t, stream.Close())
	c.checkReleased()
}

func TestLeaseExpiresWithoutRenewal(t *testing.T) {
	c := startPairCluster(t)
	c.nodes["s1r1"].executor.timing.leaseTimeout = time.Hour
	c.nodes["s1r1"].setIntercept(c.removeLastFile) // Both leases are then on other nodes.
	for _, name := range []string{"s1r2", "s2r1"} {
		c.nodes[name].executor.timing.leaseTimeout = time.Millisecond
	}
	c.injectBetweenReads(func() {
		c.waitUntilSnapshotsAreReleased()
		c.nodes["s2r1"].setIntercept(dropFirstPartition)
	})
	c.checkQueryResult(twoSumsQuery, twoSumsResult, false)
}

const (
	shardCountQuery   = "(SELECT count() FROM cluster('default', default, ids))"
	replicaCountQuery = "(SELECT count() FROM clusterAllReplicas('default', default, ids))"
)

func TestNodeAndShardReferencesSeeOneState(t *testing.T) {
	c := startPairCluster(t)
	delays := &c.nodes["s1r1"].executor.timing // A hedged attempt would consume the first snapshot of another node.
	delays.unresponsiveDelay, delays.stallDelay = time.Hour, time.Hour
	for text, expected := range map[string]string{
		"SELECT " + shardCountQuery + ", " + replicaCountQuery:                                      "40000\t120000\n",
		"SELECT " + replicaCountQuery + ", " + shardCountQuery:                                      "120000\t40000\n",
		replicaCountQuery + " UNION ALL " + shardCountQuery + " UNION ALL " + replicaCountQuery:     "120000\n40000\n120000\n",
		"SELECT (SELECT count() FROM ids), " + shardCountQuery + " SETTINGS read_scope = 'replica'": "20000\t40000\n",
		"SELECT count(), " + shardCountQuery + " FROM ids SETTINGS read_scope = 'replica'":          "20000\t40000\n",
	} {
		c.dropPartitionAfterFirstSnapshot()
		c.checkQueryResult(text, expected, false)
		c.checkReleased()
	}
}

func TestNodeAndShardReferencesFailWithoutEqualState(t *testing.T) {
	c := startPairCluster(t)
	c.nodes["s2r3"].setIntercept(dropFirstPartition)
	for _, columns := range []string{shardCountQuery + ", " + replicaCountQuery, replicaCountQuery + ", " + shardCountQuery} {
		_, _, err := c.nodes["s1r1"].runFormatted("SELECT "+columns, "TSV")
		checkError(t, err, errcode.AllReplicasAreStale, "an earlier reference")
	}
	// Without a read by shard, each node shows its own state.
	const differingCounts = "SELECT uniqExact(rows) FROM (SELECT count() AS rows FROM clusterAllReplicas('default', default, ids) GROUP BY hostName())"
	c.checkQueryResult(differingCounts+" UNION ALL "+differingCounts, "2\n2\n", false)
}

func TestNodeReferenceBesideShardReferenceSkipsUnavailableNode(t *testing.T) {
	c := startPairCluster(t)
	c.network.Servers["s2r1"].Close()
	const setting = " SETTINGS skip_unavailable_shards = 1"
	c.checkQueryResult("SELECT "+shardCountQuery+", "+replicaCountQuery+setting, "40000\t100000\n", true)
	c.checkQueryResult("SELECT "+replicaCountQuery+", "+shardCountQuery+setting, "100000\t40000\n", true)
}
