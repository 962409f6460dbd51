package query

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// startUnitCluster returns the replica that has each of 3 partitions in 3 parts. Those of the last two are small.
func startUnitCluster(t *testing.T) *testNode {
	c := startCluster(t, 1)
	c.createTable("CREATE TABLE timed ENGINE = MergeTree PARTITION BY day ORDER BY (key) AS " +
		"SELECT toUInt8(number >= 240000) + toUInt8(number >= 320000) AS day, toUInt32(number) AS time, toDateTime(intDiv(number, 250)) AS moment, number % 7 AS key, toString(number % 3) AS kind FROM numbers(400000)")
	return c.nodes["s1r3"]
}

// runWithAndWithoutCache returns the rows that the query reads with the cache.
func (n *testNode) runWithAndWithoutCache(text string) uint64 {
	t := n.cluster.t
	t.Helper()
	actual, statistics, err := n.runFormatted(text, "TSV")
	require.NoError(t, err)
	expected, _, err := n.runFormatted(text+" SETTINGS use_query_condition_cache = 0", "TSV")
	if require.NoError(t, err); actual != expected {
		t.Fatalf("%s: result %q, expected %q", text, actual, expected)
	}
	return statistics.ReadRows
}

func TestRepeatedAggregationReadsOnlyChangedUnits(t *testing.T) {
	t.Parallel()
	node := startUnitCluster(t)
	run := func(from, to int) uint64 {
		return node.runWithAndWithoutCache(fmt.Sprintf("SELECT intDiv(time, 50000) AS period, count(), sum(time), uniqExact(key), uniqHLL12(time), max(kind) FROM timed "+
			"WHERE time >= %d AND time <= '%d' AND kind != '1' GROUP BY period ORDER BY period", from, to))
	}
	run(1000, 500_000)
	run(2000, 500_001)
	if readRows := run(3000, 500_002); readRows == 0 || readRows > 80_001 {
		t.Errorf("the third run has read %d rows, expected only those of the part that its range divides", readRows)
	}
	for _, bounds := range [][2]int{{0, 400_000}, {90_000, 330_000}, {90_000, 330_000}, {90_000, 330_000}, {250_000, 330_001}, {0, 10}} {
		run(bounds[0], bounds[1])
	}
	partitions := node.partitions[node.cluster.tables["timed"].UUID]
	for index, partition := range partitions {
		partitions[index] = part.NewPartition(partition.ID, slices.Delete(slices.Clone(partition.Files), 1, 2))
		run(0, 400_000)
	}
}

func TestMovingRangeReusesStatesOfDividedPart(t *testing.T) {
	t.Parallel()
	node, random := startUnitCluster(t), rand.New(rand.NewPCG(1, 1))
	for _, columns := range []string{
		"toStartOfMinute(moment) AS period, kind, count(), sum(time)", "moment, min(time)", "max(moment), count(), sum(key)",
		"toStartOfHour(moment), uniqHLL12(time), uniqHLL12(time + 1), uniqHLL12(time + 2)", // Its states for each second are too large.
	} {
		run := func(from, to int) uint64 {
			return node.runWithAndWithoutCache(fmt.Sprintf("SELECT %s FROM (SELECT * FROM timed WHERE moment >= toDateTime(%d) AND moment < %d AND key != 3) "+
				"GROUP BY ALL ORDER BY ALL", columns, from, to))
		}
		run(10, 5000)
		run(11, 5001)
		if readRows := run(12, 5002); readRows > 0 && !strings.Contains(columns, "uniq") {
			t.Errorf("%s: the third run has read %d rows, expected none", columns, readRows)
		}
		run(10, 5002)
		for range 20 {
			from := random.IntN(1000)
			run(from, from+random.IntN(500))
		}
	}
}

func TestCachedStatesDependOnWholeQuery(t *testing.T) {
	t.Parallel()
	node := startUnitCluster(t)
	for _, pattern := range []string{
		"SELECT sum(time + %d) FROM timed",
		"SELECT count() FROM timed WHERE key = %d",
		"SELECT count() FROM timed WHERE key * 2 > %d",
		"SELECT sum(time) FROM timed WHERE key = 100 * %d",
		"SELECT quantileExact(0.%d)(key) FROM timed",
		"SELECT sum(time) FROM timed WHERE key IN (SELECT number FROM numbers(%d))",
		"SELECT sum(time) FROM timed WHERE key = (SELECT max(number) FROM numbers(%d))",
		"SELECT sum(time * (SELECT count() FROM numbers(%d))) FROM timed",
		"SELECT sum(time) FROM (SELECT time FROM timed WHERE key > 0) WHERE time %% 5 = %d",
		"SELECT count(), sum(rows) FROM (SELECT count() AS rows FROM timed GROUP BY intDiv(time, %d))",
	} {
		for _, number := range []int{2, 2, 2, 3, 3, 3, 2} {
			node.runWithAndWithoutCache(fmt.Sprintf(pattern, number))
		}
	}
}

func TestNondeterministicAggregationIsNotCached(t *testing.T) {
	t.Parallel()
	node := startUnitCluster(t)
	for _, text := range []string{
		"SELECT sum(time + rand()) FROM timed", "SELECT max(now() - time) FROM timed", "SELECT count() FROM timed WHERE (time + rand()) % 2 = 0",
		"SELECT max(concat(kind, currentUser())) FROM timed", "SELECT any(kind) FROM timed SETTINGS max_threads = 1",
	} {
		for range 3 {
			_, statistics, err := node.runFormatted(text, "TSV")
			if require.NoError(t, err); statistics.ReadRows != 400_000 {
				t.Errorf("%s has read %d rows, expected all 400000", text, statistics.ReadRows)
			}
		}
	}
}

func TestConcurrentLookupsShareCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	const rows = "SELECT toUInt8(number % 2) AS day, intHash32(number) % 50 AS key, toString(number % 3) AS kind, number AS id FROM numbers(16000)"
	c.createTable("CREATE TABLE keyed ENGINE = MergeTree PARTITION BY day ORDER BY (key) AS " + rows)
	node, table := c.nodes["s1r1"], c.tables["keyed"]
	var source blockCollector
	_, err := node.runInto(t.Context(), rows, &source)
	require.NoError(t, err)
	node.partitions[table.UUID] = c.buildPartitions(table, source.rows, 20)
	const text = "SELECT kind, count(), sum(id) FROM keyed WHERE key = %d GROUP BY kind ORDER BY kind SETTINGS max_threads = 2, use_query_condition_cache = %d"
	var clients sync.WaitGroup
	for client := range 4 {
		clients.Go(func() {
			// A build in another test can delay this one by some lookups.
			for key, isCopied := client, false; !isCopied && !t.Failed(); key++ {
				expected, expectedStatistics, expectedError := node.runFormatted(fmt.Sprintf(text, key%50, 0), "TSV")
				actual, statistics, err := node.runFormatted(fmt.Sprintf(text, key%50, 1), "TSV")
				if isCopied = 2*statistics.ReadRows < expectedStatistics.ReadRows; actual != expected || err != nil || expectedError != nil || key > 1000 {
					t.Errorf("key %d: result %q of %d rows, errors %v and %v; expected %q from a copy", key, actual, statistics.ReadRows, err, expectedError, expected)
				}
			}
		})
	}
	clients.Wait()
}
