package shard_test

import (
	"context"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestDiscoveryRoundsShareTheCallToASlowReplica(t *testing.T) {
	const roundCount = 200
	network := peertest.Start(t, 1)
	nodes := network.Topology.GetReplicas(1)
	leader, slowReplica := nodes[0].Name, nodes[2].Name
	var slowCallCount atomic.Int32
	for _, node := range nodes {
		shard.SubmitMethod.Handle(network.Servers[node.Name], func(ctx context.Context, _ *shard.SubmitRequest) (*replication.Reply, error) {
			if node.Name == slowReplica {
				slowCallCount.Add(1)
				<-ctx.Done()
			}
			return &replication.Reply{Leader: leader}, nil
		})
	}
	client, group := shard.NewClient(network.Topology, network.Clients[leader]), manifest.GroupID{Table: "table", Shard: 1}
	for range roundCount {
		if actual, err := client.GetLeader(t.Context(), group); err != nil || actual != leader {
			t.Fatalf("GetLeader returned %q and %v, expected %q", actual, err, leader)
		}
		client.ForgetLeader(group)
	}
	// A new call starts only after the previous one has timed out.
	if callCount := slowCallCount.Load(); callCount > roundCount/4 {
		t.Errorf("the slow replica received %d calls in %d rounds, expected at most %d", callCount, roundCount, roundCount/4)
	}
}
