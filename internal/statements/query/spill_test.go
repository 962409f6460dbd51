package query

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/statements/query/operator"
)

const (
	visitsTable = `CREATE TABLE visits ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS
		SELECT number AS id, cityHash64(number) % 400000 AS user, if(number % 2 = 0, 0, number % 101) AS campaign,
			concat('https://example.com/', toString(cityHash64(number, 1) % 300000)) AS url FROM numbers(600000)`
	smallMemory = " SETTINGS max_memory_usage = 18000000, max_threads = 2"
)

// attachDisk gives the node a disk with spareBytes when it is empty, and checks at the end of the test that it is.
func (n *testNode) attachDisk(spareBytes int64) *operator.Disk {
	t, directory := n.cluster.t, n.cluster.t.TempDir()
	var disk *operator.Disk
	disk, err := operator.OpenDisk(directory, func() int64 {
		usedBytes, _ := disk.GetUsage()
		return spareBytes - usedBytes
	})
	require.NoError(t, err)
	n.executor.config.Disk = disk
	n.executor.memory.SetDisk(disk)
	t.Cleanup(func() {
		n.cluster.checkReleased()
		for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) { // A lease ends after its statement.
			entries, _ := os.ReadDir(directory) // It exists only after a write.
			usedBytes, _ := disk.GetUsage()
			if usedBytes == 0 && len(entries) == 0 {
				return
			}
			if time.Now().After(deadline) {
				t.Fatalf("node %s has %d bytes in open temporary files and the entries %v, expected none", n.name, usedBytes, entries)
			}
		}
	})
	return disk
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow under the race detector")
	}
}

// startSpillingCluster returns the coordinator of a cluster with the table visits, and its disk.
func startSpillingCluster(t *testing.T, shardCount int) (*testNode, *operator.Disk) {
	c := startCluster(t, shardCount)
	c.createTable(visitsTable)
	disks := map[string]*operator.Disk{}
	for name, node := range c.nodes {
		node.executor.memory = operator.NewMemory(nil, "the node", 2<<30) // The default depends on the cores.
		disks[name] = node.attachDisk(1 << 40)
	}
	return c.nodes["s1r1"], disks["s1r1"]
}

// checkSpilledResults compares the result of each of texts in memory with that under a limit that makes it spill.
func checkSpilledResults(t *testing.T, node *testNode, disk *operator.Disk, texts ...string) {
	for _, text := range texts {
		_, initialBytes := disk.GetUsage()
		expected, _, err := node.runFormatted(text+" SETTINGS max_threads = 2", "TSV")
		require.NoError(t, err)
		_, unlimitedBytes := disk.GetUsage()
		actual, _, err := node.runFormatted(text+smallMemory, "TSV")
		if actual != expected || err != nil {
			t.Errorf("%s: result %.200q, error %v; expected %.200q", text, actual, err, expected)
		}
		if _, limitedBytes := disk.GetUsage(); unlimitedBytes != initialBytes || limitedBytes == unlimitedBytes {
			t.Errorf("%s: spilled %d bytes without a limit and %d with it, expected only the latter",
				text, unlimitedBytes-initialBytes, limitedBytes-unlimitedBytes)
		}
	}
}

func TestSpilledAggregationMatchesMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, disk := startSpillingCluster(t, 3)
	const multiplied = " FROM visits ARRAY JOIN [id, id + 1000000, id + 2000000, user] AS event"
	checkSpilledResults(t, node, disk,
		"SELECT campaign, uniq(event)"+multiplied+" GROUP BY campaign ORDER BY campaign",
		"SELECT count() - uniqExact(event), min(url), avg(id), argMax(url, id), uniqExactIf(url, id % 3 = 0)"+multiplied,
		"SELECT campaign, uniqExact(nullIf(event, 7)) AS n, count()"+multiplied+" GROUP BY campaign WITH TOTALS HAVING n % 3 != 1 ORDER BY campaign LIMIT 50",
		"SELECT user, count() AS n, sum(id), count(DISTINCT url) FROM visits GROUP BY user ORDER BY n DESC, user LIMIT 10",
		"SELECT url, count() AS n FROM visits GROUP BY url WITH TOTALS ORDER BY n DESC, url LIMIT 10",
		"SELECT url, count() AS n FROM visits GROUP BY url WITH TOTALS HAVING n > 1000",
		"SELECT sum(cityHash64(k, c, arraySort(ids))) FROM (SELECT nullIf(user, 5) AS k, [campaign] AS c, groupArray(id) AS ids FROM visits GROUP BY k, c)",
		"SELECT count() FROM (SELECT DISTINCT url, campaign FROM visits)",
		"SELECT campaign, user, uniqExact(url) AS n FROM visits GROUP BY ROLLUP(campaign, user) ORDER BY n DESC, campaign, user LIMIT 200",
		// The states of one worker keep their order.
		"SELECT sum(cityHash64(a, f, l)) FROM (SELECT groupArray(number) AS a, any(number) AS f, anyLast(number) AS l FROM numbers(900000) GROUP BY number % 200000)",
		"SELECT sum(cityHash64(a)) FROM (SELECT groupArray(number) AS a FROM numbers(2000000) GROUP BY number % 500)",
	)
}

func TestSpilledSortMatchesMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, disk := startSpillingCluster(t, 2)
	checkSpilledResults(t, node, disk,
		"SELECT url, id FROM visits ORDER BY url DESC, id",
		"SELECT id FROM visits ORDER BY nullIf(campaign, 3) DESC NULLS FIRST, if(id % 9 = 0, nan, user / 2), id",
		"SELECT id FROM visits ORDER BY url, id LIMIT 250000, 10",
		"SELECT user, count() AS n FROM visits GROUP BY user ORDER BY n, user",
		// The sort is stable, and has more runs than one merge reads.
		"SELECT groupArrayIf(number, number % 99991 = 0) FROM (SELECT number FROM numbers(19000000) ORDER BY toUInt8(number % 3))",
	)
}

func TestSpilledDistinctMatchesMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, disk := startSpillingCluster(t, 2)
	checkSpilledResults(t, node, disk,
		"SELECT DISTINCT nullIf(cityHash64(number) % 600000, 5) FROM numbers(900000)",
		"SELECT DISTINCT url FROM (SELECT url FROM visits ORDER BY id DESC) LIMIT 250000, 10",
		"SELECT DISTINCT url, user FROM visits ORDER BY user, url LIMIT 10",
		"SELECT count(), sum(cityHash64(url, user)) FROM (SELECT DISTINCT url, user FROM visits LIMIT 1000000)",
	)
}

func TestSpillingStaysWithinDiskBudget(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	for _, text := range []string{"SELECT uniqExact(number) FROM system.numbers", "SELECT number FROM system.numbers ORDER BY number"} {
		const spareBytes = 40 << 20
		disk := node.attachDisk(spareBytes)
		_, _, err := node.runFormatted(text+smallMemory, "TSV")
		checkError(t, err, errcode.NotEnoughSpace, "temporary files")
		if _, writtenBytes := disk.GetUsage(); writtenBytes > spareBytes/2 {
			t.Errorf("%s: wrote %d bytes, expected at most %d", text, writtenBytes, spareBytes/2)
		}
	}
	node.attachDisk(200 << 20)
	for _, clause := range []string{"", " GROUP BY number % 2"} {
		_, _, err := node.runFormatted("SELECT groupArray(number) FROM system.numbers"+clause+smallMemory, "TSV")
		checkError(t, err, errcode.MemoryLimitExceeded, "max_memory_usage")
	}
	// Without spare space, a query may use all its memory.
	node.attachDisk(0)
	_, _, err := node.runFormatted("SELECT number FROM numbers(400000) ORDER BY number"+smallMemory, "TSV")
	require.NoError(t, err)
}

