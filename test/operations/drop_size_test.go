package operations

import (
	"errors"
	"fmt"
	"io"
	"net"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestDropGuardCountsEveryRow(t *testing.T) {
	t.Parallel()
	const tableLimit, partitionLimit = " SETTINGS max_table_size_to_drop = 50000", " SETTINGS max_partition_size_to_drop = 50000"
	cluster := clustertest.Start(t, localcluster.Options{Shards: 3, NodeCores: 2})
	node, replicas := cluster.Nodes[0], cluster.ListReplicas(3)
	runStatement := func(statement string) { node.MustExecuteWithRetries(t, client.Request{Query: statement}) }
	requireSizeRefusal := func(statement string) {
		t.Helper()
		if _, err := node.ExecuteWithRetries(t, client.Request{Query: statement}); !errcode.Is(err, errcode.DropSizeExceeded) {
			t.Fatalf("%s: error %v, expected code %d", statement, err, errcode.DropSizeExceeded)
		}
	}
	for _, name := range []string{"attached", "detached", "source"} {
		runStatement("CREATE TABLE " + name + " (value UInt64) ORDER BY tuple()")
		runStatement("SYSTEM SYNC REPLICA ON CLUSTER main " + name)
	}
	const rows = " SETTINGS insert_shard_id = 3 SELECT rand64() FROM numbers(10000)"
	runStatement("INSERT INTO detached" + rows)
	runStatement("ALTER TABLE detached DETACH PARTITION ALL")
	requireSizeRefusal("DROP TABLE detached" + tableLimit)
	runStatement("TRUNCATE TABLE detached" + tableLimit) // It spares detached rows.

	replicas[0].Kill()
	runStatement("INSERT INTO source VALUES (1)")
	runStatement("INSERT INTO attached" + rows)
	requireSizeRefusal("DROP TABLE attached" + tableLimit)
	requireSizeRefusal("ALTER TABLE attached REPLACE PARTITION tuple() FROM source" + partitionLimit)

	// First no replica answers, and then only the one that lacks the rows.
	clustertest.KillNodes(replicas[1:]...)
	for range 2 {
		_, err := node.Execute(t, client.Request{Query: "DROP TABLE attached" + tableLimit})
		if !errcode.Is(err, errcode.TableIsReadOnly) {
			t.Fatalf("error %v, expected code %d", err, errcode.TableIsReadOnly)
		}
		require.Contains(t, err.Error(), "nothing was dropped", "max_table_size_to_drop = 0")
		if !replicas[0].IsRunning() {
			clustertest.StartNodes(t, replicas[0])
		}
	}
	clustertest.StartNodes(t, replicas[1])
	requireSizeRefusal("DROP TABLE attached" + tableLimit)
	node.WaitForResult(t, "SELECT count() FROM attached", "10000")
}

func TestDropGuardOnNodeWithOlderCatalog(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, NodeCores: 2})
	node, lagging := cluster.Nodes[0], cluster.Nodes[5]
	// The statement waits in the socket of the paused node, and races with the update of its catalog.
	for _, name := range []string{"first", "second"} {
		require.NoError(t, lagging.Pause())
		node.MustExecuteWithRetries(t, client.Request{Query: "CREATE TABLE " + name + " (value UInt64) ORDER BY tuple()"})
		node.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO " + name + " SETTINGS insert_shard_id = 1, insert_deduplication_token = 'row' VALUES (1)"})
		statement := "DROP TABLE " + name + " SETTINGS max_table_size_to_drop = 1"
		connection, err := net.Dial("tcp", lagging.HTTPAddress)
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "POST / HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s", len(statement), statement)
		require.NoError(t, errors.Join(err, lagging.Resume()))
		response, err := io.ReadAll(connection)
		require.NoError(t, errors.Join(err, connection.Close()))
		require.Contains(t, string(response), "DB::Exception")
		node.WaitForResult(t, "SELECT count() FROM "+name, "1")
	}
}
