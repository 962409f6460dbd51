package differential

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/clients/reference"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// forEachShardCount runs test on a cluster of 1 shard and on one of 4.
func forEachShardCount(t *testing.T, test func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster)) {
	for _, shardCount := range []int{1, 4} {
		t.Run(fmt.Sprintf("shards=%d", shardCount), func(t *testing.T) {
			test(t, shardCount, func() *clustertest.Cluster { return clustertest.Start(t, localcluster.Options{Shards: shardCount}) })
		})
	}
}

// queryFixture holds equal tables in ClickHouse and in a cluster.
type queryFixture struct {
	random     *rand.Rand
	engine     *reference.Engine
	cluster    *clustertest.Cluster
	shardCount int
}

// newQueryFixture creates the table t. It has several partitions, parts and shards, and a sort key, so pruning and
// partial aggregation take part.
func newQueryFixture(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster, referenceStatements ...string) *queryFixture {
	const rowCount = 240
	f := &queryFixture{random: newRandom(shardCount), engine: startReference(t, referenceStatements...), cluster: startCluster(), shardCount: shardCount}
	f.createTable(t, "t", formatColumnList(), "PARTITION BY digit ORDER BY (small, utc, word)", generateRows(f.random, rowCount))
	return f
}

func (f *queryFixture) createTable(t *testing.T, name, columnList, keys string, rows [][]string) {
	const insertRowCount = 30
	for _, statement := range []string{"CREATE TABLE " + name + " " + columnList + " ENGINE = Memory", formatInsert(name, rows)} {
		_, err := f.engine.Query(statement)
		require.NoError(t, err)
	}
	first := f.cluster.Nodes[0]
	first.Query(t, "CREATE TABLE "+name+" "+columnList+" ENGINE = MergeTree "+keys)
	for index, batch := range slices.Collect(slices.Chunk(rows, insertRowCount)) {
		settings := map[string]string{"insert_shard_id": fmt.Sprint(1 + index%f.shardCount)}
		first.MustExecute(t, client.Request{Query: formatInsert(name, batch), Settings: settings})
	}
}

// compareQueries compares the values, names and types of generated queries of one class of the grammar.
func (f *queryFixture) compareQueries(t *testing.T, class string, queryCount int) {
	g := newGrammar(f.random)
	var outcomes tally
	for range queryCount * *caseFactor {
		query := g.generate(class, 1+f.random.IntN(2))
		result, err := pick(f.random, f.cluster.Nodes).Execute(t, client.Request{Query: query, Format: resultFormat})
		outcomes.compare(t, f.engine, query, string(result.Body), err)
	}
	outcomes.check(t)
}

// TestQueries compares the values, names and types of generated queries. The table has several partitions, parts
// and shards, and a sort key, so pruning and partial aggregation take part.
func TestQueries(t *testing.T) { compareQueries(t, "query") }

// TestQueryPlans compares queries whose results depend on scopes, common types and the order of steps.
func TestQueryPlans(t *testing.T) {
	compareQueries(t, "plan", "SET optimize_arithmetic_operations_in_aggregate_functions = 1")
}

// TestRewrittenQueries compares queries for which the planner or the scan omits work.
func TestRewrittenQueries(t *testing.T) { compareQueries(t, "rewritten") }

func compareQueries(t *testing.T, class string, referenceStatements ...string) {
	forEachShardCount(t, func(t *testing.T, shardCount int, startCluster func() *clustertest.Cluster) {
		newQueryFixture(t, shardCount, startCluster, referenceStatements...).compareQueries(t, class, 400)
	})
}
