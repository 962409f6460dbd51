package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
)

func TestStopMergesStopsTTL(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	// The three other tables have different leaders, so every node has made a pass when they are empty.
	names := []string{"stopped", "first", "second", "third"}
	for _, name := range names {
		node.Query(t, "CREATE TABLE "+name+" (at DateTime) ENGINE = MergeTree ORDER BY at TTL at")
		node.Query(t, "SYSTEM STOP MERGES stopped")
		node.Query(t, "INSERT INTO "+name+" VALUES (5)")
	}
	for _, name := range names[1:] {
		node.WaitForResult(t, "SELECT count() FROM "+name, "0")
	}
	if rowCount := node.Query(t, "SELECT count() FROM stopped"); rowCount != "1" {
		t.Fatalf("%s rows, expected 1", rowCount)
	}
	node.Query(t, "SYSTEM START MERGES stopped")
	node.WaitForResult(t, "SELECT count() FROM stopped", "0")
}
