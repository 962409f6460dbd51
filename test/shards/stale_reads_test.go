package shards

import (
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
)

// requireStaleResult accepts only the first answer of node that is marked stale.
func (f *fixture) requireStaleResult(node *clustertest.Node, statement, expected string) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, node.Name+" gives a stale answer", func() error {
		result, err := node.Execute(f.t, client.Request{Query: statement})
		if err == nil && (result.Text() != expected || !result.Stale) {
			f.t.Fatalf("%s on %s: %q with Stale = %t, expected a stale %q", statement, node.Name, result.Text(), result.Stale, expected)
		}
		return err
	})
}

func TestGrownTableAnswersWithoutRegistryAfterMissedDrop(t *testing.T) {
	const insertCount = 30
	f := startFixture(t, localcluster.Options{Shards: 2, Restore: config.RestoreManual})
	f.insertRange("events", 0, insertCount/2)
	f.GrowTo(t, 3)
	f.query("ALTER TABLE events ADD SHARDS TO 3")
	f.insertRange("events", 0, insertCount)
	f.query("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' events")
	clustertest.KillNodes(f.ListReplicas(3)...)
	f.requireError(client.Request{Query: "ALTER TABLE events DROP PARTITION 0 SETTINGS distributed_ddl_task_timeout = 3, max_partition_size_to_drop = 0"}, "is in the catalog")
	f.wipeRegistry()
	clustertest.StartNodes(t, f.ListReplicas(3)...)
	for _, node := range []*clustertest.Node{f.Nodes[0], f.ListReplicas(3)[0]} {
		f.requireStaleResult(node, "SELECT half, count(), uniqExact(id) FROM events GROUP BY half", fmt.Sprintf("1\t%d\t%[1]d", insertCount))
	}
}

// After a rollback of etcd, a lone replica can find its keys as it has left them, while the other shards see the damage.
func TestLoneReplicaAnswersOnceAnotherShardLacksItsRegistry(t *testing.T) {
	const insertCount, statement = 10, "SELECT count() FROM events"
	f := startFixture(t, localcluster.Options{Shards: 3, Restore: config.RestoreManual})
	f.insertRange("events", 0, insertCount)
	f.query("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' events")
	group := manifest.GroupID{Table: f.query("SELECT uuid FROM system.tables WHERE name = 'events'"), Shard: 1}
	clustertest.KillNodes(f.ListReplicas(3)[1:]...)
	if result, err := f.node.Execute(t, client.Request{Query: statement}); !errcode.IsRetryable(err) {
		t.Fatalf("with a valid registry: result %q and error %v, expected a refusal", result.Text(), err)
	}
	_, err := f.WipeRegistry(t.Context(), etcdstore.GetGroupPrefix(f.Config.BuildTopology().ClusterName, group))
	require.NoError(t, err)
	f.requireStaleResult(f.node, statement, fmt.Sprint(2*insertCount))
}

// Only the added nodes, which its cluster file lacks, can give the lone replica the entries that the catalog's key names.
func TestLoneReplicaThatMissedJoinAnswersWithoutRegistry(t *testing.T) {
	const insertCount = 5
	f := startFixture(t, localcluster.Options{})
	f.insertRange("events", 0, insertCount)
	f.query("SYSTEM SYNC REPLICA ON CLUSTER '{cluster}' events")
	f.keepClusterFile()
	replicas := f.ListReplicas(1)
	replicas[2].Kill()
	f.query("CREATE DATABASE earlier")
	f.GrowTo(t, 2)
	f.query("CREATE DATABASE later")
	clustertest.KillNodes(replicas[:2]...)
	clustertest.StartNodes(t, replicas[2])
	replicas[2].WaitForResult(t, "SELECT count() FROM system.databases WHERE name IN ('earlier', 'later')", "2")
	f.wipeRegistry()
	for _, node := range []*clustertest.Node{replicas[2], f.ListReplicas(2)[0]} {
		f.requireStaleResult(node, "SELECT count() FROM events", fmt.Sprint(2*insertCount))
	}
}
