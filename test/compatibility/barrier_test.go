package compatibility

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func startUpgradedCluster(t *testing.T) *clustertest.Cluster {
	t.Helper()
	cluster := startArchive(t, 1, "testdata/version2.zip")
	syncReplicas(t, cluster)
	return cluster
}

func startArchive(t *testing.T, shardCount int, path string) *clustertest.Cluster {
	t.Helper()
	cluster := startCluster(t, shardCount)
	return restoreArchive(t, cluster, loadArchive(t, cluster, path))
}

// startWithBarrier upgrades an archive directly to this build.
func startWithBarrier(t *testing.T, shardCount int, path string) *clustertest.Cluster {
	t.Helper()
	cluster := startCluster(t, shardCount)
	return restoreArchive(t, cluster, extractArchive(t, cluster, path))
}

func restoreArchive(t *testing.T, cluster *clustertest.Cluster, snapshotPath string) *clustertest.Cluster {
	t.Helper()
	require.NoError(t, cluster.RestoreSnapshot(t.Context(), snapshotPath))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	runRestore(t, cluster)
	return cluster
}

// upgradePath is a way in which the data of 7db1556 or 9e569eb reaches this build.
type upgradePath struct {
	loadArchive func(t *testing.T, cluster *clustertest.Cluster, path string) (snapshotPath string)
	hasBarrier  bool
}

func runOnUpgradePaths(t *testing.T, run func(*testing.T, upgradePath)) {
	t.Run("direct", func(t *testing.T) { run(t, upgradePath{extractArchive, true}) })
	t.Run("through 76083bc", func(t *testing.T) { run(t, upgradePath{loadArchive, false}) })
}

// requireRetries requires that each request is a duplicate, or meets the barrier if that applies to it.
func (u upgradePath) requireRetries(t *testing.T, node *clustertest.Node, requests ...client.Request) {
	t.Helper()
	for _, request := range requests {
		if u.hasBarrier && request.Token == "" {
			requireBarrier(t, node, request)
		} else if !node.MustExecuteWithRetries(t, request).Duplicate {
			t.Fatalf("%q with token %q is not a duplicate", request.Query, request.Token)
		}
	}
}

func requireBarrier(t *testing.T, node *clustertest.Node, request client.Request) {
	t.Helper()
	clustertest.WaitUntil(t, "the barrier refuses the insert", func() error {
		_, err := node.Execute(t, request)
		if !client.IsRetryable(err) {
			t.Fatalf("%.100s: error %v, expected code %d", request.Query, err, errcode.TableIsReadOnly)
		}
		if errcode.Is(err, errcode.TableIsReadOnly) && strings.Contains(err.Error(), "lodestone upgrade finalize") {
			return nil
		}
		return err
	})
}

// waitForBarrierNotice waits until `lodestone status` names the barrier, or has stopped naming it (OTHER-204).
func waitForBarrierNotice(t *testing.T, cluster *clustertest.Cluster, isExpected bool) {
	t.Helper()
	clustertest.WaitUntil(t, fmt.Sprint("the presence of the barrier in the status is ", isExpected), func() error {
		output := strings.Join(strings.Fields(clustertest.RunCommand(t, "status", "--config", cluster.ConfigPath).Stdout), " ")
		if output == "" || strings.Contains(output, "refuse inserts without a token") != isExpected {
			return fmt.Errorf("status: %s", output)
		}
		return nil
	})
}

