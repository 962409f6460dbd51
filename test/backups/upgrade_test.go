package backups

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

func (f *fixture) restartWithBinary(binary string, nodes ...*clustertest.Node) {
	for _, node := range nodes {
		node.Kill()
		node.Command[0] = binary
		clustertest.StartNodes(f.t, node)
	}
}

func TestBackupsThroughUpgradeFromVersion4(t *testing.T) {
	t.Parallel()
	directory, released := t.TempDir(), clustertest.GetVersion4Binary(t)
	f := startFixtureWithOptions(t, localcluster.Options{Binary: released, Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: directory}}
	}})
	f.runStatements("CREATE DATABASE live", "CREATE TABLE live.t "+eventColumns,
		"CREATE MATERIALIZED VIEW live.v ENGINE = SummingMergeTree ORDER BY day AS SELECT day, count() AS events FROM live.t GROUP BY day")
	livePath := f.backUpDuringInserts("live")
	f.createPeople("t")
	f.runStatements("DELETE FROM live.t WHERE day = 1 SETTINGS mutations_sync = 2", "BACKUP TABLE t TO File('released')", "DELETE FROM t WHERE id = 1 SETTINGS mutations_sync = 2")

	// Before finalization, the markers prove the destination, and the release reads all that this build writes.
	f.restartWithBinary(clustertest.GetBinary(t), f.node)
	f.runStatements("BACKUP TABLE t TO File('mixed') SETTINGS base_backup = File('released')")
	mount := unmountDirectory(t, directory)
	f.requireError("DELETE FROM t WHERE id = 2", errcode.Unfinished, "is not mounted")
	mount()
	f.requireRestoredIDs("t", "File('mixed')", "[3,4]")
	f.restartWithBinary(released, f.node)
	f.requireRestoredIDs("t", "File('mixed')", "[3,4]")

	f.restartWithBinary(clustertest.GetBinary(t), f.Nodes...)
	f.FinalizeUpgrade(t)
	f.runStatements("BACKUP TABLE t TO File('finalized') SETTINGS base_backup = File('mixed')", "DELETE FROM t WHERE id = 3", "INSERT INTO t VALUES (1)", "BACKUP TABLE t TO File('last')")
	for _, cluster := range []*fixture{f, startFixture(t, 1, directory)} {
		for path, expected := range map[string]string{"released": "[4]", "mixed": "[4]", "finalized": "[4]", "last": "[1,4]"} {
			cluster.requireRestoredIDs("t", "File('"+path+"')", expected)
		}
		cluster.runStatements("RESTORE DATABASE live AS live2 FROM File('" + livePath + "')")
		cluster.requireResult("SELECT countIf(day = 1), count() > 0, count() * 3 / 2 = (SELECT sum(events) FROM live2.v) FROM live2.t", "0\t1\t1")
	}
}