func TestInterruptedQueryReleasesTemporaryFiles(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	disk := node.attachDisk(1 << 40)
	for _, clause := range []string{"GROUP BY", "ORDER BY"} {
		text := fmt.Sprintf("SELECT number FROM numbers(1500000) %s number%s", clause, smallMemory)
		_, err := node.runInto(t.Context(), text, &blockCollector{onBlock: func() error {
			disk.ReclaimSpace()
			return nil
		}})
		checkError(t, err, errcode.NotEnoughSpace, "parts need the disk space")
		ctx, cancel := context.WithCancelCause(t.Context())
		_, err = node.runInto(ctx, text, &blockCollector{onBlock: func() error {
			cancel(errcode.New(errcode.QueryWasCancelled, "killed"))
			return nil
		}})
		cancel(nil)
		checkError(t, err, errcode.QueryWasCancelled, "killed")
	}
}

// Each first replica spills, and then fails at its last part.
func TestSpilledStatesOfFailedReplicaAreDiscarded(t *testing.T) {
	skipIfShort(t)
	c := startItemCluster(t)
	const text = "SELECT count(), uniqExact(event) FROM items ARRAY JOIN range(value * 10, value * 10 + 10) AS event" + smallMemory
	var failingDisks []*operator.Disk
	for name, node := range c.nodes {
		if disk := node.attachDisk(1 << 40); strings.HasSuffix(name, "r1") {
			node.setIntercept(c.removeLastFile)
			failingDisks = append(failingDisks, disk)
		}
	}
	c.nodes["s2r2"].attachDisk(1 << 10)
	if actual, _, err := c.nodes["s1r1"].runFormatted(text, "TSV"); actual != "4000000\t2000000\n" || err != nil {
		t.Errorf("result %q, error %v; expected 4000000 and 2000000", actual, err)
	}
	for _, disk := range failingDisks {
		if _, writtenBytes := disk.GetUsage(); writtenBytes == 0 {
			t.Error("a first replica failed before it had spilled")
		}
	}
}

func TestSpilledJoinMatchesMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, disk := startSpillingCluster(t, 2)
	const (
		checksum = "SELECT count(), sum(cityHash64(ifNull(a.k, 1), a.id, b.url)) FROM "
		left     = "(SELECT nullIf(user, 11) AS k, id FROM visits WHERE id < 200000) AS a "
		right    = " JOIN (SELECT nullIf(id + 10, 11) AS k, url FROM visits WHERE id % 3 > 0) AS b "
		ordered  = "(SELECT number % 200000 AS k, number AS id, toString(number) AS url FROM numbers(300000))"
	)
	for _, kind := range []string{"INNER", "LEFT", "RIGHT", "FULL", "LEFT ANY", "LEFT SEMI", "LEFT ANTI"} {
		checkSpilledResults(t, node, disk, checksum+left+kind+right+"USING (k)")
	}
	checkSpilledResults(t, node, disk,
		"SELECT count(), sum(a.k), sum(b.k), max(url) FROM "+left+"FULL"+right+"ON a.k = b.k AND length(url) + id > 1000",
		checksum+ordered+" AS a ASOF LEFT JOIN "+ordered+" AS b ON a.k = b.k AND a.id > b.id",
		checksum+ordered+" AS a INNER ANY JOIN "+ordered+" AS b USING (k)",
		checksum+left+right+"USING (k) JOIN numbers(500) AS c ON a.id = c.number JOIN visits AS d ON c.number = d.user",
		"SELECT * FROM "+left+"JOIN (SELECT user, count() FROM visits GROUP BY user WITH TOTALS) AS b ON id = user ORDER BY id LIMIT 3",
		// Each partition is divided again.
		"SELECT count(), sum(b.number) FROM numbers(9000) AS a LEFT SEMI JOIN numbers(4000000) AS b ON a.number * 500 = b.number",
	)
}

