package compatibility

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// A producer that was told the offsets of another would skip its own records.
func TestNullTablesOfVersion4RefuseStreamOfOther(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetVersion4Binary(t), Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: directory}}
	}})
	runStatements := func(statements ...string) {
		t.Helper()
		for _, statement := range statements {
			cluster.Nodes[0].MustExecuteWithRetries(t, client.Request{Query: statement})
		}
	}
	batchCount := 0
	sendBatch := func(table, name string, offset int) error {
		batchCount++
		_, err := cluster.Nodes[batchCount%len(cluster.Nodes)].ExecuteWithRetries(t, client.Request{
			Query: "INSERT INTO " + table + " FORMAT CSV", Data: fmt.Appendf(nil, "%d\n", batchCount),
			Settings: map[string]string{"insert_stream": name, "insert_stream_from": fmt.Sprint(offset), "insert_stream_to": fmt.Sprint(offset + 1)},
		})
		return err
	}
	requireRefusal := func(table, name string, offset int, owner string) {
		t.Helper()
		err := sendBatch(table, name, offset)
		if !errcode.Is(err, errcode.BadArguments) {
			t.Fatalf("offset %d of stream %s through %s: error %v, expected code %s", offset, name, table, err, errcode.BadArguments)
		}
		require.Contains(t, err.Error(), "belongs to the Null table "+owner)
	}
	runStatements("CREATE DATABASE ads", "CREATE TABLE ads.events (id UInt8) ORDER BY id")
	for _, source := range []string{"ads.web", "ads.app"} {
		runStatements("CREATE TABLE "+source+" (id UInt8) ENGINE = Null", "CREATE MATERIALIZED VIEW "+source+"_view TO ads.events AS SELECT id FROM "+source)
	}
	require.NoError(t, sendBatch("ads.web", "clicks", 0))
	for _, node := range cluster.Nodes {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	cluster.FinalizeUpgrade(t)

	require.NoError(t, sendBatch("ads.web", "clicks", 1))
	const lookup = "SELECT table, next_offset FROM system.streams WHERE name = 'clicks' AND table IN ('web', 'app')"
	cluster.Nodes[0].WaitForResult(t, lookup, "web\t2")
	requireRefusal("ads.app", "clicks", 2, "ads.web")
	requireRefusal("ads.app", "clicks", 0, "ads.web")
	require.NoError(t, sendBatch("ads.app", "installs", 0))
	requireRefusal("ads.web", "installs", 1, "ads.app")

	runStatements("DROP VIEW ads.web_view", "CREATE MATERIALIZED VIEW ads.renamed TO ads.events AS SELECT id FROM ads.web",
		"BACKUP DATABASE ads TO Disk('local', 'nightly')", "RESTORE DATABASE ads AS restored FROM Disk('local', 'nightly')")
	for _, database := range []string{"ads", "restored"} {
		requireRefusal(database+".app", "clicks", 2, database+".web")
		require.NoError(t, sendBatch(database+".web", "clicks", 2))
	}

	runStatements("DROP VIEW ads.renamed") // Its producer moves to the other table.
	require.NoError(t, sendBatch("ads.app", "clicks", 3))
	cluster.Nodes[0].WaitForResult(t, "SELECT count() FROM ads.events", "5")
}
