package ingest_test

import (
	"errors"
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

// The repeats of a second insert end its window, and so that of the first, before every journal is lost.
func TestRestoreFromPartsDoesNotRestartWindow(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n SETTINGS replicated_deduplication_window_seconds = 3")
	node.Query(t, "INSERT INTO t VALUES (1)")
	node.Query(t, "INSERT INTO t VALUES (2)")
	clustertest.WaitUntil(t, "the window passes", func() error {
		if node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t VALUES (2)"}); node.Query(t, "SELECT count() FROM t") != "3" {
			return errors.New("the insert is a duplicate")
		}
		return nil
	})
	restoreFromParts(t, cluster)
	node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t VALUES (1)"})
	checkRowCount(t, node, "an equal insert after the restore", 4)
}

// restoreFromParts restarts the nodes of cluster without their journals and the registry, and restores table t.
func restoreFromParts(t *testing.T, cluster *clustertest.Cluster) {
	t.Helper()
	cluster.Nodes[0].Query(t, "SYSTEM SYNC REPLICA ON CLUSTER main t")
	for _, replica := range cluster.Nodes {
		replica.Kill()
		require.NoError(t, os.RemoveAll(filepath.Join(replica.DataDirectory, "journal")))
	}
	_, err := cluster.WipeRegistry(t.Context(), "")
	require.NoError(t, err)
	require.NoError(t, cluster.StartAll(t.Context()))
	waitForRestore(t, cluster, "--from-parts")
}

func waitForRestore(t *testing.T, cluster *clustertest.Cluster, flags ...string) {
	t.Helper()
	clustertest.WaitUntil(t, "the restore succeeds", func() error {
		if result := clustertest.RunCommand(t, append([]string{"restore", "--config", cluster.ConfigPath}, flags...)...); result.ExitCode != 0 {
			return fmt.Errorf("%+v", result)
		}
		return nil
	})
}

// Both merged parts span all inserts, so their names do not order them.
func TestRestoreFromPartsKeepsWindowOfInsertCount(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	replaceTable(t, node, "(n UInt8) PARTITION BY n % 2 ORDER BY n SETTINGS replicated_deduplication_window = 3")
	for _, rows := range []string{"(10), (11)", "(1)", "(2)", "(4)", "(12), (13)"} {
		runStatements(t, node, "INSERT INTO t VALUES "+rows)
	}
	runStatements(t, node, "OPTIMIZE TABLE t FINAL")
	restoreFromParts(t, cluster)
	checkAmbiguousRepeat(t, node, "INSERT INTO t VALUES (2)") // A third insert can have been dropped.
	runStatements(t, node, "SYSTEM SYNC REPLICA t")
	checkRowCount(t, node, "a retry after two other inserts", 7)
	runStatements(t, node, "INSERT INTO t VALUES (1)", "SYSTEM SYNC REPLICA t")
	checkRowCount(t, node, "an equal insert after three others", 8)
}

func TestRestoreFromPartsKeepsWindowOfOneInsert(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	replaceTable(t, node, "(n UInt8) ORDER BY n SETTINGS replicated_deduplication_window = 1")
	runStatements(t, node, "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)")
	checkRowCount(t, node, "one insert ends the window", 3)
	restoreFromParts(t, cluster)
	runStatements(t, node, "INSERT INTO t VALUES (1)", "SYSTEM SYNC REPLICA t")
	checkRowCount(t, node, "an equal insert after the restore", 4)
}

// The two inserts that have ended the window leave no file.
func TestFromPartsRefusesEqualInsertAfterDrop(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	replaceTable(t, node, "(n UInt8) PARTITION BY n % 2 ORDER BY n SETTINGS replicated_deduplication_window = 2")
	runStatements(t, node, "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "INSERT INTO t VALUES (4)", "ALTER TABLE t DROP PARTITION 0")
	for _, replica := range cluster.Nodes {
		runStatements(t, replica, "SYSTEM SYNC REPLICA t")
		clustertest.WaitUntil(t, "the dropped parts are deleted", func() error {
			paths, err := filepath.Glob(filepath.Join(replica.DataDirectory, "tables", "*", "parts", "0_*"))
			if len(paths) > 0 {
				return fmt.Errorf("%v remain", paths)
			}
			return err
		})
	}
	restoreFromParts(t, cluster)
	checkAmbiguousRepeat(t, node, "INSERT INTO t VALUES (1)")
	runStatements(t, node, "INSERT INTO t VALUES (6)", "INSERT INTO t VALUES (8)", "INSERT INTO t VALUES (1)", "SYSTEM SYNC REPLICA t")
	checkRowCount(t, node, "an equal insert one window after the restore", 4)
}

func checkAmbiguousRepeat(t *testing.T, node *clustertest.Node, insert string) {
	t.Helper()
	checkRefusal(t, node, client.Request{Query: insert}, errcode.IncorrectData, "unknown whether their deduplication window has ended")
}
