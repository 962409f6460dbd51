package compatibility

import (
	"fmt"
	"path/filepath"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// buildBatch returns the insert of ten rows with day 1 that the unfinished archive's writer has sent.
func buildBatch(tableName string, batch int, token string) client.Request {
	query := fmt.Appendf(nil, "INSERT INTO %s (batch, day, value) FORMAT CSV\n", tableName)
	for row := range 10 {
		query = fmt.Appendf(query, "%d,1,%d\n", batch, batch*1000+row)
	}
	return client.Request{Query: string(query), Token: token}
}

// The archive holds two shards of 7db1556 after SIGKILL, and no registry. A batch has ten rows. Its tables:
//
//   - forked: batch 0. Batches 1 to 3 await salvage on s2r1, and the partition of batch 2 was dropped after the fork.
//   - pending: days 1 to 3. Shard 2 was down for the drop of day 1, the detach of day 2, and ADD COLUMN.
//   - dropped, unstarted: shard 2 was down for DROP TABLE and CREATE TABLE.
//   - archived: days 1 to 3 in backup b. Then day 1 was detached, and days 3 to 39 were dropped.
//   - refused, refused_all: clauses that new DDL refuses, and keys whose functions have changed. Batches 0 to 3 have their
//     number as the token, and batch 4 has none.
func TestUnfinishedOperationsComplete(t *testing.T) {
	runOnUpgradePaths(t, verifyUnfinishedArchive)
}

func verifyUnfinishedArchive(t *testing.T, upgrade upgradePath) {
	cluster := startCluster(t, 2)
	upgrade.loadArchive(t, cluster, filepath.Join("testdata", "unfinished", "version1.zip"))
	for _, coordinator := range cluster.Coordinators {
		require.NoError(t, coordinator.Erase())
	}
	require.NoError(t, cluster.StartAll(t.Context()))
	wipeAndRestore(t, cluster)

	node := cluster.Nodes[0]
	node.WaitForResult(t, "SELECT batch, count() FROM forked GROUP BY batch ORDER BY batch", "0\t10\n1\t10\n3\t10")
	requireResult(t, cluster, "SHOW TABLES", "archived\nforked\npending\nrefused\nrefused_all\nunstarted")
	requireResult(t, cluster, "SELECT day, added, count() FROM pending GROUP BY day, added", "3\t7\t20")
	requireResult(t, cluster, "SELECT day, count() FROM archived GROUP BY day", "2\t20")

	node.Query(t, "ALTER TABLE pending ATTACH PARTITION 2")
	node.Query(t, "ALTER TABLE archived ATTACH PARTITION 1")
	node.Query(t, "ALTER TABLE archived ON CLUSTER main ATTACH BACKUP 'b' PARTITION 3 SETTINGS backup_row_count = 60")
	node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO unstarted SETTINGS insert_shard_id = 2 VALUES (1, 1, 1)", Token: "new"})
	node.Query(t, "ALTER TABLE refused MODIFY COMMENT 'altered'")
	for batch, token := range []string{"0", "1", "2", "3", ""} {
		upgrade.requireRetries(t, node, buildBatch("refused_all", batch, token))
	}
	node.MustExecuteWithRetries(t, buildBatch("refused_all", 5, "5"))
	node.Query(t, "OPTIMIZE TABLE refused FINAL")
	node.Query(t, "CREATE TABLE copied AS refused")
	for name, rowCount := range map[string]int{"pending": 40, "archived": 60, "unstarted": 1, "refused_all": 60} {
		requireResult(t, cluster, "SELECT count(), uniqExact(value) FROM "+name, fmt.Sprintf("%d\t%[1]d", rowCount))
	}
}
