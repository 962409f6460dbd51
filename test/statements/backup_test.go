package statements

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

const (
	freezeTable           = "ALTER TABLE t FREEZE WITH NAME 'nightly'"
	attachBackup          = "ALTER TABLE t ATTACH BACKUP 'nightly'"
	attachBackupOnCluster = "ALTER TABLE t ON CLUSTER main ATTACH BACKUP 'nightly'"
	selectAllIDs          = "SELECT id FROM t ORDER BY id"
)

func runStatements(t *testing.T, node *clustertest.Node, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		node.MustExecuteWithRetries(t, client.Request{Query: statement})
	}
}

func findPaths(t *testing.T, node *clustertest.Node, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	if err != nil || paths == nil {
		t.Fatalf("no path matches %s, error %v", pattern, err)
	}
	return paths
}

func TestBackupLoadsExactlyOrFails(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	for name, run := range map[string]func(*testing.T, *clustertest.Node){
		"incomplete copy": testIncompleteCopy, "mixed copies": testMixedCopies, "repaired part": testFreezeAfterRepair, "rewrite": testRewrittenPartition,
		"detached partition": testFreezeOfDetachedPartition, "reused token": testRewriteWithReusedToken, "expiry": testRewriteAfterExpiry,
		"copy without list": testCopyWithoutList, "erased partition": testErasedPartition,
		"corrupt part": testFreezeOfCorruptPart,
		"late request": func(t *testing.T, node *clustertest.Node) { testLateBackupRequest(t, node, cluster.Nodes[2]) },
	} {
		t.Run(name, func(t *testing.T) {
			runStatements(t, node, "DROP TABLE IF EXISTS t", "CREATE TABLE IF NOT EXISTS t (day UInt8, id UInt32) ENGINE = ReplicatedMergeTree PARTITION BY day ORDER BY id",
				"INSERT INTO t VALUES (1, 1), (1, 2), (2, 3)")
			require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "shadow")))
			runStatements(t, node, freezeTable)
			run(t, node)
		})
	}
}

func testIncompleteCopy(t *testing.T, node *clustertest.Node) {
	runStatements(t, node, "TRUNCATE TABLE t")
	require.NoError(t, os.Remove(findPaths(t, node, "shadow/nightly/*/1_*.part")[0]))
	expectError(t, node, attachBackup, errcode.NoSuchDataPart, "lacks 1 of its 2 parts")
	runStatements(t, node, "ALTER TABLE t UNFREEZE PARTITION 1 WITH NAME 'nightly'", attachBackup)
	expectResult(t, node, selectAllIDs, "3")
}

func testCopyWithoutList(t *testing.T, node *clustertest.Node) {
	for _, pattern := range []string{"backup.json", "1_*.part", "2_*.part"} {
		require.NoError(t, os.Remove(findPaths(t, node, "shadow/nightly/*/"+pattern)[0]))
		// A change of one partition would write a list of the remaining files.
		for _, statement := range []string{attachBackup, "ALTER TABLE t UNFREEZE PARTITION 1 WITH NAME 'nightly'", "ALTER TABLE t FREEZE PARTITION 1 WITH NAME 'nightly'"} {
			expectError(t, node, statement, errcode.NoSuchDataPart, "lacks backup.json")
		}
	}
	runStatements(t, node, freezeTable, "TRUNCATE TABLE t", attachBackup)
	expectResult(t, node, selectAllIDs, "1, 2, 3")
}

func testMixedCopies(t *testing.T, node *clustertest.Node) {
	directory, firstCopy := findPaths(t, node, "shadow/nightly")[0], filepath.Join(t.TempDir(), "nightly")
	require.NoError(t, os.CopyFS(firstCopy, os.DirFS(directory)))
	droppedPath := findPaths(t, node, "shadow/nightly/*/1_*.part")[0]
	runStatements(t, node, "ALTER TABLE t DROP PARTITION 1", freezeTable, "TRUNCATE TABLE t")

	nestedDirectory := filepath.Join(directory, "nightly")
	require.NoError(t, os.CopyFS(nestedDirectory, os.DirFS(firstCopy)))
	expectError(t, node, attachBackup, errcode.BadArguments, "a backup inside another")
	require.NoError(t, errors.Join(os.Rename(findPaths(t, node, "shadow/nightly/nightly/*/1_*.part")[0], droppedPath), os.RemoveAll(nestedDirectory)))
	expectError(t, node, attachBackup, errcode.BadArguments, "do not belong to this backup")
	expectResult(t, node, selectAllIDs, "")
}

