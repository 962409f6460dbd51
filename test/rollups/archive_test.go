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

// HANG-203. No archive could store the row, so every later drop and DELETE would fail.
func TestInsertFailsForKeyOfTarget(t *testing.T) {
	node := clustertest.Start(t, localcluster.Options{}).Nodes[0]
	runAll(t, node, createEvents,
		"CREATE MATERIALIZED VIEW by_partition ENGINE = MergeTree PARTITION BY intDiv(1, user) ORDER BY user AS SELECT user FROM events",
		"CREATE MATERIALIZED VIEW by_order ENGINE = SummingMergeTree ORDER BY intDiv(1, campaign) AS SELECT campaign, count() AS total FROM events GROUP BY campaign")
	expectErrors(t, node, map[string]string{
		"INSERT INTO events VALUES ('2027-03-01', 1, 1), ('2027-03-01', 1, 0)": "by_partition",
		"INSERT INTO events VALUES ('2027-03-01', 0, 1)":                       "by_order",
	})
	runAll(t, node, "INSERT INTO events VALUES ('2027-03-01', 1, 1)", "TRUNCATE TABLE events")
	expectResult(t, node, "SELECT (SELECT count() FROM by_partition), (SELECT sum(total) FROM by_order)", "1 1")
}
