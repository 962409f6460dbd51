package query

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// interceptBuckets calls intercept before a node serves a bucket. An error replaces the bucket.
func (c *testCluster) interceptBuckets(intercept func(node *testNode) error) {
	for name, node := range c.nodes {
		c.network.RestartNode(c.t, name)
		server := c.network.Servers[name]
		node.executor.config.PeerClient = c.network.Clients[name]
		leaseMethod.Handle(server, node.executor.serveLease)
		fragmentMethod.Handle(server, node.executor.serveFragment)
		bucketMethod.Handle(server, func(ctx context.Context, request *bucketRequest, stream *peer.Stream) error {
			if err := intercept(node); err != nil {
				return err
			}
			return node.executor.serveBucket(ctx, request, stream)
		})
	}
}

func TestExchangeMatchesCoordinator(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, _ := startSpillingCluster(t, 3)
	var bucketCount atomic.Int64
	node.cluster.interceptBuckets(func(*testNode) error { bucketCount.Add(1); return nil })
	const multiplied = " FROM visits ARRAY JOIN [id, id + 1000000, user] AS event"
	// The states of a shard must exceed fragment.OfferBytes without the hash tables of the workers, whose size at the end varies.
	for _, text := range []string{
		"SELECT campaign, uniq(event), hostName()" + multiplied + " GROUP BY campaign ORDER BY campaign",
		"SELECT count() - uniqExact(event), min(url), avg(id), uniq(user), uniqExactIf(url, id % 3 = 0)" + multiplied,
		"SELECT nullIf(campaign % 5, 1) AS k, uniqExact(nullIf(event, 7)) AS n, max(url)" + multiplied + " GROUP BY k HAVING n > 0 ORDER BY k",
		"SELECT user, count() AS n, count(DISTINCT url) FROM visits GROUP BY user ORDER BY n DESC, user LIMIT 5, 10",
		"SELECT url, count() AS n FROM visits GROUP BY url HAVING n > 7 ORDER BY url",
		"SELECT n, count() FROM (SELECT count() AS n FROM visits GROUP BY url) GROUP BY n WITH TOTALS ORDER BY n",
		"SELECT uniqExact(url), sum(n) FROM (SELECT url, count() AS n FROM visits GROUP BY url, user)",
		"SELECT DISTINCT count() AS n FROM visits GROUP BY user ORDER BY n LIMIT 5",
		"SELECT count() FROM (SELECT url FROM visits GROUP BY url LIMIT 1234)",
		"SELECT count() FROM visits WHERE id IN (SELECT user FROM visits GROUP BY user HAVING count() > 5)",
		"SELECT sum(n * number) FROM (SELECT user, count() AS n FROM visits GROUP BY user) AS a JOIN numbers(999) AS b ON user = number",
		"SELECT campaign, user, count() AS n FROM visits GROUP BY ROLLUP(campaign, user) ORDER BY n DESC, campaign, user LIMIT 200",
		"SELECT uniqExactMerge(s), uniqMerge(u) FROM (SELECT uniqExactState(url) AS s, uniqState(id) AS u FROM visits GROUP BY user)",
		// Only one shard has large states.
		"SELECT count(), sum(n) FROM (SELECT count() AS n FROM visits GROUP BY if(id % 3 = 1, user, user % 10))",
		"SELECT uniqExact(if(id % 3 = 1, event, event % 10))" + multiplied,
	} {
		bucketCount.Store(0)
		expected, expectedStatistics, err := node.runFormatted(text+" SETTINGS max_threads = 2, max_memory_usage = 4000000000", "TSVWithNamesAndTypes")
		require.NoError(t, err)
		unlimitedCount := bucketCount.Load()
		actual, statistics, err := node.runFormatted(text+smallMemory, "TSVWithNamesAndTypes")
		if actual != expected || statistics.ReadRows != expectedStatistics.ReadRows || err != nil {
			t.Errorf("%s: result %.200q of %d rows, error %v; expected %.200q of %d", text, actual, statistics.ReadRows, err, expected, expectedStatistics.ReadRows)
		}
		if unlimitedCount != 0 || bucketCount.Load() == 0 {
			t.Errorf("%s: read %d buckets without a limit and %d in total, expected some only with it", text, unlimitedCount, bucketCount.Load())
		}
	}
}