func testFreezeAfterRepair(t *testing.T, node *clustertest.Node) {
	file, err := os.OpenFile(findPaths(t, node, "shadow/nightly/*/1_*.part")[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("corrupt"), 90)
	require.NoError(t, errors.Join(err, file.Close()))
	runStatements(t, node, "CHECK TABLE t", "SYSTEM SYNC REPLICA t", freezeTable, "TRUNCATE TABLE t", attachBackup)
	expectResult(t, node, selectAllIDs, "1, 2, 3")
}

func testFreezeOfCorruptPart(t *testing.T, node *clustertest.Node) {
	for partition, damageContent := range map[int]func([]byte) []byte{
		3: func(content []byte) []byte { return content[:len(content)/2] },
		4: func(content []byte) []byte { content[90] ^= 1; return content },
	} {
		runStatements(t, node, fmt.Sprintf("INSERT INTO t VALUES (%d, %d)", partition, partition+1), "SYSTEM SYNC REPLICA t")
		expectedPaths := findPaths(t, node, "shadow/nightly/*/*")
		path := node.Query(t, fmt.Sprintf("SELECT path FROM system.parts WHERE table = 't' AND active AND partition_id = '%d'", partition))
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, damageContent(slices.Clone(content)), 0o600))
		if _, err := node.Execute(t, client.Request{Query: freezeTable}); err == nil {
			// The scrub can have repaired the part first.
			frozenContent, err := os.ReadFile(findPaths(t, node, "shadow/nightly/*/"+filepath.Base(path))[0])
			if err != nil || !slices.Equal(frozenContent, content) {
				t.Fatalf("FREEZE succeeded with a corrupt copy of %s, read error %v", path, err)
			}
		} else if !errcode.IsRetryable(err) {
			t.Fatalf("error %v, expected a retryable one", err)
		} else if paths := findPaths(t, node, "shadow/nightly/*/*"); !slices.Equal(paths, expectedPaths) {
			t.Fatalf("the backup has %q after the error %v, expected %q", paths, err, expectedPaths)
		}
		runStatements(t, node, "SYSTEM SYNC REPLICA t", freezeTable)
	}
	runStatements(t, node, "TRUNCATE TABLE t", attachBackup)
	expectResult(t, node, selectAllIDs, "1, 2, 3, 4, 5")
}

func testFreezeOfDetachedPartition(t *testing.T, node *clustertest.Node) {
	runStatements(t, node, "ALTER TABLE t DETACH PARTITION 1", "INSERT INTO t VALUES (1, 4)", freezeTable, attachBackup)
	expectResult(t, node, selectAllIDs, "3, 4")
	runStatements(t, node, "ALTER TABLE t ATTACH PARTITION 1", "TRUNCATE TABLE t")
	expectError(t, node, attachBackup, errcode.BadArguments, "detached at its FREEZE")
	expectResult(t, node, selectAllIDs, "3, 4")
	runStatements(t, node, attachBackup+" SETTINGS allow_non_empty_tables = 1", attachBackup)
	expectResult(t, node, selectAllIDs, "1, 2, 3, 4")
}

func testRewriteWithReusedToken(t *testing.T, node *clustertest.Node) {
	const insert = "INSERT INTO t SETTINGS insert_deduplication_token = 'reused' VALUES "
	runStatements(t, node, insert+"(1, 4)", freezeTable, "ALTER TABLE t DROP PARTITION 1", insert+"(1, 20)")
	expectError(t, node, attachBackup, errcode.BadArguments, "Their IDs: '1'")
	expectResult(t, node, selectAllIDs, "3, 20")
}

func testRewriteAfterExpiry(t *testing.T, node *clustertest.Node) {
	runStatements(t, node, "ALTER TABLE t MODIFY TTL toDate('2020-01-01') + day")
	node.WaitForResult(t, selectAllIDs, "")
	runStatements(t, node, "ALTER TABLE t REMOVE TTL", "INSERT INTO t VALUES (1, 20)")
	expectError(t, node, attachBackup, errcode.BadArguments, "Their IDs: '1'")
	expectResult(t, node, selectAllIDs, "20")
}

func TestLoadOfExpiredInsertKeepsItsWindow(t *testing.T) {
	t.Parallel()
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runStatements(t, node, "CREATE TABLE t (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id SETTINGS replicated_deduplication_window = 2",
		"INSERT INTO t VALUES (1)", freezeTable, "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (3)", "ALTER TABLE t MODIFY TTL toDate('2020-01-01') + id")
	node.WaitForResult(t, selectAllIDs, "")
	runStatements(t, node, "ALTER TABLE t REMOVE TTL", attachBackup, "INSERT INTO t VALUES (1)")
	expectResult(t, node, selectAllIDs, "1, 1")
}

