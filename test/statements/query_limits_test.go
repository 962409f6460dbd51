package statements

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestQueriesThatHitLimitsAreVisibleAndEnd(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, NodeCores: 2})
	node := cluster.Nodes[0]
	node.Query(t, "CREATE TABLE lists (items Array(UInt32)) ENGINE = MergeTree ORDER BY tuple()")
	node.Query(t, "INSERT INTO lists SETTINGS insert_shard_id = 2 SELECT range(1000000)")
	const source = " FROM lists ARRAY JOIN items AS x ARRAY JOIN items AS y"
	const processes = " FROM clusterAllReplicas('default', system.processes) WHERE initial_query_id = "
	requireLoggedFailure := func(err error, expectedCode errcode.Code, message string) {
		t.Helper()
		if !errcode.Is(err, expectedCode) || client.IsRetryable(err) {
			t.Fatalf("error %v, expected the permanent code %s", err, expectedCode)
		}
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		if !regexp.MustCompile(message + `.*default\.lists`).Match(log) {
			t.Fatalf("the log lacks %q with the name of the table:\n%s", message, log)
		}
	}

	_, err := node.Execute(t, client.Request{Query: "SELECT groupArray(y)" + source + " SETTINGS max_memory_usage = 20000000"})
	requireLoggedFailure(err, errcode.MemoryLimitExceeded, "query exceeded a memory limit")
	_, err = node.Execute(t, client.Request{Query: "SELECT sum(y)" + source + " SETTINGS max_execution_time = 0.2"})
	requireLoggedFailure(err, errcode.TimeoutExceeded, "query timed out")

	// Killing a fragment ends the statement, instead of moving it to the next replica.
	finished := make(chan error, 1)
	go func() {
		_, err := node.Execute(t, client.Request{Query: "SELECT sum(y)" + source, Settings: map[string]string{"query_id": "endless"}})
		finished <- err
	}()
	node.WaitForResult(t, "SELECT count() > 0"+processes+"'endless' AND NOT is_initial_query AND memory_usage > 0", "1")
	node.Query(t, "KILL QUERY ON CLUSTER default WHERE initial_query_id = 'endless' AND NOT is_initial_query SYNC")
	requireLoggedFailure(<-finished, errcode.QueryWasCancelled, "query killed")
	node.WaitForResult(t, "SELECT count()"+processes+"'endless'", "0")

	// A client that stops reading does not keep its query past the time limit.
	parameters := url.Values{"query": {"SELECT y" + source}, "query_id": {"stalled"}, "max_execution_time": {"2"}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprintf("http://%s/?%s", node.HTTPAddress, parameters.Encode()), nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	node.WaitForResult(t, "SELECT count()"+processes+"'stalled'", "0")

	_, err = node.Execute(t, client.Request{Query: "INSERT INTO lists VALUES " + strings.Repeat("(range(1000000)) ", 5000)})
	if err == nil || !strings.Contains(err.Error(), "the expressions of the insert produce more than") {
		t.Fatalf("VALUES of 20 GB: error %v, expected the limit of expressions", err)
	}
}
