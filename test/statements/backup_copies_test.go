package statements

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// One node keeps a backup from before a correction and an erasure, under the name of a later backup of another node.
func TestLoadRefusesCopiesOfShardThatDiffer(t *testing.T) {
	t.Parallel()
	const syncReplicas = "SYSTEM SYNC REPLICA ON CLUSTER main t"
	nodes := clustertest.Start(t, localcluster.Options{}).Nodes
	runStatements(t, nodes[0], "CREATE TABLE t (id UInt32) PARTITION BY intDiv(id, 10) ORDER BY id", "INSERT INTO t VALUES (10), (20), (30)", "INSERT INTO t VALUES (31)",
		freezeTable, "ALTER TABLE t DROP PARTITION 1", "ALTER TABLE t DROP PARTITION 2", "INSERT INTO t VALUES (11)", "OPTIMIZE TABLE t", syncReplicas)
	runStatements(t, nodes[1], freezeTable, "TRUNCATE TABLE t")
	for _, suffix := range []string{"", " SETTINGS allow_non_empty_tables = 1"} {
		expectError(t, nodes[2], attachBackupOnCluster+suffix, errcode.BadArguments, "differ in the partition IDs '1', '2'")
	}
	expectError(t, nodes[2], attachBackupOnCluster+" PARTITION 3, PARTITION 4", errcode.NoSuchDataPart, "no rows in the partition IDs '4'")
	expectResult(t, nodes[2], selectAllIDs, "")
	runStatements(t, nodes[2], attachBackupOnCluster+" PARTITION 3") // A merge is no difference.
	expectResult(t, nodes[2], selectAllIDs, "30, 31")
	runStatements(t, nodes[0], "ALTER TABLE t UNFREEZE WITH NAME 'nightly'", attachBackupOnCluster+" PARTITION 1")
	expectResult(t, nodes[2], selectAllIDs, "11, 30, 31")
}
