package replica

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

// startTruncatingProxy returns the address of a proxy for one connection, which forwards only sizeBytes of its request.
func startTruncatingProxy(t *testing.T, address string, sizeBytes int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	go func() {
		if client, err := listener.Accept(); err == nil {
			go func() { _, _ = io.CopyN(server, client, sizeBytes) }()
			_, _ = io.Copy(client, server)
			_ = client.Close()
		}
	}()
	return listener.Addr().String()
}

func TestIncompleteFrameCountsAsHeartbeat(t *testing.T) {
	const forwardedBytes = 4 << 10
	network := peertest.Start(t, 1)
	nodes := network.Topology.InitialShards[0]
	h := &Host{config: Config{Topology: network.Topology}, node: nodes[0], registry: &etcdstore.Store{}}
	h.groups.Store(&map[string]*group{})
	h.links.initialize(0, 1)
	linkMethod.Handle(network.Servers["s1r1"], h.handleLink)
	nodes[0].PeerAddress = startTruncatingProxy(t, nodes[0].PeerAddress, forwardedBytes)
	network.Clients["s1r2"].UpdateAddresses(&topology.Topology{InitialShards: [][topology.ReplicaCount]topology.Node{nodes}})
	stream, err := linkMethod.Open(t.Context(), network.Clients["s1r2"], "s1r1", &linkRequest{Node: "s1r2", Process: 2})
	require.NoError(t, err)
	defer stream.Close()
	getHeartbeatTime := func() time.Time {
		h.links.mutex.Lock()
		defer h.links.mutex.Unlock()
		return h.links.peers[1].lastHeartbeatAt
	}
	for index, frame := range []linkFrame{
		{Processes: []processReport{{Replica: 1, Incarnation: etcdstore.Incarnation{Process: 2}}}},
		{Messages: []groupMessage{{Table: strings.Repeat("t", 2*forwardedBytes)}}},
	} {
		sentAt := time.Now()
		require.NoError(t, stream.Send(frame))
		require.NoError(t, stream.Flush())
		for ; !getHeartbeatTime().After(sentAt); time.Sleep(time.Millisecond) {
			if time.Since(sentAt) > time.Minute {
				t.Fatalf("frame %d has not counted as a heartbeat", index)
			}
		}
	}
}
