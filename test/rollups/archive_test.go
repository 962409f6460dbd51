package rollups

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// HANG-203. Each replica is down once, because the table version selects the one that writes the archive.
func TestStatementsArchiveWithoutOneReplica(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	runAll(t, cluster.Nodes[0], createEvents, createDays, createView)
	statements := []string{"DELETE FROM events WHERE campaign < 3", "TRUNCATE TABLE events", "DELETE FROM days WHERE campaign = 3"}
	for index, stopped := range cluster.Nodes {
		node := cluster.Nodes[(index+1)%len(cluster.Nodes)]
		runAll(t, node, buildInsert(2*index))
		runAll(t, stopped, "SYSTEM SYNC REPLICA events")
		stopped.Kill()
		runAll(t, node, buildInsert(2*index+1), statements[index])
		expectedTotals := formatTotals(2*index + 2)
		expectResult(t, node, readTotals, expectedTotals)
		if index == 1 { // The restore must not adopt the history that lacks the archive.
			_, err := cluster.WipeRegistry(t.Context(), "/")
			require.NoError(t, err)
		}
		require.NoError(t, stopped.Start(t.Context()))
		expectResult(t, stopped, readTotals+" SETTINGS read_scope = 'replica'", expectedTotals)
		expectResult(t, stopped, "SELECT count() FROM events", []string{"0", "0", "40"}[index])
	}
}
