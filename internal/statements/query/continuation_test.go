package query

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// startIDCluster returns a cluster whose only shard has the IDs below 1,000, in 4 partitions.
func startIDCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, 1)
	c.createTable("CREATE TABLE ids ENGINE = MergeTree PARTITION BY id % 4 ORDER BY (id) AS SELECT number AS id FROM numbers(1000)")
	t.Cleanup(c.checkReleased)
	return c
}

// streamWithCorruptPart returns the IDs that a query emits if its first replica fails after 750 rows.
func (c *testCluster) streamWithCorruptPart(source string) ([]uint64, error) {
	c.nodes["s1r1"].setIntercept(c.removeLastFile)
	var output blockCollector
	// The coordinator computes the padding, which fills its result buffer with each block.
	text := "SELECT id, extra, repeat('x', 10000 + id) FROM (" + source + ") SETTINGS max_threads = 1"
	_, err := c.nodes["s1r1"].runInto(c.t.Context(), text, &output)
	if output.rows == nil {
		c.t.Fatalf("%s: no rows before the failure %v", source, err)
	}
	ids := column.GetValues[uint64](output.rows.Vectors[0])
	if distinctCount := len(slices.Compact(slices.Sorted(slices.Values(ids)))); distinctCount != len(ids) {
		c.t.Errorf("%s: %d rows with %d distinct IDs", source, len(ids), distinctCount)
	}
	return ids, err
}

func TestStreamWithUnrepeatableRowsDoesNotContinue(t *testing.T) {
	c := startIDCluster(t)
	for _, source := range []string{
		"SELECT id, generateUUIDv4() AS extra FROM ids LIMIT 900",
		"SELECT id, HOSTNAME() AS extra FROM ids LIMIT 900",
		"SELECT DISTINCT id, arrayMap(x -> rand64(x), [1]) AS extra FROM ids LIMIT 900",
		"SELECT id, 0 AS extra FROM ids WHERE randCanonical() < 2 LIMIT 900",
		"SELECT id, number AS extra FROM ids JOIN numbers(1) AS n ON randCanonical() < 2 LIMIT 900",
	} {
		_, err := c.streamWithCorruptPart(source)
		checkError(t, err, errcode.NoReplicaHasPart, "differ between replicas")
	}
}

func TestStreamWithLimitContinuesInAnotherOrder(t *testing.T) {
	c := startIDCluster(t)
	var releaseCount atomic.Int64
	c.nodes["s1r2"].setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
		snapshot.Partitions = slices.Clone(snapshot.Partitions)
		slices.Reverse(snapshot.Partitions)
		snapshot.ReleasePartition = func(int) { releaseCount.Add(1) }
		return nil
	})
	if ids, err := c.streamWithCorruptPart("SELECT id, now() AS extra FROM ids LIMIT 900"); len(ids) != 900 || err != nil {
		t.Errorf("%d rows, error %v; expected 900", len(ids), err)
	}
	if releaseCount.Load() > 4 {
		t.Errorf("%d releases of 4 partitions", releaseCount.Load())
	}
}

func TestStreamSendsNoRowOfSnapshotThatLacksDeliveredRows(t *testing.T) {
	c := startIDCluster(t)
	c.nodes["s1r2"].setIntercept(func(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
		snapshot.Partitions = snapshot.Partitions[1:]
		return nil
	})
	for _, limit := range []string{"900", "2000"} {
		ids, err := c.streamWithCorruptPart("SELECT id, 0 AS extra FROM ids LIMIT " + limit)
		checkError(t, err, errcode.NetworkError, "lacks rows")
		if len(ids) > 750 {
			t.Errorf("LIMIT %s: %d rows, expected at most the 750 of the first replica", limit, len(ids))
		}
	}
}

