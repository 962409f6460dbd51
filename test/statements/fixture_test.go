// Package statements tests DDL, SYSTEM statements and system tables on real clusters.
package statements

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/workload"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// createEvents creates ads.<name> without a TTL, so that rows with fixed dates never expire.
func createEvents(t *testing.T, node *clustertest.Node, name string) {
	t.Helper()
	node.Query(t, workload.CreateDatabase)
	node.Query(t, fmt.Sprintf("CREATE TABLE ads.%s ON CLUSTER main %s ENGINE = ReplicatedMergeTree('/tables/{shard}/%[1]s', '{replica}') %[3]s",
		name, workload.EventColumns, workload.EventKeys))
}

// insertEvent inserts one row for the given day of March 2027 into shard.
func insertEvent(t *testing.T, node *clustertest.Node, table string, shard, day, eventID int) {
	t.Helper()
	node.Query(t, fmt.Sprintf("INSERT INTO ads.%s (event_time, event_id) SETTINGS insert_shard_id = %d VALUES ('2027-03-%02d 10:00:00', %d)",
		table, shard, day, eventID))
}

// expectResult runs query once. Tabs in the result are compared as spaces, and line breaks as commas.
func expectResult(t *testing.T, node *clustertest.Node, query, expected string) {
	t.Helper()
	if actual := strings.NewReplacer("\t", " ", "\n", ", ").Replace(node.Query(t, query)); actual != expected {
		t.Fatalf("node %s: %s\n  returned %q\n  expected %q", node.Name, query, actual, expected)
	}
}

func expectResultOnAll(t *testing.T, cluster *clustertest.Cluster, query, expected string) {
	t.Helper()
	for _, node := range cluster.Nodes {
		expectResult(t, node, query, expected)
	}
}

func expectError(t *testing.T, node *clustertest.Node, query string, code errcode.Code, expectedText string) {
	t.Helper()
	if _, err := node.Execute(t, client.Request{Query: query}); !errcode.Is(err, code) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("node %s: %s\n  error %v\n  expected %s with %q", node.Name, query, err, code, expectedText)
	}
}
