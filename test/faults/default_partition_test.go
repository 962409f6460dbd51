package faults

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// Each attempt of the insert has its row in another partition.
func TestReplayDoesNotDoubleRetryWhosePartitionDependsOnNow(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Options{})
	node := f.Nodes[0]
	f.query(node, "CREATE TABLE receipts (id UInt32, received DateTime64(6) DEFAULT now64(6)) ENGINE = MergeTree PARTITION BY received ORDER BY id")
	insertRow := func() (partition string) {
		_, err := node.ExecuteWithRetries(t, client.Request{Query: "INSERT INTO receipts (id) VALUES (1)", Token: "receipt-1"})
		require.NoError(t, err)
		return f.query(node, "SELECT received FROM receipts")
	}
	firstPartition := insertRow()
	f.query(node, "ALTER TABLE receipts FREEZE WITH NAME 'first'")
	f.query(node, "TRUNCATE TABLE receipts")
	secondPartition := insertRow()
	if secondPartition == firstPartition {
		t.Fatalf("both attempts have the partition %s", firstPartition)
	}
	f.query(node, "ALTER TABLE receipts ATTACH BACKUP 'first' PARTITION '"+firstPartition+"'")
	if actual := insertRow(); actual != secondPartition {
		t.Fatalf("rows %q after the replay and a retry, expected only %q", actual, secondPartition)
	}
}
