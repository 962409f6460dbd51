// Package peertest connects the nodes of an in-process test over loopback sockets.
package peertest

import (
	"crypto/tls"
	"fmt"
	"net"
	"runtime"
	"syscall"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// Network has a running server and a client for each node. The maps are keyed by node name.
type Network struct {
	Topology *topology.Topology
	Servers  map[string]*peer.Server
	Clients  map[string]*peer.Client

	tlsConfig *tls.Config
}

// Start creates shardCount shards of nodes named s1r1, s1r2 and so on. They stop when the test ends.
func Start(t testing.TB, shardCount int) *Network {
	t.Helper()
	return StartWithTLS(t, shardCount, nil)
}

// StartWithTLS is Start with tlsConfig on both ends of each connection.
func StartWithTLS(t testing.TB, shardCount int, tlsConfig *tls.Config) *Network {
	t.Helper()
	network := &Network{
		tlsConfig: tlsConfig,
		Topology:  &topology.Topology{ClusterName: "main", InitialShards: make([][topology.ReplicaCount]topology.Node, shardCount)},
		Servers:   map[string]*peer.Server{},
		Clients:   map[string]*peer.Client{},
	}
	for shardIndex := range shardCount {
		for replica := range topology.ReplicaCount {
			name := fmt.Sprintf("s%dr%d", shardIndex+1, replica+1)
			address := network.startServer(t, name, reserveAddress(t))
			network.Topology.InitialShards[shardIndex][replica] = topology.Node{Name: name, Shard: shardIndex + 1, Replica: replica, PeerAddress: address}
		}
	}
	for name := range network.Servers {
		network.startClient(t, name)
	}
	return network
}

// RestartNode replaces the server and the client of a node. The new server has no handlers.
func (n *Network) RestartNode(t testing.TB, name string) {
	t.Helper()
	n.Clients[name].Close()
	n.Servers[name].Close()
	node, _ := n.Topology.FindNode(name)
	n.startServer(t, name, node.PeerAddress)
	n.startClient(t, name)
}

// reserveAddress keeps a port bound, without listening, until the test ends. Linux then lets a server listen on it,
// but does not give it to another socket while that server is stopped.
func reserveAddress(t testing.TB) string {
	t.Helper()
	if runtime.GOOS != "linux" {
		return "127.0.0.1:0"
	}
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = syscall.Close(socket) })
	syscall.CloseOnExec(socket)
	require.NoError(t, syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	require.NoError(t, syscall.Bind(socket, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	address, err := syscall.Getsockname(socket)
	require.NoError(t, err)
	return fmt.Sprintf("127.0.0.1:%d", address.(*syscall.SockaddrInet4).Port)
}

func (n *Network) startServer(t testing.TB, name, address string) string {
	t.Helper()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	server := peer.NewServer(peer.ServerConfig{Topology: n.Topology, NodeName: name, TLS: n.tlsConfig})
	server.Serve(listener)
	t.Cleanup(server.Close)
	n.Servers[name] = server
	return listener.Addr().String()
}

func (n *Network) startClient(t testing.TB, name string) {
	// A busy test machine must not make a running node unreachable.
	n.Clients[name] = peer.NewClient(peer.ClientConfig{Topology: n.Topology, LocalServer: n.Servers[name], TLS: n.tlsConfig, ConnectTimeout: time.Minute})
	t.Cleanup(n.Clients[name].Close)
}
