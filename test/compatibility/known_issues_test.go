package compatibility

import (
	"fmt"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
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
	cluster := startCluster(t, shardCount)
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
