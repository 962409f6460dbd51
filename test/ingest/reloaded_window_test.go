package ingest_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// checkConfirmedRowCount is checkRowCount for a cluster that can be electing a leader. It retries errors, but not a wrong count.
func checkConfirmedRowCount(t *testing.T, node *clustertest.Node, description string, expected int) {
	t.Helper()
	request := client.Request{Query: "SELECT count() FROM t SETTINGS select_sequential_consistency = 1"}
	if actual := node.MustExecuteWithRetries(t, request).Text(); actual != fmt.Sprint(expected) {
		t.Errorf("%s: %s rows, expected %d", description, actual, expected)
	}
}

// Both inserts into partition 1 are voided. Only the second is still within its window.
func TestReturnOfVoidedRowsKeepsTheirWindow(t *testing.T) {
	t.Parallel()
	for _, source := range []string{"backup", "salvage"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			cluster := clustertest.Start(t, localcluster.Options{})
			node := cluster.Nodes[0]
			replaceTable(t, node, "(n UInt8) PARTITION BY n % 2 ORDER BY n SETTINGS replicated_deduplication_window = 2")
			for _, value := range []int{1, 2, 4, 6, 3} {
				runStatements(t, node, fmt.Sprintf("INSERT INTO t VALUES (%d)", value))
			}
			runStatements(t, node, "OPTIMIZE TABLE t FINAL", "ALTER TABLE t FREEZE WITH NAME 'nightly'")
			path, content := voidMergedPartition(t, cluster)
			checkConfirmedRowCount(t, node, "after the void", 3)
			if source == "backup" {
				runStatements(t, node, "ALTER TABLE t ATTACH BACKUP 'nightly' PARTITION 1")
			} else {
				node.Kill()
				require.NoError(t, os.WriteFile(path, content, 0o600))
				require.NoError(t, cluster.StartAll(t.Context()))
			}
			node.WaitForResult(t, "SELECT count() FROM t", "5")
			runStatements(t, node, "INSERT INTO t VALUES (3)", "SYSTEM SYNC REPLICA t")
			checkConfirmedRowCount(t, node, "a retry within the window", 5)
			runStatements(t, node, "INSERT INTO t VALUES (1)", "SYSTEM SYNC REPLICA t")
			checkConfirmedRowCount(t, node, "an equal insert after the window", 6)
		})
	}
}

func TestLoadDetectsRewriteThatReturnedAfterVoid(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2})
	newer, older := cluster.Nodes[0], cluster.Nodes[3]
	const freeze, load = "ALTER TABLE t FREEZE WITH NAME 'nightly'", "ALTER TABLE t ATTACH BACKUP 'nightly' PARTITION 1"
	replaceTable(t, older, "(n UInt8) PARTITION BY n % 2 ORDER BY n")
	runStatements(t, older, "INSERT INTO t SETTINGS insert_shard_id = 2 VALUES (1)", freeze, "ALTER TABLE t DROP PARTITION 1")
	runStatements(t, newer, "INSERT INTO t SETTINGS insert_shard_id = 1 VALUES (3)", freeze)
	voidMergedPartition(t, cluster)
	runStatements(t, newer, load, "SYSTEM SYNC REPLICA ON CLUSTER main t")
	checkRefusal(t, older, client.Request{Query: load}, errcode.BadArguments, "Their IDs: '1'")
	checkConfirmedRowCount(t, older, "after the refused load", 1)
}

// voidMergedPartition deletes and voids the only part of partition 1 of table t in shard 1. It returns the file of the first node.
func voidMergedPartition(t *testing.T, cluster *clustertest.Cluster) (path string, content []byte) {
	t.Helper()
	var paths []string
	for _, replica := range cluster.Nodes[:3] {
		runStatements(t, replica, "SYSTEM SYNC REPLICA t")
		clustertest.WaitUntil(t, "only the merged part remains", func() error {
			matches, err := filepath.Glob(filepath.Join(replica.DataDirectory, "tables", "*", "parts", "1_*"))
			if len(matches) != 1 {
				return fmt.Errorf("partition 1 has the files %v", matches)
			}
			paths = append(paths, matches[0])
			return err
		})
	}
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for index, replica := range cluster.Nodes[:3] {
		replica.Kill()
		require.NoError(t, os.Remove(paths[index]))
	}
	require.NoError(t, cluster.StartAll(t.Context()))
	waitForRestore(t, cluster, "--void-missing", "--keep-unproven")
	runStatements(t, cluster.Nodes[0], "SYSTEM SYNC REPLICA t")
	return paths[0], content
}

func TestReloadedRowsKeepTheirWindowAfterVoid(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	replaceTable(t, node, "(n UInt8) PARTITION BY n % 2 ORDER BY n SETTINGS replicated_deduplication_window = 2")
	for _, value := range []int{1, 2, 4, 6, 3} {
		runStatements(t, node, fmt.Sprintf("INSERT INTO t VALUES (%d)", value))
	}
	runStatements(t, node, "ALTER TABLE t FREEZE WITH NAME 'first'", "ALTER TABLE t DROP PARTITION 1", "ALTER TABLE t ATTACH BACKUP 'first' PARTITION 1",
		"OPTIMIZE TABLE t FINAL", "ALTER TABLE t FREEZE WITH NAME 'second'")
	voidMergedPartition(t, cluster)
	checkConfirmedRowCount(t, node, "after the void", 3)
	runStatements(t, node, "ALTER TABLE t ATTACH BACKUP 'second' PARTITION 1", "INSERT INTO t VALUES (3)", "SYSTEM SYNC REPLICA t")
	checkConfirmedRowCount(t, node, "a retry within the window", 5)
	runStatements(t, node, "INSERT INTO t VALUES (1)", "SYSTEM SYNC REPLICA t")
	checkConfirmedRowCount(t, node, "an equal insert after the window", 6)
}
