package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// One shard runs the released build, which ignores the new steps of a plan and lacks the new functions.
func TestNewStepsAndFunctionsWaitForFinalization(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: clustertest.GetReleasedBinary(t)})
	upgraded := cluster.Nodes[0]
	upgraded.Query(t, "CREATE TABLE t (id UInt8, body String) ENGINE = MergeTree ORDER BY id")
	for shardID := 1; shardID <= 2; shardID++ {
		upgraded.MustExecuteWithRetries(t, client.Request{Query: fmt.Sprintf(`INSERT INTO t SETTINGS insert_shard_id = %d VALUES (%[1]d, '{"a":%[1]d0}')`, shardID)})
	}
	upgrade := func(nodes []*clustertest.Node) {
		for _, node := range nodes {
			node.Command[0] = clustertest.GetBinary(t)
			require.NoError(t, node.Restart(t.Context()))
		}
	}
	checkResults := func(results map[string]string) {
		for query, expected := range results {
			if actual := strings.TrimSpace(string(upgraded.MustExecuteWithRetries(t, client.Request{Query: query}).Body)); actual != expected {
				t.Errorf("%s: %q, expected %q", query, actual, expected)
			}
		}
	}
	upgrade(cluster.Nodes[:3])
	// The coordinator runs the new steps and functions of these.
	checkResults(map[string]string{
		"SELECT sum(id) OVER (ORDER BY id) FROM t ORDER BY id":                                "1\n3",
		"SELECT JSONExtractInt(max(body), 'a') FROM t":                                        "20",
		"SELECT sum(n) FROM (SELECT id, count() AS n FROM t GROUP BY id) GROUP BY ROLLUP(id)": "1\n1\n2",
		"SELECT id FROM numbers(2) AS a ASOF JOIN t ON number % 1 = id % 1 AND number < id":   "1\n2",
	})
	const create = "CREATE TABLE %s (body String, day Date %s ENGINE = MergeTree ORDER BY day %s"
	refused := map[string]string{
		"SELECT sum(JSONExtractInt(body, 'a')) FROM t":                                                       "30",
		"SELECT id FROM t WHERE arrayExists(key -> visitParamExtractInt(body, 'a') = key, [20])":             "2",
		"SELECT id FROM t JOIN numbers(1) AS b ON JSONExtractInt(body, 'a') > number + 10":                   "2",
		"SELECT id FROM t WHERE id = (SELECT max(JSONLength(body)) FROM t)":                                  "1",
		"SELECT sum(id) AS n FROM t GROUP BY ROLLUP(id) ORDER BY n":                                          "1\n2\n3",
		"SELECT any(id > 0) RESPECT NULLS FROM t":                                                            "1",
		"SELECT number FROM t ASOF JOIN numbers(9) AS b ON id % 1 = number % 1 AND id < number ORDER BY ALL": "2\n3",
		"ALTER TABLE t ADD COLUMN a Int64 MATERIALIZED JSONExtractInt(body, 'a')":                            "",
		"ALTER TABLE t MODIFY TTL toDate('2100-01-01') + JSONLength(body)":                                   "",
		fmt.Sprintf(create, "with_default", "DEFAULT JSONExtract(body, 'Date'))", ""):                        "",
		fmt.Sprintf(create, "with_key", ")", "PARTITION BY isValidJSON(body)"):                               "",
	}
	for statement := range refused {
		if _, err := upgraded.Execute(t, client.Request{Query: statement}); !errcode.Is(err, errcode.NotImplemented) || !strings.Contains(err.Error(), "upgrade finalize") {
			t.Errorf("%s: error %v, expected code 48 and the command that finalizes", statement, err)
		}
	}
	upgrade(cluster.Nodes[3:])
	cluster.FinalizeUpgrade(t)
	checkResults(refused)
	checkResults(map[string]string{"SELECT sum(a) FROM t": "30"})
}
