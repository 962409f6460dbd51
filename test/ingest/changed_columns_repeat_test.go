package ingest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestRepeatDoesNotDiscardValueOfAddedMaterializedColumn(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for _, row := range []string{`{"id":1,"cost":99}`, `{"id":1,"cost":99,"unknown":0}`} {
		replaceTable(t, node, "(id UInt8) ORDER BY id")
		node.Query(t, "ALTER TABLE t ADD COLUMN cost UInt8 MATERIALIZED 1")
		request := client.Request{Query: "INSERT INTO t FORMAT JSONEachRow " + row, Token: "a"}
		node.MustExecuteWithRetries(t, request)
		node.Query(t, request.Query)
		request.Settings = map[string]string{"insert_allow_materialized_columns": "1"}
		checkRefusal(t, node, request, errcode.IncorrectData, "other values")
		request.Token = ""
		node.MustExecuteWithRetries(t, request)
		checkDuplicates(t, node, []client.Request{request})
		checkRowCount(t, node, row, 3)
	}
}

func TestRetryCountsOnceAfterDropOfSessionDefaultWithInputs(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const definition = "(id UInt8, origin String DEFAULT concat(currentUser(), label), label String DEFAULT toString(source), source UInt64 %s) ENGINE = ReplicatedMergeTree ORDER BY id"
	replaceTable(t, node, fmt.Sprintf(definition, "DEFAULT id"))
	requests := make([]client.Request, 16)
	for id := range requests {
		requests[id] = client.Request{Query: fmt.Sprintf(`INSERT INTO t FORMAT JSONEachRow {"id":%d}`, id)}
		node.MustExecuteWithRetries(t, requests[id])
	}
	node.Query(t, "ALTER TABLE t DROP COLUMN origin")
	checkDuplicates(t, node, requests)

	replaceTable(t, node, fmt.Sprintf(definition, "MATERIALIZED rand64()"))
	for range 2 {
		node.Query(t, `INSERT INTO t SETTINGS insert_shard_id = 1 FORMAT JSONEachRow {"id":1}`)
	}
	checkRowCount(t, node, "a default with an indirect random input", 2)
}

func TestRetryOfSplitJSONSucceedsAfterColumnIsReplaced(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(id UInt8, a String, b String) ORDER BY id")
	const query = `INSERT INTO t FORMAT JSONCompact {"columns":["id","a","b"],"data":[[1,"x","y"]]}`
	requests := []client.Request{{Query: query, Token: "a"}, {Query: query}}
	for _, request := range requests {
		node.MustExecuteWithRetries(t, request)
	}
	node.Query(t, "ALTER TABLE t DROP COLUMN b, ADD COLUMN c String")
	checkDuplicates(t, node, requests)
	checkRowCount(t, node, "one insert with a token and one without", 2)
}
