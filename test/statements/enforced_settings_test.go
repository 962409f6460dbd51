package statements_test

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestInsertSelectCannotOmitShard(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	nodes[0].Query(t, "CREATE TABLE t (id UInt8) ENGINE = MergeTree ORDER BY id")
	firstShard := map[string]string{"insert_shard_id": "1"}
	nodes[0].MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t VALUES (1)", Token: "first", Settings: firstShard})
	for _, node := range nodes[3:] {
		node.Kill()
	}
	const query = "SELECT id FROM t SETTINGS select_sequential_consistency = 0, skip_unavailable_shards = 1"
	nodes[0].WaitForResult(t, query, "1")
	if _, err := nodes[0].Execute(t, client.Request{Query: "INSERT INTO t " + query, Settings: firstShard}); !errcode.IsRetryable(err) {
		t.Errorf("error %v, expected a retryable one for the unavailable shard", err)
	}
}

func TestAliasCannotSelectTargetOfKillQuery(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		_, _ = node.Client.Execute(ctx, client.Request{
			Query: "SELECT count() FROM system.numbers", Settings: map[string]string{"query_id": "target", "max_threads": "1"},
		})
	}()
	const source = " FROM system.processes WHERE query_id = 'target'"
	node.WaitForResult(t, "SELECT count()"+source, "1")
	for _, condition := range []string{"('" + node.Query(t, "SELECT process_id"+source) + "' AS process_id) != ''", "(1 AS host_name)"} {
		if _, err := node.Execute(t, client.Request{Query: "KILL QUERY WHERE " + condition}); !errcode.Is(err, errcode.BadArguments) {
			t.Errorf("%s: error %v, expected code 36", condition, err)
		}
	}
	if actual := node.Query(t, "SELECT is_cancelled"+source); actual != "0" {
		t.Errorf("is_cancelled is %q, expected 0", actual)
	}
}