func TestStreamDoesNotContinueOnReplicaThatOmitsCheck(t *testing.T) {
	c := startIDCluster(t)
	c.network.RestartNode(t, "s1r2")
	fragmentMethod.Handle(c.network.Servers["s1r2"], func(ctx context.Context, f *fragment, stream *peer.Stream) error {
		for index := range f.Data {
			f.Data[index].Name = "unused"
		}
		return c.nodes["s1r2"].executor.serveFragment(ctx, f, stream)
	})
	_, err := c.streamWithCorruptPart("SELECT id, 0 AS extra FROM ids LIMIT 900")
	checkError(t, err, errcode.NetworkError, "cannot continue")
}

func stallDisk(_ context.Context, _ part.ReadOptions, snapshot *part.Snapshot) error {
	snapshot.WaitUntilDurable = func(ctx context.Context) error {
		<-ctx.Done()
		return ctx.Err()
	}
	return nil
}

func (c *testCluster) checkIDQueries(expectedStale bool) {
	c.t.Helper()
	for _, text := range []string{"SELECT id FROM ids WHERE id = 999", "SELECT id FROM ids WHERE id = 999 LIMIT 1", "SELECT max(id) FROM ids"} {
		actual, statistics, err := c.nodes["s1r1"].runFormatted(text+" SETTINGS max_execution_time = 30", "TSV")
		if actual != "999\n" || statistics.Stale != expectedStale || err != nil {
			c.t.Fatalf("%s: result %q, stale %v, error %v; expected 999, stale %v", text, actual, statistics.Stale, err, expectedStale)
		}
	}
}

func TestReplicaWithStalledDiskIsReplaced(t *testing.T) {
	c := startIDCluster(t)
	c.nodes["s1r1"].executor.timing.stallDelay = 2 * defaultTiming.heartbeatInterval
	c.nodes["s1r1"].setIntercept(stallDisk)
	c.nodes["s1r2"].setIntercept(stallDisk)
	c.checkIDQueries(false)
}

func TestStalledDiskDoesNotBlockFallback(t *testing.T) {
	c := startIDCluster(t)
	intervals := &c.nodes["s1r1"].executor.timing
	intervals.stallDelay = time.Millisecond
	intervals.fallbackDelay = time.Millisecond
	c.nodes["s1r1"].setIntercept(stallDisk)
	c.nodes["s1r2"].setIntercept(refuseFreshReads)
	c.nodes["s1r3"].setIntercept(refuseFreshReads)
	c.checkIDQueries(true)
}

func TestQueryWithoutProgressOnAnyReplicaFails(t *testing.T) {
	c := startIDCluster(t)
	c.nodes["s1r1"].executor.timing.progressTimeout = 2 * defaultTiming.heartbeatInterval
	c.nodes["s1r1"].setIntercept(stallDisk)
	_, _, err := c.nodes["s1r1"].runFormatted("SELECT id FROM ids SETTINGS read_scope = 'replica', max_execution_time = 30", "TSV")
	checkError(t, err, errcode.AllConnectionTriesFailed, "s1r1: no progress")
}

func TestUnionIsMarkedStaleForLaterBranch(t *testing.T) {
	c := startIDCluster(t)
	c.createTable("CREATE TABLE later ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS SELECT number AS id FROM numbers(5)")
	for _, node := range c.nodes {
		node.setIntercept(func(ctx context.Context, options part.ReadOptions, snapshot *part.Snapshot) error {
			if snapshot.Table.Name == "ids" {
				return nil
			}
			return refuseFreshReads(ctx, options, snapshot)
		})
	}
	for branch, expectedStale := range map[string]bool{"later": true, "later GROUP BY id": true, "later ORDER BY id LIMIT 9": true, "ids LIMIT 5": false} {
		var output blockCollector
		statistics, err := c.nodes["s1r1"].runInto(t.Context(), "SELECT id, repeat('x', 2000) FROM ids UNION ALL SELECT id, '' FROM "+branch, &output)
		require.NoError(t, err)
		if output.rows.RowCount != 1005 || statistics.Stale != expectedStale {
			t.Errorf("FROM %s: %d rows, stale %v; expected 1005, stale %v", branch, output.rows.RowCount, statistics.Stale, expectedStale)
		}
	}
}