func TestExchangeKeepsRowsBeforeLimit(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, _ := startSpillingCluster(t, 2)
	for _, clause := range []string{"", "ORDER BY id"} {
		_, statistics, err := node.runFormatted("SELECT id FROM visits GROUP BY id "+clause+" LIMIT 1"+smallMemory, "TSV")
		require.NoError(t, err)
		_, expected, err := node.runFormatted("SELECT id FROM visits GROUP BY id "+clause+" LIMIT 1 SETTINGS max_threads = 2", "TSV")
		require.NoError(t, err)
		if actual := *statistics.RowsBeforeLimit; actual == 0 || *expected.RowsBeforeLimit == 600000 && actual != 600000 {
			t.Errorf("%q: %d rows before the limit, expected %d", clause, actual, *expected.RowsBeforeLimit)
		}
	}
}

// The groups exceed the disk budget of any one node, which fails before the upgrade is finalized.
func TestExchangeSharesDisksAfterFinalization(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := startCluster(t, 8)
	c.createTable(visitsTable)
	for _, node := range c.nodes {
		node.attachDisk(60 << 20)
	}
	const text = "SELECT uniqExact(event) FROM visits ARRAY JOIN range(id * 8, id * 8 + 8) AS event" + smallMemory
	if actual, _, err := c.nodes["s1r1"].runFormatted(text, "TSV"); actual != "4800000\n" || err != nil {
		t.Errorf("result %q, error %v; expected 4800000", actual, err)
	}
	c.nodes["s1r2"].executor.config.FormatVersion = func() clusterformat.Version { return clusterformat.Version3 }
	_, _, err := c.nodes["s1r2"].runFormatted(text, "TSV")
	checkError(t, err, errcode.NotEnoughSpace, "temporary files")
}

func TestExchangeSurvivesLostNode(t *testing.T) {
	for index, text := range []string{"SELECT uniqExact(id) FROM visits", "SELECT count() FROM (SELECT id FROM visits GROUP BY id)"} {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			node, _ := startSpillingCluster(t, 3)
			c := node.cluster
			// s2r1 is a holder and a reducer. It stops after it has served one bucket.
			var servedCount atomic.Int64
			var closing sync.WaitGroup
			defer closing.Wait()
			c.interceptBuckets(func(holder *testNode) error {
				if holder.name != "s2r1" || servedCount.Add(1) == 1 {
					return nil
				}
				closing.Go(c.network.Servers["s2r1"].Close)
				return errcode.New(errcode.NetworkError, "stopped")
			})
			actual, _, err := node.runFormatted(text+smallMemory+", skip_unavailable_shards = 1", "TSV")
			if actual != "600000\n" || err != nil || servedCount.Load() < 2 {
				t.Errorf("result %q, error %v after %d buckets of s2r1; expected 600000 after its failure", actual, err, servedCount.Load())
			}
		})
	}
}

func TestExchangeReportsRepeatedLoss(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, _ := startSpillingCluster(t, 2)
	node.cluster.interceptBuckets(func(holder *testNode) error {
		if strings.HasPrefix(holder.name, "s2") {
			holder.executor.config.Disk.ReclaimSpace()
		}
		return nil
	})
	var snapshotCount atomic.Int64
	node.setIntercept(func(context.Context, part.ReadOptions, *part.Snapshot) error { snapshotCount.Add(1); return nil })
	_, _, err := node.runFormatted("SELECT uniqExact(id) FROM visits"+smallMemory, "TSV")
	checkError(t, err, errcode.Aborted, "intermediate result on node s2r1")
	if snapshotCount.Load() != 1+maximumExchangeRestarts {
		t.Errorf("the statement started %d times, expected %d", snapshotCount.Load(), 1+maximumExchangeRestarts)
	}
}

// Both shards whose replicas would merge the second bucket are down. The query skips them, or the table lacks them.
func TestExchangeAvoidsUnavailableShards(t *testing.T) {
	t.Parallel()
	node, _ := startSpillingCluster(t, 4)
	c := node.cluster
	for name, server := range c.network.Servers {
		if strings.HasPrefix(name, "s3") || strings.HasPrefix(name, "s4") {
			server.Close()
		}
	}
	c.checkQueryResult("SELECT uniqExact(id), uniqExact(id + 1) FROM visits"+smallMemory+", skip_unavailable_shards = 1", "300000\t300000\n", true)
	c.tables["visits"].ShardCount = 2
	c.checkQueryResult("SELECT uniqExact(id), uniqExact(id + 1) FROM visits"+smallMemory, "300000\t300000\n", false)
}
