package peertest

import (
	"net"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// NewClientWithoutLink returns a client for the node of localServer whose connections to target are closed at once.
func NewClientWithoutLink(t testing.TB, cluster *topology.Topology, localServer *peer.Server, target topology.Node) *peer.Client {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	changed := cluster.Clone()
	changed.InitialShards[target.Shard-1][target.Replica].PeerAddress = listener.Addr().String()
	client := peer.NewClient(peer.ClientConfig{Topology: changed, LocalServer: localServer})
	t.Cleanup(client.Close)
	return client
}
