package query

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

const itemCount = 400_000

// Each value occurs twice, so a failover has to tell equal rows apart by their count.
const itemsTable = `CREATE TABLE items ENGINE = MergeTree PARTITION BY value % 8 ORDER BY (value) AS
	SELECT intDiv(number, 4) * 2 + number % 2 AS value, concat('padding that makes the result large ', toString(value)) AS text FROM numbers(400000)`

// itemQueries covers each way in which a shard returns its result.
var itemQueries = map[string]string{
	"SELECT count(), uniqExact(value), sum(value) FROM items":                     "400000\t200000\t39999800000\n",
	"SELECT value FROM items ORDER BY text DESC LIMIT 3":                          "99999\n99999\n99998\n",
	"SELECT count(), sum(value) FROM (SELECT * FROM items LIMIT 1000000)":         "400000\t39999800000\n",
	"SELECT count() FROM (SELECT DISTINCT value FROM items)":                      "200000\n",
	"SELECT count(), max(n) FROM (SELECT count() AS n FROM items GROUP BY value)": "200000\t2\n",
}

func startItemCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, 2)
	c.createTable(itemsTable)
	t.Cleanup(c.checkReleased)
	return c
}

func (c *testCluster) checkItemQueries(expectedStale bool) {
	c.t.Helper()
	for text, expected := range itemQueries {
		actual, statistics, err := c.nodes["s1r1"].runFormatted(text, "TSV")
		if err != nil || actual != expected || statistics.Stale != expectedStale {
			c.t.Errorf("%s: result %q, stale %v, error %v; expected %q, stale %v", text, actual, statistics.Stale, err, expected, expectedStale)
		}
	}
}

func checkError(t *testing.T, err error, expectedCode errcode.Code, expectedText string) {
	t.Helper()
	if !errcode.Is(err, expectedCode) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error %v with code %s, expected code %s and the text %q", err, errcode.Get(err), expectedCode, expectedText)
	}
}

// refuseFreshReads imitates a replica without a leader and without a valid registry.
func refuseFreshReads(_ context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
	if snapshot.Stale = true; !options.AllowStale && !options.AllowStaleWithoutRegistry {
		return errcode.New(errcode.AllReplicasAreStale, "the leader is unreachable")
	}
	return nil
}

// removeLastFile makes the last part that a scan reads a missing file.
func (c *testCluster) removeLastFile(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
	last := snapshot.Partitions[len(snapshot.Partitions)-1]
	files := append(slices.Clone(last.Files[1:]), c.store.Cache.NewFile("missing.part", last.Files[0].RowCount()))
	snapshot.Partitions = append(slices.Clone(snapshot.Partitions[:len(snapshot.Partitions)-1]), part.NewPartition(last.ID, files))
	return nil
}

func TestHealthyClusterReadsOneReplicaOfEachShard(t *testing.T) {
	c := startItemCluster(t)
	c.expectReaders("s1r1", "s2r1")
	c.checkItemQueries(false)
}

func TestStoppedNodesAreReplaced(t *testing.T) {
	c := startItemCluster(t)
	c.network.Servers["s2r1"].Close()
	c.network.Servers["s2r2"].Close()
	c.checkItemQueries(false)
	c.network.Servers["s2r3"].Close()
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM items", "TSV")
	checkError(t, err, errcode.AllConnectionTriesFailed, "shard 2 of table")
}

func TestUnresponsiveAndStalledNodesAreReplaced(t *testing.T) {
	c := startItemCluster(t)
	c.nodes["s1r1"].executor.timing.unresponsiveDelay = defaultTiming.unresponsiveDelay
	c.network.RestartNode(t, "s2r1")
	fragmentMethod.Handle(c.network.Servers["s2r1"], func(ctx context.Context, _ *fragment, _ *peer.Stream) error {
		<-ctx.Done()
		return ctx.Err()
	})
	for _, name := range []string{"s1r1", "s2r2"} {
		c.nodes[name].setIntercept(func(ctx context.Context, _ part.ReadOptions, _ *part.Snapshot) error {
			<-ctx.Done()
			return ctx.Err()
		})
	}
	c.checkItemQueries(false)
}

func TestReplicaWithoutProgressIsReplaced(t *testing.T) {
	c := startItemCluster(t)
	c.nodes["s1r1"].executor.timing.stallDelay = defaultTiming.unresponsiveDelay
	c.network.RestartNode(t, "s2r1")
	fragmentMethod.Handle(c.network.Servers["s2r1"], func(ctx context.Context, _ *fragment, stream *peer.Stream) error {
		err := errors.Join(stream.Send(report{Status: fragmentStatus{IsStarted: true}}), stream.Flush())
		<-ctx.Done()
		return err
	})
	c.checkItemQueries(false)
}

