package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// One shard runs the released build, which gives these expressions other types.
func TestCorrectedTypesKeepValuesAcrossBuilds(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: clustertest.GetReleasedBinary(t)})
	upgraded, previous := cluster.Nodes[0], cluster.Nodes[3]
	previous.Query(t, "CREATE TABLE t (id UInt8, name LowCardinality(String)) ENGINE = MergeTree ORDER BY id")
	for shardID := 1; shardID <= 2; shardID++ {
		previous.MustExecuteWithRetries(t, client.Request{Query: fmt.Sprintf("INSERT INTO t SETTINGS insert_shard_id = %d VALUES (%[1]d, 'a'), (3, 'b')", shardID)})
	}
	for _, node := range cluster.Nodes[:3] {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	for query, expected := range map[string]string{
		"SELECT name IN (SELECT 'a') AS is_member, count() FROM t GROUP BY is_member ORDER BY ALL":      "0\t2\n1\t2",
		"SELECT name IN (SELECT 'a') FROM t ORDER BY id":                                                "1\n1\n0\n0",
		"SELECT arrayMap(n -> name, [1]) AS names, count() FROM t GROUP BY names ORDER BY ALL":          "['a']\t2\n['b']\t2",
		"SELECT arrayMap(n -> name, [1]) FROM t ORDER BY id":                                            "['a']\n['a']\n['b']\n['b']",
		"SELECT argMaxIf((id, name), toNullable(id), id < 3), max(id + (SELECT (1, 2)).2) FROM t":       "(2,'a')\t5",
		"SELECT id, r.one FROM t LEFT JOIN (SELECT 2 AS id, 1 AS one) AS r USING (id) ORDER BY id, one": "1\t0\n2\t1\n3\t0\n3\t0",
	} {
		for _, node := range []*clustertest.Node{upgraded, previous} {
			if actual := strings.TrimSpace(string(node.MustExecuteWithRetries(t, client.Request{Query: query}).Body)); actual != expected {
				t.Errorf("%s on %s: %q, expected %q", query, node.Name, actual, expected)
			}
		}
	}
}
