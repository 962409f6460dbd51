package compatibility

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

// WRONG-993. The groups exceed the share of the coordinator's memory above which reducers of both builds would finalize them.
func TestAllGroupsHaveLevelOfCoordinatorBesideVersion4(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, NodeCores: 2, Coordinators: 1, Binary: clustertest.GetVersion4Binary(t)})
	upgraded, released := cluster.ListReplicas(1)[0], cluster.ListReplicas(2)[0]
	execute := func(node *clustertest.Node, query string) string {
		return node.MustExecuteWithRetries(t, client.Request{Query: query}).Text()
	}
	execute(released, "CREATE TABLE latencies (user UInt64, state AggregateFunction(quantileExact(0.9), UInt64)) ENGINE = AggregatingMergeTree ORDER BY user")
	for shard := 1; shard <= 2; shard++ {
		execute(released, fmt.Sprintf("INSERT INTO latencies SETTINGS insert_shard_id = %d SELECT intDiv(number, 10) * 2 + %[1]d AS user, "+
			"quantileExactState(0.9)(toUInt64(number %% 10)) FROM numbers(1000000) GROUP BY user", shard))
	}
	for _, node := range cluster.ListReplicas(1) {
		node.Kill()
		node.Command[0] = clustertest.GetBinary(t)
		clustertest.StartNodes(t, node)
	}
	for _, test := range []struct {
		level                        string
		upgradedLevel, releasedLevel int
	}{
		{"quantileExactMerge(state)", 5, 9},
		{"quantileExactMerge(0.2)(state)", 2, 2},
		{"finalizeAggregation(quantileExactMergeState(0.2)(state))", 2, 9},
	} {
		query := "SELECT level, count() FROM (SELECT " + test.level + " AS level FROM latencies GROUP BY user) GROUP BY level SETTINGS max_memory_usage = 40000000, max_threads = 2"
		for node, level := range map[*clustertest.Node]int{upgraded: test.upgradedLevel, released: test.releasedLevel} {
			if actual, expected := execute(node, query), fmt.Sprint(level, "\t200000"); actual != expected {
				t.Errorf("%s on node %s: %q, expected %q", test.level, node.Name, actual, expected)
			}
		}
	}
}
