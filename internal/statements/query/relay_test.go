package query

import (
	"context"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// startRelayCluster returns 8 shards, which form the groups 1 to 3, 4 to 6, and 7 and 8. The relays of s1r1 are s1r1, s4r1 and s7r1.
func startRelayCluster(t *testing.T) *testCluster {
	t.Parallel()
	c := startCluster(t, 8)
	c.createTable(itemsTable)
	for _, node := range c.nodes {
		node.executor.maximumDirectShards = 2
	}
	t.Cleanup(c.checkReleased)
	return c
}

func TestRelaysReplaceFailedNodes(t *testing.T) {
	skipIfShort(t)
	c := startRelayCluster(t)
	c.checkItemQueries(false)
	c.nodes["s2r1"].setIntercept(c.removeLastFile)
	for _, name := range []string{"s4r1", "s5r2", "s8r1"} {
		c.network.Servers[name].Close()
	}
	c.checkItemQueries(false)
	for _, name := range []string{"s6r1", "s6r2", "s6r3"} {
		c.nodes[name].setIntercept(refuseFreshReads)
	}
	c.checkItemQueries(true)
}

func TestRelaysKeepErrorsAndLimits(t *testing.T) {
	c := startRelayCluster(t)
	node := c.nodes["s1r1"]
	_, statistics, err := node.runFormatted("SELECT value FROM items ORDER BY cityHash64(text) LIMIT 1", "TSV")
	require.NoError(t, err)
	if statistics.ReadRows != itemCount || *statistics.RowsBeforeLimit != itemCount {
		t.Errorf("read %d rows, and %d before the limit; expected %d", statistics.ReadRows, *statistics.RowsBeforeLimit, itemCount)
	}
	_, _, err = node.runFormatted("SELECT sum(value) FROM items SETTINGS max_rows_to_read = 399999", "TSV")
	checkError(t, err, errcode.TooManyRows, "max_rows_to_read")
	// The shard of a relay is lost, and then another.
	for index, shard := range []string{"s4", "s8"} {
		for _, replica := range []string{"r1", "r2", "r3"} {
			c.network.Servers[shard+replica].Close()
		}
		_, _, err = node.runFormatted("SELECT count() FROM items", "TSV")
		checkError(t, err, errcode.AllConnectionTriesFailed, "cannot read shard ")
		actual, statistics, err := node.runFormatted("SELECT count() FROM items SETTINGS skip_unavailable_shards = 1", "TSV")
		if expected := []string{"350000\n", "300000\n"}[index]; actual != expected || !statistics.Stale || err != nil {
			t.Errorf("result %q, stale %v, error %v; expected a stale %q", actual, statistics.Stale, err, expected)
		}
	}
}

func TestLargeStatesBypassRelays(t *testing.T) {
	skipIfShort(t)
	c := startRelayCluster(t)
	var snapshotCount atomic.Int64
	for _, node := range c.nodes {
		node.attachDisk(1 << 40)
		node.setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error { snapshotCount.Add(1); return nil })
	}
	// Only shards 1 to 4 have such rows.
	const text = "SELECT count(), sum(n) FROM (SELECT count() AS n FROM items ARRAY JOIN range(25) AS copy WHERE value % 4 < 2 GROUP BY value, copy)"
	actual, _, err := c.nodes["s1r1"].runFormatted(text+" SETTINGS max_threads = 1, max_memory_usage = 100000000", "TSV")
	if actual != "2500000\t5000000\n" || err != nil || snapshotCount.Load() <= 8 {
		t.Errorf("result %q, error %v after %d snapshots; expected 2500000 and 5000000 after more than 8", actual, err, snapshotCount.Load())
	}
}

func TestRelaysBoundCallsOfCoordinator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 100)
	c.createTable("CREATE TABLE items ENGINE = MergeTree PARTITION BY value % 1 ORDER BY (value) AS SELECT number AS value FROM numbers(1000)")
	var directCount, relayedCount atomic.Int64
	for name, node := range c.nodes {
		c.network.RestartNode(t, name)
		node.executor.config.PeerClient = c.network.Clients[name]
		fragmentMethod.Handle(c.network.Servers[name], func(ctx context.Context, f *fragment, stream *peer.Stream) error {
			if f.MaximumStateBytes == 0 {
				directCount.Add(1)
			} else {
				relayedCount.Add(1)
			}
			return node.executor.serveFragment(ctx, f, stream)
		})
	}
	for version, expectedCount := range map[clusterformat.Version]int64{clusterformat.Version3: 99, clusterformat.Version4: 9} {
		node := c.nodes["s57r2"]
		node.executor.config.FormatVersion = func() clusterformat.Version { return version }
		actual, _, err := node.runFormatted("SELECT sum(value) FROM items", "TSV")
		if direct, relayed := directCount.Swap(0), relayedCount.Swap(0); actual != "499500\n" || err != nil || direct != expectedCount || direct+relayed != 99 {
			t.Errorf("version %d: result %q, error %v, %d calls of the coordinator and %d of relays; expected %d of 99", version, actual, err, direct, relayed, expectedCount)
		}
	}
}
