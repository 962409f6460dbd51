package statements

import (
	"fmt"
	"os"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// reloadRewrite freezes ID 1 in shard 1, and replaces it by ID 10 in shard 2, in one insert with ID 20 of another partition.
// It then drops partition and loads it from a newer backup. Node 0 has the older backup, and node 3 the newer.
func reloadRewrite(t *testing.T, partition string) []*clustertest.Node {
	t.Helper()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	runStatements(t, nodes[0], "CREATE TABLE t (day UInt8, id UInt32) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id",
		"INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (1, 1)", freezeTable, "ALTER TABLE t DROP PARTITION 1",
		"INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (1, 10), (2, 20)", "SYSTEM SYNC REPLICA ON CLUSTER main t")
	runStatements(t, nodes[3], freezeTable, "ALTER TABLE t DROP PARTITION "+partition, attachBackup+" PARTITION "+partition, "SYSTEM SYNC REPLICA ON CLUSTER main t")
	return nodes
}

func TestLoadDetectsRewriteAfterLoadOfOtherPartition(t *testing.T) {
	t.Parallel()
	node := reloadRewrite(t, "2")[0]
	expectError(t, node, attachBackup, errcode.BadArguments, "Their IDs: '1'")
	expectResult(t, node, selectAllIDs, "10, 20")
}

func TestLoadDetectsReloadedRewrite(t *testing.T) {
	t.Parallel()
	nodes := reloadRewrite(t, "1")
	expectError(t, nodes[0], attachBackup, errcode.BadArguments, "Their IDs: '1'")
	expectResult(t, nodes[0], selectAllIDs, "10, 20")

	runStatements(t, nodes[0], "ALTER TABLE t DROP PARTITION 1", attachBackup+" PARTITION 1")
	expectError(t, nodes[3], attachBackup, errcode.BadArguments, "Their IDs: '1'")
	expectResult(t, nodes[0], selectAllIDs, "1, 20")

	// The backups of both shards then have rows of different loads, with a drop of another partition between them.
	runStatements(t, nodes[3], "ALTER TABLE t DROP PARTITION 2", attachBackup+" SETTINGS allow_non_empty_tables = 1",
		"ALTER TABLE t ON CLUSTER main FREEZE WITH NAME 'nightly'", "TRUNCATE TABLE t", attachBackupOnCluster)
	expectResult(t, nodes[0], selectAllIDs, "1, 10, 20")
}

// reloadExpiredRewrite freezes ID 1 in shard 1, lets it expire, and runs statements, which write ID 10 and remove the TTL.
// It then drops ID 10 and loads it from a newer backup. Node 0 has the older backup, and node 3 the newer.
func reloadExpiredRewrite(t *testing.T, statements ...string) []*clustertest.Node {
	t.Helper()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	runStatements(t, nodes[0], "CREATE TABLE t (day UInt8, id UInt32, expiry Date) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id",
		"INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (1, 1, '2001-01-01')", freezeTable, "ALTER TABLE t MODIFY TTL expiry")
	nodes[0].WaitForResult(t, selectAllIDs, "")
	runStatements(t, nodes[3], append(statements, freezeTable, "ALTER TABLE t DROP PARTITION 1", attachBackup)...)
	return nodes
}

const insertUnexpiredRewrite = "INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (1, 10, '2100-01-01')"

func TestLoadDetectsReloadedRewriteOfExpiredRows(t *testing.T) {
	t.Parallel()
	nodes := reloadExpiredRewrite(t, "ALTER TABLE t REMOVE TTL", insertUnexpiredRewrite)
	for range 2 { // The second iteration follows a load of the expired rows.
		expectError(t, nodes[0], attachBackup, errcode.BadArguments, "Their IDs: '1'")
		expectResult(t, nodes[0], selectAllIDs, "10")
		runStatements(t, nodes[0], "ALTER TABLE t DROP PARTITION 1", attachBackup)
		expectError(t, nodes[3], attachBackup, errcode.BadArguments, "Their IDs: '1'")
		expectResult(t, nodes[0], selectAllIDs, "1")
		runStatements(t, nodes[3], "ALTER TABLE t DROP PARTITION 1", attachBackup)
	}

	// One backup loads after a mistaken TTL, although its rows differ in table version.
	runStatements(t, nodes[0], "ALTER TABLE t ADD COLUMN later UInt8", attachBackup+" SETTINGS allow_non_empty_tables = 1",
		"ALTER TABLE t ON CLUSTER main FREEZE WITH NAME 'nightly'", "ALTER TABLE t MODIFY TTL toDate('2020-01-01') + day")
	nodes[0].WaitForResult(t, selectAllIDs, "")
	runStatements(t, nodes[3], "ALTER TABLE t REMOVE TTL", attachBackupOnCluster)
	expectResult(t, nodes[0], selectAllIDs, "1, 10")
}

// No DDL separates the expiry from the rewrite.
func TestLoadDetectsReloadedRewriteUnderSameTTL(t *testing.T) {
	t.Parallel()
	node := reloadExpiredRewrite(t, insertUnexpiredRewrite, "ALTER TABLE t REMOVE TTL")[0]
	for _, statement := range []string{attachBackup, attachBackup + " PARTITION 1"} {
		expectError(t, node, statement, errcode.BadArguments, "Their IDs: '1'")
	}
	expectResult(t, node, selectAllIDs, "10")
}

func TestLoadRefusesFileWithContentOfOtherPart(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (id UInt32) ENGINE = ReplicatedMergeTree PARTITION BY id ORDER BY id", "INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (1), (2)",
		freezeTable, "TRUNCATE TABLE t")
	paths := findPaths(t, node, "shadow/nightly/*/*.part")
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Link(paths[1], paths[0]))
	_, err := node.Execute(t, client.Request{Query: attachBackup})
	require.Contains(t, fmt.Sprint(err), paths[0])
	expectResult(t, node, selectAllIDs, "")
}