func TestCorruptPartIsReportedAndReadElsewhere(t *testing.T) {
	c := startItemCluster(t)
	damaged := []string{"s1r1", "s1r2", "s2r1"}
	for _, name := range damaged {
		c.nodes[name].setIntercept(c.removeLastFile)
	}
	c.checkItemQueries(false)
	c.checkReleased()
	for _, name := range damaged {
		if paths := c.nodes[name].corruptPaths; !slices.Contains(paths, "missing.part") {
			t.Errorf("node %s reported %q as corrupt, expected missing.part", name, paths)
		}
	}
	c.nodes["s1r3"].setIntercept(c.removeLastFile)
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(value) FROM items", "TSV")
	checkError(t, err, errcode.NoReplicaHasPart, "shard 1 of table")
}

func TestStaleDataIsTheLastChoice(t *testing.T) {
	c := startItemCluster(t)
	c.nodes["s2r1"].setIntercept(refuseFreshReads)
	c.nodes["s2r2"].setIntercept(refuseFreshReads)
	c.checkItemQueries(false)
	c.nodes["s2r3"].setIntercept(refuseFreshReads)
	c.checkItemQueries(true)
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM items SETTINGS select_sequential_consistency = 1", "TSV")
	checkError(t, err, errcode.AllReplicasAreStale, "shard 2 of table")

	request, err := newRequest("SELECT * FROM items")
	require.NoError(t, err)
	var output blockCollector
	request.OnStart = func(isStale bool) {
		if !isStale || output.fields != nil {
			t.Errorf("OnStart(%v) after header %v, expected true before the header of a streamed result", isStale, output.fields)
		}
	}
	_, err = c.nodes["s1r1"].executor.Run(t.Context(), request, &output)
	require.NoError(t, err)
}

func TestOmittedShardIsMarked(t *testing.T) {
	c := startItemCluster(t)
	const skipping = " SETTINGS skip_unavailable_shards = 1"
	checkCounts := func(expected string, expectedStale bool) {
		for _, text := range []string{"SELECT count() FROM items", "SELECT count() FROM (SELECT * FROM items LIMIT 1000000)"} {
			actual, statistics, err := c.nodes["s1r1"].runFormatted(text+skipping, "TSV")
			if err != nil || actual != expected || statistics.Stale != expectedStale {
				t.Errorf("%s: result %q, stale %v, error %v; expected %q, stale %v", text, actual, statistics.Stale, err, expected, expectedStale)
			}
		}
	}
	checkCounts("400000\n", false)
	for _, name := range []string{"s2r1", "s2r2", "s2r3"} {
		c.network.Servers[name].Close()
	}
	checkCounts("200000\n", true)
	for _, strict := range []string{"select_sequential_consistency = 1", "fallback_to_stale_replicas_for_distributed_queries = 0"} {
		_, _, err := c.nodes["s1r1"].runFormatted("SELECT count() FROM items"+skipping+", "+strict, "TSV")
		checkError(t, err, errcode.AllConnectionTriesFailed, "shard 2 of table")
	}
	for _, name := range []string{"s1r1", "s1r2", "s1r3"} {
		c.nodes[name].setIntercept(c.removeLastFile)
	}
	if actual, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(value) FROM items"+skipping, "TSV"); err == nil {
		t.Errorf("result %q without any shard, expected an error", actual)
	}
}

// streamAndStopReplica reads all items of shard 2, which are the odd values, and stops the replica after the first block.
func (c *testCluster) streamAndStopReplica() (*blockCollector, error) {
	stopReplica := sync.OnceFunc(c.network.Servers["s2r1"].Close)
	output := &blockCollector{onBlock: func() error {
		stopReplica()
		return nil
	}}
	// The long strings exceed the socket buffers, so the replica cannot have finished.
	_, err := c.nodes["s1r1"].runInto(c.t.Context(), "SELECT value, repeat(text, 8) FROM items WHERE value % 2 = 1", output)
	return output, err
}

func TestStreamContinuesOnAnotherReplica(t *testing.T) {
	c := startItemCluster(t)
	output, err := c.streamAndStopReplica()
	require.NoError(t, err)
	values := column.GetValues[uint64](output.rows.Vectors[0])
	slices.Sort(values)
	for row, value := range values {
		if expected := uint64(row/2*2 + 1); value != expected || len(values) != itemCount/2 {
			t.Fatalf("row %d of %d is %d, expected %d of %d rows", row, len(values), value, expected, itemCount/2)
		}
	}
}

func TestStreamFailsIfNextReplicaLacksDeliveredRows(t *testing.T) {
	c := startItemCluster(t)
	c.nodes["s2r2"].setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
		snapshot.Partitions = nil
		return nil
	})
	_, err := c.streamAndStopReplica()
	checkError(t, err, errcode.NetworkError, "lacks rows")
}

