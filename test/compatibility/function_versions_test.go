package compatibility

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDefinitionsOfPreviousReleaseKeepTheirMeaning(t *testing.T) {
	const columns = " (s String, day Date, midnight UInt32 DEFAULT toUnixTimestamp(day, 'Europe/Berlin'), note String) PARTITION BY toYYYYMM(toDateTime64OrZero(s, 3)) ORDER BY s"
	const values = " (s, day) SETTINGS insert_shard_id = 1 VALUES ('1706695200123', 0)"
	released := clustertest.GetReleasedBinary(t)
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Binary: released})
	node := cluster.Nodes[0]
	restartNodes := func(binary string) {
		for _, replica := range cluster.Nodes {
			replica.Kill()
			replica.Command[0] = binary
		}
		require.NoError(t, cluster.StartAll(t.Context()))
	}
	createAndFill := func(name string) {
		runStatements(t, node, "CREATE TABLE IF NOT EXISTS "+name+columns, "INSERT INTO "+name+values,
			"CREATE TABLE IF NOT EXISTS "+name+"_all AS "+name+" ENGINE = Distributed(main, default, "+name+")")
	}
	requireVersion := func(name, expected string) {
		t.Helper()
		runStatements(t, node, "INSERT INTO "+name+values, "SYSTEM SYNC REPLICA "+name)
		node.WaitForResult(t, "SELECT DISTINCT midnight, (SELECT groupUniqArray(partition_id) FROM system.parts WHERE table = '"+name+"') FROM "+name+"_all", expected)
	}
	createAndFill("released")
	restartNodes(clustertest.GetBinary(t))
	createAndFill("unfinalized")
	runStatements(t, node, "ALTER TABLE unfinalized DROP COLUMN note", "SYSTEM SYNC REPLICA ON CLUSTER main unfinalized", "OPTIMIZE TABLE unfinalized FINAL")
	restartNodes(released) // It must read the definitions, and the rewritten part.
	requireVersion("unfinalized", "82800\t['197001']")
	node.WaitForResult(t, "SELECT count() FROM unfinalized", "2")

	restartNodes(clustertest.GetBinary(t))
	cluster.FinalizeUpgrade(t)
	createAndFill("finalized")
	requireVersion("finalized", "0\t['202401']")
	status := clustertest.RunCommand(t, "status", "--wait", "1m", "--config", cluster.ConfigPath)
	require.Contains(t, status.Stdout, "is HEALTHY")
	for _, name := range []string{"released", "unfinalized"} {
		requireVersion(name, "82800\t['197001']")
		runStatements(t, node, "SELECT count() FROM "+name, "TRUNCATE TABLE "+name)
		require.Contains(t, status.Stdout, "NOTICE default."+name+": functions of an earlier release")
	}
}
