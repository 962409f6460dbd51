package replica_test

import (
	"context"
	"net"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestNodeThatReachesOneReplicaSavesInsert(t *testing.T) {
	t.Parallel()
	var nodes *topology.Topology
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) { nodes = config.Topology }
	s.Create()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close()
		}
	}()
	connectedClient := s.Client
	for reachableIndex := range topology.ReplicaCount {
		reachable := nodes.Clone()
		for _, offset := range []int{1, 2} {
			reachable.InitialShards[0][(reachableIndex+offset)%topology.ReplicaCount].PeerAddress = listener.Addr().String()
		}
		peers := peer.NewClient(peer.ClientConfig{Topology: reachable})
		s.Client = shard.NewClient(reachable, peers)
		s.WaitUntil("the insert is saved", func(ctx context.Context) error { return s.TryInsert(ctx, reachableIndex).Err })
		peers.Close()
	}
	s.Client = connectedClient
	s.Verify(shardtest.ListShares(0, 1, 2))
}