func TestScopes(t *testing.T) {
	c := startItemCluster(t)
	c.network.Servers["s2r3"].Close()
	for text, expected := range map[string]string{
		"SELECT count() FROM items SETTINGS read_scope = 'replica'":                                                                           "200000\n",
		"SELECT hint FROM system.node WHERE name = 's1r2'":                                                                                    "s1r2\n",
		"SELECT count() FROM cluster('default', system.node)":                                                                                 "2\n",
		"SELECT count(), countIf(name = hostName()) FROM clusterAllReplicas('default', system.node) SETTINGS skip_unavailable_shards = 1":     "5\t5\n",
		"SELECT DISTINCT count() FROM clusterAllReplicas('default', default, items) GROUP BY hostName() SETTINGS skip_unavailable_shards = 1": "200000\n",
	} {
		if actual, _, err := c.nodes["s1r2"].runFormatted(text, "TSV"); actual != expected || err != nil {
			t.Errorf("%s: result %q, error %v; expected %q", text, actual, err, expected)
		}
	}
	_, _, err := c.nodes["s1r2"].runFormatted("SELECT * FROM clusterAllReplicas('default', system.node)", "TSV")
	checkError(t, err, errcode.AllConnectionTriesFailed, "node s2r3")
}

func TestClientDepartureStopsQuery(t *testing.T) {
	c := startItemCluster(t)
	errUnavailable := errors.New("the client is gone")
	_, err := c.nodes["s1r1"].runInto(t.Context(), "SELECT * FROM items", &blockCollector{onBlock: func() error { return errUnavailable }})
	if !errors.Is(err, errUnavailable) {
		t.Errorf("error %v, expected %v", err, errUnavailable)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.nodes["s2r1"].setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error {
		cancel()
		return nil
	})
	_, err = c.nodes["s1r1"].runInto(ctx, "SELECT sum(value + number) FROM items, numbers(1000000)", &blockCollector{})
	checkError(t, err, errcode.QueryWasCancelled, "")
}

func TestPanicFailsOnlyItsQuery(t *testing.T) {
	c := startItemCluster(t)
	for _, name := range []string{"s1r1", "s2r1"} {
		c.nodes[name].setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
			snapshot.Partitions = []*part.Partition{part.NewPartition("all", []*part.File{nil})}
			return nil
		})
		_, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(value) FROM items", "TSV")
		checkError(t, err, errcode.LogicalError, "internal error")
		c.nodes[name].setIntercept(nil)
	}
	c.checkItemQueries(false)
}

func TestStaleReplicaWithoutAddedColumnIsReplaced(t *testing.T) {
	c := startItemCluster(t)
	removeColumns := func(ctx context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
		older := *snapshot.Table
		older.Columns, snapshot.Table = nil, &older
		return refuseFreshReads(ctx, options, snapshot)
	}
	c.nodes["s1r1"].setIntercept(removeColumns)
	c.nodes["s1r2"].setIntercept(removeColumns)
	c.nodes["s1r3"].setIntercept(refuseFreshReads)
	c.checkItemQueries(true)
	c.nodes["s1r3"].setIntercept(removeColumns)
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT sum(value) FROM items", "TSV")
	checkError(t, err, errcode.AllReplicasAreStale, "lacks column value")
}

func TestShardRefusesQueryPlannedBeforeFence(t *testing.T) {
	c := startItemCluster(t)
	for _, node := range c.nodes {
		node.setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
			newer := *snapshot.Table
			newer.Version++
			newer.FenceVersion = newer.Version
			newer.Columns = append(slices.Clip(newer.Columns), schema.Column{ID: newer.NextColumnID, Name: "added", Type: column.UInt8})
			snapshot.Table = &newer
			return nil
		})
	}
	for _, text := range []string{"SELECT count() FROM items", "SELECT * FROM items"} {
		_, _, err := c.nodes["s1r1"].runFormatted(text, "TSV")
		checkError(t, err, errcode.MetadataMismatch, "its columns, names or shards changed")
	}
}

func TestNoRowLeavesSnapshotThatIsNotDurable(t *testing.T) {
	c := startItemCluster(t)
	for _, node := range c.nodes {
		node.setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
			snapshot.WaitUntilDurable = func(context.Context) error { return errcode.New(errcode.TableIsReadOnly, "the fsync failed") }
			return nil
		})
	}
	for _, text := range []string{"SELECT count() FROM items", "SELECT * FROM items", "SELECT * FROM items LIMIT 1"} {
		output := &blockCollector{onBlock: func() error { t.Errorf("%s returned rows", text); return nil }}
		_, err := c.nodes["s1r1"].runInto(t.Context(), text, output)
		if err == nil || !strings.Contains(err.Error(), "the fsync failed") {
			t.Errorf("%s: error %v, expected that of the fsync", text, err)
		}
	}
}