func TestBarrierRefusesInsertsWithoutTokenUntilFinalization(t *testing.T) {
	for _, name := range []string{"version1.zip", "version2.zip"} {
		t.Run(name, func(t *testing.T) {
			cluster := startWithBarrier(t, 1, filepath.Join("testdata", name))
			replaced := cluster.Nodes[2]
			syncReplicas(t, cluster)
			replaced.Kill()
			require.NoError(t, replaced.Erase())
			require.NoError(t, replaced.Start(t.Context()))
			require.NoError(t, cluster.Nodes[1].Restart(t.Context()))
			syncReplicas(t, cluster)
			for _, node := range cluster.Nodes {
				requireBarrier(t, node, buildInsert(firstAlteredBatch))
				requireBarrier(t, node, buildInsert(batchCount))
				if !node.MustExecuteWithRetries(t, buildInsert(batchCount-1)).Duplicate {
					t.Error("the retry with a stored token is not a duplicate")
				}
			}
			requireRows(t, cluster, listExpectedRows(batchCount, 0))
			waitForBarrierNotice(t, cluster, true)

			cluster.FinalizeUpgrade(t)
			waitForBarrierNotice(t, cluster, false)
			requireDuplicates(t, cluster, batchCount, batchCount+1, false)
			requireDuplicates(t, cluster, batchCount-1, batchCount+1, true)
			requireRows(t, cluster, listExpectedRows(batchCount+1, 0))
			// The record has no digest, so the insert can also be a constructed collision.
			requireDuplicates(t, cluster, firstAlteredBatch, firstAlteredBatch+1, false)
			requireDuplicates(t, cluster, firstAlteredBatch, firstAlteredBatch+1, true)
		})
	}
}

// The stored record covers only values, so it is also that of its batch in Native, with a string for the column time.
func TestBarrierRefusesRetryAcrossUpgradeAndAlter(t *testing.T) {
	node := startWithBarrier(t, 1, "testdata/version2.zip").Nodes[0]
	selectBatch := fmt.Sprintf("FROM %s WHERE intDiv(id, %d) = %d", table, rowsPerBatch, firstAlteredBatch)
	query := fmt.Sprintf("SELECT id, day, replaceRegexpAll(toString(time), '[-: ]', '') AS time, %s, note FROM (SELECT * %s) ORDER BY id",
		strings.TrimPrefix(suppliedColumns, "id, day, time, "), selectBatch)
	retry := client.Request{Query: "INSERT INTO " + table + " FORMAT Native", Data: node.MustExecuteWithRetries(t, client.Request{Query: query, Format: "Native"}).Body}
	runStatements(t, node, "ALTER TABLE "+table+" DROP COLUMN time")
	requireBarrier(t, node, retry)
	node.WaitForResult(t, "SELECT count() "+selectBatch, fmt.Sprint(rowsPerBatch))
}

// The window of the table is one insert, and only shard 1 has had any.
func TestBarrierEndsWithWindow(t *testing.T) {
	node := startWithBarrier(t, 2, "testdata/windows/version2.zip").Nodes[0]
	const insert = "INSERT INTO retried" + tokenlessValues
	requireBarrier(t, node, client.Request{Query: insert})
	runStatements(t, node, "CREATE TABLE later AS retried", "INSERT INTO later"+tokenlessValues)
	for shardID := 1; shardID <= 2; shardID++ {
		runStatements(t, node, fmt.Sprintf("INSERT INTO retried SETTINGS insert_deduplicate = 0, insert_shard_id = %d VALUES (1)", shardID))
	}
	runStatements(t, node, insert, insert)
	requireValues(t, node, "retried", "[1,1,7,8]")
}

// The table is from 9e569eb, and its fence is within the window.
func TestUpgradeThroughPreviousReleaseHasNoBarrier(t *testing.T) {
	cluster := startCluster(t, 1)
	snapshotPath, binary := extractArchive(t, cluster, "testdata/version2.zip"), cluster.Nodes[0].Command[0]
	for _, node := range cluster.Nodes {
		node.Command[0] = clustertest.GetReleasedBinary(t)
	}
	require.NoError(t, cluster.RestoreSnapshot(t.Context(), snapshotPath))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	for index, node := range cluster.Nodes {
		syncReplicas(t, cluster)
		node.Command[0] = binary
		require.NoError(t, node.Restart(t.Context()))
		request := buildInsert(batchCount + 2*index)
		node.MustExecuteWithRetries(t, request)
		for _, other := range cluster.Nodes {
			if !other.MustExecuteWithRetries(t, request).Duplicate || !other.MustExecuteWithRetries(t, buildInsert(firstAlteredBatch)).Duplicate {
				t.Errorf("after the upgrade of %s, a retry through %s is not a duplicate", node.Name, other.Name)
			}
		}
	}
}
