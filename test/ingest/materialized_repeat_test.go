package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestRepeatDoesNotDiscardValueOfMaterializedColumn(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(id UInt8, cost UInt8 MATERIALIZED 1) ORDER BY id")
	request := client.Request{Query: `INSERT INTO t FORMAT JSONEachRow {"id":1,"cost":99}`, Token: "a"}
	node.MustExecuteWithRetries(t, request)
	node.Query(t, request.Query)
	request.Settings = map[string]string{"insert_allow_materialized_columns": "1"}
	checkRefusal(t, node, request, errcode.IncorrectData, "other values")
	request.Token = ""
	node.MustExecuteWithRetries(t, request)
	checkDuplicates(t, node, []client.Request{request})
	checkRowCount(t, node, "one insert with a token and two without", 3)
}
