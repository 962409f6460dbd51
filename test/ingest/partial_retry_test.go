package ingest_test

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestPartialRetryKeepsContentID(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	const dropFirst, dropSecond = "ALTER TABLE t DROP PARTITION 1", "ALTER TABLE t DROP PARTITION 2"
	const definition = "(n UInt8) ENGINE = ReplicatedMergeTree PARTITION BY n ORDER BY n"
	for index, values := range []string{"(1), (2)", "(1), (1 + 1)"} { // An expression leaves an insert without the ID of its bytes.
		node := nodes[index]
		insert, repeat := "INSERT INTO t SETTINGS insert_fallback_token = 'a' VALUES "+values, "INSERT INTO t VALUES "+values
		replaceTable(t, node, definition)
		runStatements(t, node, insert, dropFirst, insert, dropSecond, repeat)
		checkRowCount(t, node, "a repeat without the token", 2)

		replaceTable(t, node, definition)
		backup := fmt.Sprintf("'backup%d'", index)
		runStatements(t, node, insert, dropFirst, insert, "SYSTEM SYNC REPLICA t", "ALTER TABLE t FREEZE WITH NAME "+backup, "TRUNCATE TABLE t",
			"ALTER TABLE t ATTACH BACKUP "+backup)
		checkRowCount(t, node, "a backup", 2)
		runStatements(t, node, dropSecond, "INSERT INTO t FORMAT CSV\n1\n2", insert)
		checkRowCount(t, node, "a repeat in another format", 2)

		replaceTable(t, node, definition+" SETTINGS replicated_deduplication_window = 1")
		runStatements(t, node, repeat, "INSERT INTO t VALUES (3)", insert, "INSERT INTO t VALUES (4)", repeat, dropFirst, repeat, insert, insert)
		checkRowCount(t, node, "equal inserts outside the window, of which the first lacks a partition", 7)
	}

	replaceTable(t, nodes[0], definition)
	const named = `INSERT INTO t FORMAT JSONEachRow {"n":1} {"n":2}`
	runStatements(t, nodes[0], "INSERT INTO t VALUES (3)", "ALTER TABLE t ADD COLUMN added UInt8", named, dropFirst, named, dropSecond, "INSERT INTO t (n) VALUES (1), (2)")
	checkRowCount(t, nodes[0], "a retry that the lookup after ADD COLUMN finds", 3)
}
