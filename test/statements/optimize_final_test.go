package statements

import (
	"bytes"
	"os"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func countPartsWithText(t *testing.T, node *clustertest.Node, text string) (partCount int) {
	t.Helper()
	for _, path := range findPaths(t, node, "tables/*/parts/*") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if bytes.Contains(content, []byte(text)) {
			partCount++
		}
	}
	return partCount
}

func TestOptimizeFinalRemovesDroppedColumnOnEveryReplica(t *testing.T) {
	t.Parallel()
	const address, insert = "person@mail.example", "INSERT INTO t (id) SETTINGS insert_deduplication_token = 'kept' VALUES (3)"
	cluster := clustertest.Start(t, localcluster.Options{})
	node, absent := cluster.Nodes[0], cluster.Nodes[2]
	runStatements(t, node, "CREATE TABLE t (id UInt64, email String) PARTITION BY id ORDER BY id", "INSERT INTO t VALUES (1, '"+address+"'), (2, '"+address+"')",
		insert, "SYSTEM SYNC REPLICA ON CLUSTER main t", "ALTER TABLE t DETACH PARTITION 2", "ALTER TABLE t DROP COLUMN email", "SYSTEM STOP MERGES t")
	expectError(t, node, "OPTIMIZE TABLE t FINAL", errcode.Unfinished, "SYSTEM START MERGES")
	if partCount := countPartsWithText(t, absent, address); partCount != 2 {
		t.Fatalf("%d parts have the address before the rewrite, expected 2", partCount)
	}
	runStatements(t, node, "SYSTEM START MERGES t")
	absent.Kill()
	if _, err := node.Execute(t, client.Request{Query: "OPTIMIZE TABLE t FINAL"}); err == nil {
		t.Fatalf("OPTIMIZE FINAL succeeded without %s", absent.Name)
	}
	require.NoError(t, cluster.StartAll(t.Context()))
	runStatements(t, node, "SYSTEM SYNC REPLICA ON CLUSTER main t", "OPTIMIZE TABLE t FINAL")
	for _, replica := range cluster.Nodes {
		if partCount := countPartsWithText(t, replica, address); partCount != 0 {
			t.Errorf("%d parts of %s have the dropped column", partCount, replica.Name)
		}
	}
	runStatements(t, node, insert, "ALTER TABLE t ATTACH PARTITION 2", "INSERT INTO t VALUES (1)", "OPTIMIZE TABLE t FINAL")
	for _, replica := range cluster.Nodes {
		replica.Kill()
	}
	require.NoError(t, cluster.StartAll(t.Context()))
	runStatements(t, node, "SYSTEM SYNC REPLICA ON CLUSTER main t")
	expectResultOnAll(t, cluster, selectAllIDs+" SETTINGS read_scope = 'replica'", "1, 1, 2, 3")
	expectResultOnAll(t, cluster, "SELECT count() FROM system.detached_parts", "0")
}

func TestOptimizeFinalLeavesNoExpiredRowSilently(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes[0]
	const definition = " (id UInt8, time DateTime, days UInt16) PARTITION BY id ORDER BY time TTL time + toIntervalDay(days)"
	const values = " SETTINGS insert_shard_id = 2 VALUES "
	const expired, unexpired, overflowing = "(1, now() - INTERVAL 40 DAY, 30)", "(1, now() - INTERVAL 40 DAY, 400)", "(1, now(), 60000)"
	// The part of the expired row is dropped before the merge. A TTL that overflows never expires.
	runStatements(t, node, "CREATE TABLE t"+definition, "INSERT INTO t"+values+expired, "INSERT INTO t"+values+unexpired+", "+overflowing, "OPTIMIZE TABLE t FINAL")
	expectResult(t, node, "SELECT days FROM t ORDER BY days", "400, 60000")

	runStatements(t, node, "INSERT INTO t"+values+expired+", "+unexpired+", (2, now(), 1)")
	runStatements(t, node, "OPTIMIZE TABLE t FINAL")
	expectResult(t, node, "SELECT days FROM t ORDER BY days", "1, 400, 400, 60000")
	runStatements(t, node, "OPTIMIZE TABLE t", "OPTIMIZE TABLE t PARTITION 2 FINAL",
		"CREATE TABLE whole"+definition+" SETTINGS ttl_only_drop_parts = 1", "INSERT INTO whole"+values+expired+", "+unexpired, "OPTIMIZE TABLE whole FINAL")
	expectResult(t, node, "SELECT days FROM whole ORDER BY days", "30, 400")
}
