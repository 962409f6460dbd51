package shard_test

import (
	"context"
	"net"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestUnreachableLeaderIsCalledThroughFollower(t *testing.T) {
	const leader, expectedVersion = "s1r1", 7
	for name, isRefused := range map[string]bool{"silent link": false, "refused connection": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := peertest.Start(t, 1)
			for nodeName, server := range network.Servers {
				reply := &replication.Reply{Outcome: replication.Refused, Leader: leader}
				if nodeName == leader {
					reply = &replication.Reply{Epoch: 1, Version: expectedVersion}
				}
				shard.SubmitMethod.Handle(server, func(context.Context, *shard.SubmitRequest) (*replication.Reply, error) { return reply, nil })
				shard.NewClient(network.Topology, network.Clients[nodeName]).HandleRelays(server)
			}
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer listener.Close()
			if isRefused {
				go func() {
					for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
						_ = connection.Close()
					}
				}()
			}
			nodes := network.Topology.Clone()
			nodes.InitialShards = [][topology.ReplicaCount]topology.Node{nodes.InitialShards[0]}
			nodes.InitialShards[0][0].PeerAddress = listener.Addr().String()
			peers := peer.NewClient(peer.ClientConfig{Topology: nodes})
			defer peers.Close()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			for client := shard.NewClient(nodes, peers); ; {
				version, err := client.ReadVersion(ctx, manifest.GroupID{Table: "table", Shard: 1})
				if version == expectedVersion {
					return
				}
				if ctx.Err() != nil {
					t.Fatalf("ReadVersion returned %d and %v, expected %d", version, err, expectedVersion)
				}
			}
		})
	}
}