func TestJoinWithLargeRightSideSendsLeftSideToShards(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node, disk := startSpillingCluster(t, 2)
	for _, kind := range []string{"INNER", "LEFT", "RIGHT", "FULL"} {
		text := "SELECT number, count(), sum(cityHash64(url)) FROM numbers(90, 20) AS a " + kind +
			" JOIN visits ON number = campaign AND id > number GROUP BY number ORDER BY number"
		expected, _, err := node.runFormatted(text+" SETTINGS max_threads = 2", "TSV")
		require.NoError(t, err)
		actual, _, err := node.runFormatted(text+smallMemory, "TSV")
		if _, writtenBytes := disk.GetUsage(); actual != expected || writtenBytes > 0 || err != nil {
			t.Errorf("%s: result %q, %d spilled bytes, error %v; expected %q without spilling", text, actual, writtenBytes, err, expected)
		}
	}
}

func TestConcurrentLargeQueriesShareNodeMemory(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	node.executor.memory = operator.NewMemory(nil, "the node", 80<<20)
	node.attachDisk(1 << 40)
	var queries sync.WaitGroup
	for _, text := range slices.Repeat([]string{
		"SELECT uniqExact(number) FROM numbers_mt(4000000)",
		"SELECT count() FROM (SELECT number FROM numbers_mt(4000000) GROUP BY number)",
		"SELECT max(number) + 1 FROM (SELECT number FROM numbers_mt(4000000) ORDER BY -number)",
	}, 2) {
		queries.Go(func() {
			if actual, _, err := node.runFormatted(text+" SETTINGS max_threads = 2", "TSV"); actual != "4000000\n" || err != nil {
				t.Errorf("%s: result %q, error %v; expected 4000000", text, actual, err)
			}
		})
	}
	queries.Wait()
}

// The coordinator has a consumer for each shard, however few threads the query has.
func TestStepsOfCoordinatorSpillWithManyShards(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 16)
	c.createTable("CREATE TABLE urls ENGINE = MergeTree PARTITION BY id % 1 ORDER BY (id) AS " +
		"SELECT number AS id, leftPad(toString(number), 200, 'x') AS url FROM numbers(96000)")
	node := c.nodes["s1r1"]
	node.attachDisk(1 << 40)
	for _, text := range []string{
		"SELECT DISTINCT url FROM urls", "SELECT DISTINCT url FROM urls ORDER BY url", "SELECT url FROM urls ORDER BY url",
		"SELECT url FROM (SELECT url FROM urls UNION ALL SELECT url FROM urls WHERE id = 0) GROUP BY url",
	} {
		_, statistics, err := node.runFormatted(text+" SETTINGS max_memory_usage = 18000000, max_threads = 1", "Null")
		if statistics.ResultRows != 96000 || err != nil {
			t.Errorf("%s: %d rows, error %v; expected 96000", text, statistics.ResultRows, err)
		}
	}
}

// The states that one group has spilled exceed the limit in total, although its final state fits.
func TestRepeatedlySpilledGroupKeepsAllRows(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1).nodes["s1r1"]
	disk := node.attachDisk(1 << 40)
	const limitBytes = 16 << 20
	for text, expected := range map[string]string{
		"SELECT count(), sum(DISTINCT number % 100000) FROM numbers(3000000)":                                                 "3000000\t4999950000\n",
		"SELECT count(), length(groupUniqArray(number % 100000)) FROM numbers(3000000) GROUP BY number < 3000000 WITH TOTALS": "3000000\t100000\n\n3000000\t100000\n",
	} {
		_, initialBytes := disk.GetUsage()
		actual, _, err := node.runFormatted(fmt.Sprint(text, " SETTINGS max_threads = 1, max_memory_usage = ", limitBytes), "TSV")
		if _, writtenBytes := disk.GetUsage(); actual != expected || err != nil || writtenBytes == initialBytes {
			t.Errorf("%s: result %q and error %v after %d spilled bytes, expected %q after some", text, actual, err, writtenBytes-initialBytes, expected)
		}
	}
}
