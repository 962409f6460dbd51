package ingest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestTypedRetryCountsOnceAfterDropColumn(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	for _, c := range []struct{ definition, field string }{
		{"DateTime64(3)", ", '20240131100000.123' AS x"},
		{"Map(String, UInt8)", ", [('z', 1), ('a', 2)] AS x"},
		{"String DEFAULT currentUser()", ""},
	} {
		t.Run(c.definition, func(t *testing.T) {
			replaceTable(t, node, "(id UInt8, x "+c.definition+") ORDER BY id")
			requests := make([]client.Request, 16)
			for id := range requests {
				data := node.MustExecuteWithRetries(t, client.Request{Query: fmt.Sprintf("SELECT %d AS id%s", id, c.field), Format: "Native"}).Body
				requests[id] = client.Request{Query: "INSERT INTO t FORMAT Native", Data: data}
				node.MustExecuteWithRetries(t, requests[id])
			}
			node.Query(t, "ALTER TABLE t DROP COLUMN x")
			checkDuplicates(t, node, requests)
		})
	}
	for _, call := range []string{"rand64()", "now64(9)"} {
		replaceTable(t, node, "(id UInt8, x String DEFAULT concat(currentUser(), toString("+call+"))) ORDER BY id")
		for range 2 {
			node.Query(t, `INSERT INTO t FORMAT JSONEachRow {"id":1}`)
		}
		checkRowCount(t, node, call, 2)
	}
}