func TestLoadDetectsRewriteInOtherShard(t *testing.T) {
	t.Parallel()
	nodes := clustertest.Start(t, localcluster.Options{Shards: 2}).Nodes
	runStatements(t, nodes[0], "CREATE TABLE t (id UInt32) ENGINE = ReplicatedMergeTree ORDER BY id", "INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (1)",
		"INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (2)", "ALTER TABLE t ON CLUSTER main FREEZE WITH NAME 'nightly'", "TRUNCATE TABLE t", attachBackup)
	expectError(t, nodes[3], attachBackup, errcode.BadArguments, "except with ON CLUSTER")
	// One copy in each shard suffices, and the rows that it has loaded in shard 1 are no rewrite.
	require.NoError(t, os.RemoveAll(filepath.Join(nodes[4].DataDirectory, "shadow")))
	runStatements(t, nodes[3], attachBackupOnCluster)
	expectResult(t, nodes[0], selectAllIDs, "1, 2")
	runStatements(t, nodes[0], "TRUNCATE TABLE t", "INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (10), (20)")
	expectError(t, nodes[3], attachBackup, errcode.BadArguments, "Their IDs: 'all'")
	expectError(t, nodes[0], "ALTER TABLE t ON CLUSTER main ATTACH BACKUP 'nightly'", errcode.BadArguments, "Their IDs: 'all'")
	expectResult(t, nodes[0], selectAllIDs, "10, 20")
}

func testRewrittenPartition(t *testing.T, node *clustertest.Node) {
	const rewrite = "INSERT INTO t VALUES (1, 20)"
	for _, statements := range [][]string{
		{"ALTER TABLE t DROP PARTITION 1", rewrite, "ALTER TABLE t DROP PARTITION 2"},
		{"TRUNCATE TABLE t", rewrite},
		{"ALTER TABLE t DETACH PARTITION 1"},
	} {
		runStatements(t, node, statements...)
		expectError(t, node, attachBackup, errcode.BadArguments, "Their IDs: '1'")
	}
	runStatements(t, node, "ALTER TABLE t ATTACH PARTITION 1")
	expectResult(t, node, selectAllIDs, "20")

	// Newer rows need no setting once the partition has all rows of the backup.
	runStatements(t, node, attachBackup+" SETTINGS allow_non_empty_tables = 1", attachBackup, "ALTER TABLE t DROP PARTITION 2", attachBackup+" PARTITION 2")
	expectResult(t, node, selectAllIDs, "1, 2, 3, 20")
}

func testErasedPartition(t *testing.T, node *clustertest.Node) {
	runStatements(t, node, "ALTER TABLE t DROP PARTITION 2")
	expectError(t, node, attachBackup, errcode.BadArguments, "erased on purpose")
	runStatements(t, node, "INSERT INTO t VALUES (3, 30)") // The correction is in another partition.
	expectError(t, node, attachBackup, errcode.BadArguments, "Their IDs: '2'")
	runStatements(t, node, "ALTER TABLE t DROP PARTITION 1", attachBackup+" PARTITION 1", attachBackup+" PARTITION 1")
	expectResult(t, node, selectAllIDs, "1, 2, 30")

	// An unfinished load into an empty table continues, but not once a drop can have followed it.
	runStatements(t, node, "TRUNCATE TABLE t", attachBackup+" PARTITION 1", attachBackup, "ALTER TABLE t DROP PARTITION 2")
	expectError(t, node, attachBackup, errcode.BadArguments, "erased on purpose")
	runStatements(t, node, attachBackup+" PARTITION 1, PARTITION ID '2'")
	expectResult(t, node, selectAllIDs, "1, 2, 3")
}

func testLateBackupRequest(t *testing.T, node, paused *clustertest.Node) {
	for _, command := range []string{"ATTACH BACKUP", "FREEZE WITH NAME", "UNFREEZE WITH NAME"} {
		runStatements(t, node, "ALTER TABLE t ON CLUSTER main FREEZE WITH NAME 'nightly'")
		require.NoError(t, paused.Pause())
		_, err := node.Execute(t, client.Request{Query: fmt.Sprintf("ALTER TABLE t ON CLUSTER main %s 'nightly' SETTINGS receive_timeout = 1", command)})
		runStatements(t, node, "TRUNCATE TABLE t")
		require.NoError(t, paused.Resume())
		if err == nil {
			t.Fatalf("%s succeeded without %s", command, paused.Name)
		}
		runStatements(t, node, "SYSTEM SYNC REPLICA ON CLUSTER main t")
		expectResult(t, node, selectAllIDs, "")
		runStatements(t, paused, attachBackup)
		expectResult(t, node, selectAllIDs, "1, 2, 3")
	}
}
