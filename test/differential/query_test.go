package differential

import (
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// forEachShardCount runs test on a cluster of 1 shard and on one of 4.
func forEachShardCount(t *testing.T, test func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster)) {
	for _, shardCount := range []int{1, 4} {
		t.Run(fmt.Sprintf("shards=%d", shardCount), func(t *testing.T) {
			test(t, shardCount, func() *clustertest.Cluster { return clustertest.Start(t, localcluster.Options{Shards: shardCount}) })
		})
	}
}

// TestQueries compares the values, names and types of generated queries. The table has several partitions, parts
// and shards, and a sort key, so pruning and partial aggregation take part.
func TestQueries(t *testing.T) { compareQueries(t, "query") }

// TestQueryPlans compares queries whose results depend on scopes, common types and the order of steps.
func TestQueryPlans(t *testing.T) {
	compareQueries(t, "plan", "SET optimize_arithmetic_operations_in_aggregate_functions = 1")
}

func compareQueries(t *testing.T, class string, referenceStatements ...string) {
	const rowCount, insertRowCount = 240, 30
	forEachShardCount(t, func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster) {
		random := newRandom(shardCount)
		rows := generateRows(random, rowCount)
		engine := startReference(t, append([]string{"CREATE TABLE t " + formatColumnList() + " ENGINE = Memory", formatInsert("t", rows)}, referenceStatements...)...)
		cluster := startCluster()
		first := cluster.Nodes[0]
		first.Query(t, "CREATE TABLE t "+formatColumnList()+" ENGINE = MergeTree PARTITION BY digit ORDER BY (small, utc, word)")
		for index, batch := range slices.Collect(slices.Chunk(rows, insertRowCount)) {
			settings := map[string]string{"insert_shard_id": fmt.Sprint(1 + index%shardCount)}
			first.MustExecute(t, client.Request{Query: formatInsert("t", batch), Settings: settings})
		}
		g := newGrammar(random)
		var outcomes tally
		for range 400 * *caseFactor {
			query := g.generate(class, 1+random.IntN(2))
			result, err := pick(random, cluster.Nodes).Execute(t, client.Request{Query: query, Format: resultFormat})
			outcomes.compare(t, engine, query, string(result.Body), err)
		}
		outcomes.check(t)
	})
}
