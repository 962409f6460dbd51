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

// Each release must recognize the tokens and the batches that the other has saved through a Null table.
func TestNullTableRetriesAcrossUpgradeFromVersion4(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	cluster := clustertest.Start(t, localcluster.Options{Binary: clustertest.GetVersion4Binary(t), Configure: func(c *config.Config) {
		c.BackupDestinations = []config.BackupDestination{{Name: "local", Directory: directory}}
	}})
	first, last := cluster.Nodes[0], cluster.Nodes[2]
	runStatements := func(statements ...string) {
		t.Helper()
		for _, statement := range statements {
			first.MustExecuteWithRetries(t, client.Request{Query: statement})
		}
	}
	sendBatches := func(node *clustertest.Node, database string, count int) {
		t.Helper()
		for batch := range count {
			data := fmt.Appendf(nil, "%d\n%d\n", 2*batch, 2*batch+1)
			node.Insert(t, database+".input", "CSV", fmt.Sprint(batch), data)
			node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO " + database + ".feed FORMAT CSV", Data: data, Settings: map[string]string{
				"insert_stream": "feed", "insert_stream_from": fmt.Sprint(batch), "insert_stream_to": fmt.Sprint(batch + 1),
			}})
		}
		query := fmt.Sprintf("SELECT count(), (SELECT count() FROM %[1]s.odd), (SELECT count() FROM %[1]s.streamed) FROM %[1]s.events", database)
		node.WaitForResult(t, query, fmt.Sprintf("%d\t%d\t%[1]d", 2*count, count))
	}
	upgradeNodes := func(nodes ...*clustertest.Node) {
		for _, node := range nodes {
			node.Command[0] = clustertest.GetBinary(t)
			require.NoError(t, node.Restart(t.Context()))
		}
	}
	runStatements("CREATE DATABASE ads", "CREATE TABLE ads.input (id UInt8) ENGINE = Null", "CREATE TABLE ads.feed (id UInt8) ENGINE = Null",
		"CREATE TABLE ads.events (id UInt8, received DateTime DEFAULT now()) PARTITION BY (id % 2, received > 0) ORDER BY id", "CREATE MATERIALIZED VIEW ads.events_view TO ads.events AS SELECT id FROM ads.input",
		"CREATE MATERIALIZED VIEW ads.odd ORDER BY id AS SELECT id FROM ads.input WHERE id % 2 = 1",
		"CREATE MATERIALIZED VIEW ads.streamed ORDER BY id AS SELECT id FROM ads.feed")
	sendBatches(first, "ads", 1)
	runStatements("BACKUP DATABASE ads TO Disk('local', 'old')")
	upgradeNodes(first)
	sendBatches(first, "ads", 2)
	sendBatches(last, "ads", 3)
	upgradeNodes(cluster.Nodes[1:]...)
	const restore = "RESTORE DATABASE ads AS restored FROM Disk('local', 'old')"
	if _, err := first.ExecuteWithRetries(t, client.Request{Query: restore}); !errcode.Is(err, errcode.NotImplemented) {
		t.Fatalf("%s: error %v, expected a refusal before finalization", restore, err)
	}

	cluster.FinalizeUpgrade(t)
	runStatements(restore, "DROP VIEW ads.events_view", "CREATE MATERIALIZED VIEW ads.renamed TO ads.events AS SELECT id FROM ads.input", "ALTER TABLE ads.events DROP PARTITION (0, 1)")
	sendBatches(first, "ads", 4)
	sendBatches(last, "ads", 4)
	sendBatches(first, "restored", 2)
	for _, token := range []string{"0", "3"} {
		if _, err := first.ExecuteWithRetries(t, client.Request{Query: "INSERT INTO ads.input VALUES (100)", Token: token}); !errcode.Is(err, errcode.IncorrectData) {
			t.Errorf("token %s with other values: error %v, expected code %s", token, err, errcode.IncorrectData)
		}
	}
}
