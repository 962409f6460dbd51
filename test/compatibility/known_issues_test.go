package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// These tests are expected failures. Each requires the wrong result for a stored insert, and the correct one for an insert of this build.

func startUpgradedCluster(t *testing.T) *clustertest.Cluster {
	t.Helper()
	cluster := startArchive(t, 1, "testdata/version2.zip")
	syncReplicas(t, cluster)
	return cluster
}

func startArchive(t *testing.T, shardCount int, path string) *clustertest.Cluster {
	t.Helper()
	return restoreArchive(t, startCluster(t, shardCount), path)
}

func restoreArchive(t *testing.T, cluster *clustertest.Cluster, path string) *clustertest.Cluster {
	t.Helper()
	require.NoError(t, cluster.RestoreSnapshot(t.Context(), loadArchive(t, cluster, path)))
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Start(t.Context()))
	}
	runRestore(t, cluster)
	return cluster
}

// The stored record covers only values, so it is also that of its batch in Native, with a string for the column time.
func TestExpectedFailureRetryAcrossUpgradeAndAlterIsDoubled(t *testing.T) {
	node := startUpgradedCluster(t).Nodes[0]
	const storedBatch, newBatch = firstAlteredBatch, batchCount
	selectBatch := func(columns string, batch int) string {
		return fmt.Sprintf("SELECT %s FROM %s WHERE intDiv(id, %d) = %d", columns, table, rowsPerBatch, batch)
	}
	bodies := map[int][]byte{}
	for _, batch := range []int{storedBatch, newBatch} {
		query := fmt.Sprintf("SELECT id + %d AS id, day, replaceRegexpAll(toString(time), '[-: ]', '') AS time, %s, note FROM (%s) ORDER BY id",
			(batch-storedBatch)*rowsPerBatch, strings.TrimPrefix(suppliedColumns, "id, day, time, "), selectBatch("*", storedBatch))
		bodies[batch] = node.MustExecuteWithRetries(t, client.Request{Query: query, Format: "Native"}).Body
	}
	insertBatch := func(batch, expectedRowCount int) {
		t.Helper()
		node.Insert(t, table, "Native", "", bodies[batch])
		if actual := node.Query(t, selectBatch("count()", batch)); actual != fmt.Sprint(expectedRowCount) {
			t.Fatalf("batch %d has %s rows, expected %d; %d are correct", batch, actual, expectedRowCount, rowsPerBatch)
		}
	}
	insertBatch(storedBatch, rowsPerBatch)
	insertBatch(newBatch, rowsPerBatch)
	node.Query(t, "ALTER TABLE "+table+" DROP COLUMN time")
	insertBatch(newBatch, rowsPerBatch)
	insertBatch(storedBatch, 2*rowsPerBatch)
}

// The archive was written with more memory, so its last batch began at another row.
func TestExpectedFailureLargeRetryAcrossUpgradeAndLowerMemoryLimitIsDoubled(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Restore: config.RestoreManual, NodeCores: 2, Configure: func(cluster *config.Config) {
		cluster.ClusterID, cluster.Limits.MemoryMiB = "compatibility", 320
	}})
	node := restoreArchive(t, cluster, "testdata/identities/version2.zip").Nodes[0]
	inserts := listIdentityTables(t)[0].inserts
	if !node.MustExecuteWithRetries(t, inserts[0]).Duplicate {
		t.Error("the retry of a small insert was stored")
	}
	const largeRowCount = 1_100_000
	for range 2 {
		node.MustExecuteWithRetries(t, inserts[len(inserts)-1])
		actual := node.MustExecuteWithRetries(t, client.Request{Query: "SELECT count() FROM batches WHERE day = 0"}).Text()
		if actual != fmt.Sprint(2*largeRowCount) {
			t.Errorf("%s rows, expected the %d of the known issue; %d are correct", actual, 2*largeRowCount, largeRowCount)
		}
	}
}
