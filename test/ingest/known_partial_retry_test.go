package ingest_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestExpectedFailurePartialRetryLosesContentID(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	replaceTable(t, node, "(n UInt8) ENGINE = ReplicatedMergeTree PARTITION BY n ORDER BY n")
	const insert = "INSERT INTO t SETTINGS insert_fallback_token = 'a' VALUES (1), (2)"
	runStatements(t, node, insert, "ALTER TABLE t DROP PARTITION 1", insert, "ALTER TABLE t DROP PARTITION 2", "INSERT INTO t VALUES (1), (2)")
	checkWrongRowCount(t, node, 2, 3)
}
