package deletes

import (
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestUpgradedTableKeepsItsTTLUntilModified(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: clustertest.Start(t, localcluster.Options{NodeCores: 2, Coordinators: 1, Binary: clustertest.GetReleasedBinary(t)}), t: t}
	f.node = f.Nodes[0]
	f.run("CREATE TABLE t"+expiringTable, "INSERT INTO t VALUES"+formatRows(1))
	for _, node := range f.Nodes {
		node.Command[0] = clustertest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
	}
	f.run("ALTER TABLE t MODIFY TTL time + toIntervalDay(days) SETTINGS mutations_sync = 2")
	for _, statement := range []string{"DELETE FROM t WHERE days = 400", "ALTER TABLE t MATERIALIZE TTL", "CREATE TABLE u" + expiringTable + " SETTINGS ttl_only_drop_parts = 0"} {
		f.expectError(statement, "upgrade finalize")
	}
	f.FinalizeUpgrade(t)
	f.run("DELETE FROM t WHERE days = 400 SETTINGS mutations_sync = 2")
	f.expectError("OPTIMIZE TABLE t FINAL", "leaves expired rows in partition ID 1")
	f.expectResult("SELECT days FROM t ORDER BY days", "30, 60000")
	f.run("ALTER TABLE t MODIFY TTL time + toIntervalDay(days)")
	f.node.WaitForResult(t, "SELECT days FROM t", "60000")
	f.waitForNoTrace("expired-1")
}

// A node with an empty disk learns the cluster format version from the catalog, so its own version proves nothing.
func TestNodeWithoutCatalogDoesNotAskForFinalization(t *testing.T) {
	t.Parallel()
	f := startFixture(t, 1)
	clustertest.KillNodes(f.Nodes...)
	require.NoError(t, f.node.Erase())
	clustertest.StartNodes(t, f.node)
	const statement = "DELETE FROM events WHERE user_id = 1"
	if _, err := f.node.Execute(t, client.Request{Query: statement}); !errcode.Is(err, errcode.TableIsReadOnly) {
		t.Errorf("%s\n  error %v\n  expected the retryable code %d", statement, err, errcode.TableIsReadOnly)
	}
	clustertest.StartNodes(t, f.Nodes[1:]...)
	f.run(statement)
}
