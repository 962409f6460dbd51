package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// After the drop, the same request can repeat (1, 7), or be the distinct insert (1, 8).
func TestInsertWithoutValueOfDroppedColumnIsNew(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	for first, second := range map[string]string{"VALUES (1, 7)": "VALUES (1)", "SELECT 1, 7 ORDER BY ALL": "SELECT 1 ORDER BY ALL"} {
		replaceTable(t, node, "(a UInt32, b UInt32) ORDER BY a")
		runStatements(t, node, "INSERT INTO t "+first, "ALTER TABLE t DROP COLUMN b", "INSERT INTO t "+second)
		checkRowCount(t, node, first, 2)
	}
	const insert = "INSERT INTO t SETTINGS insert_deduplication_token = 'a' VALUES "
	replaceTable(t, node, "(a UInt32, b UInt32) ORDER BY a")
	runStatements(t, node, insert+"(1, 7)", "ALTER TABLE t DROP COLUMN b", insert+"(1, 7)")
	checkRefusal(t, node, client.Request{Query: insert + "(1)"}, errcode.IncorrectData, "other values")
	checkRowCount(t, node, "a token", 1)
}
