package rollups

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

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

// HANG-203. It is correct that the statement succeeds.
func TestExpectedFailureDeleteFromSourceOfViewNeedsEveryReplica(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	node := cluster.Nodes[0]
	runAll(t, node, createEvents, createDays, createView)
	cluster.Nodes[2].Kill()
	runAll(t, node, buildInsert(0))
	_, err := node.Execute(t, client.Request{Query: "DELETE FROM events WHERE user = 1"})
	require.Contains(t, fmt.Sprint(err), "was not executed", "needs every replica")
}
