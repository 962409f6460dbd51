package ingest_test

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/clients/clustertest"
	"lodestone.example/lodestone.git/internal/clients/localcluster"
	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

// restartWithoutPeers restarts node with a cluster file in which the peer port of each of unreachable closes every connection.
func restartWithoutPeers(t *testing.T, cluster *clustertest.Cluster, node *clustertest.Node, unreachable ...*clustertest.Node) {
	t.Helper()
	changed, err := config.Load(cluster.ConfigPath)
	require.NoError(t, err)
	for _, other := range unreachable {
		target := &changed.Nodes[slices.Index(cluster.Nodes, other)]
		listener, err := net.Listen("tcp", config.JoinAddress(target.Host, 0))
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		target.PeerPort = listener.Addr().(*net.TCPAddr).Port
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				_ = connection.Close()
			}
		}()
	}
	path := filepath.Join(cluster.Directory, node.Name+"-cut.toml")
	require.NoError(t, changed.SaveAs(path))
	node.Kill()
	node.Command[slices.Index(node.Command, cluster.ConfigPath)] = path
	clustertest.StartNodes(t, node)
}

// The first replica of a shard is its dispatcher. The origin still reaches it, so no failed call makes the origin ask another.
func TestRelayAvoidsDispatcherThatIsCutOffFromItsShard(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Options{Shards: 2, Coordinators: 1})
	origin, dispatcher, others := cluster.Nodes[0], cluster.Nodes[3], cluster.Nodes[4:]
	replaceTable(t, origin, relayTable)
	dispatcher.MustExecuteWithRetries(t, client.Request{Query: "SYSTEM SYNC REPLICA t"}) // Without the table it would decline, and the origin would run the insert.
	restartWithoutPeers(t, cluster, dispatcher, others...)
	for _, node := range others {
		restartWithoutPeers(t, cluster, node, dispatcher)
	}

	const expectedRelayCount = 5
	data, insertCount := []byte(formatPayloads(relayedRowCount)), 0
	clustertest.WaitUntil(t, "the relayed inserts are saved", func() error {
		origin.MustExecuteWithRetries(t, client.Request{Query: "INSERT INTO t FORMAT TSV", Token: makeSecondShardToken(), Data: data})
		insertCount++
		if relayCount := readMetric(t, origin, answeredRelays); min(relayCount, float64(insertCount)) < expectedRelayCount {
			return fmt.Errorf("%d inserts and %v answered relays, expected %d of each", insertCount, relayCount, expectedRelayCount)
		}
		return nil
	})
	origin.WaitForResult(t, "SELECT count() FROM t", fmt.Sprint(insertCount*relayedRowCount))
}
