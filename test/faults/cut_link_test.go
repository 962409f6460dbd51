package faults

import (
	"context"
	"fmt"
	"testing"

	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestReplicaWithoutLinkToLeaderRedirectsRestore(t *testing.T) {
	t.Parallel()
	const follower = 2
	s := createShard(t)
	s.Stop(follower)
	var localClient *peer.Client
	s.Configure = func(_ int, config *replica.Config) { // This server does not listen, so no message of the leader arrives.
		config.PeerServer = peer.NewServer(peer.ServerConfig{Topology: config.Topology, NodeName: config.NodeName})
		localClient = peer.NewClient(peer.ClientConfig{Topology: config.Topology, LocalServer: config.PeerServer})
		t.Cleanup(config.PeerServer.Close)
		t.Cleanup(localClient.Close)
	}
	s.Start(follower)
	s.WaitUntil("the restore is redirected", func(ctx context.Context) error {
		response, err := shard.RestoreMethod.Call(ctx, localClient, s.Replicas[follower].Name, &shard.RestoreRequest{Table: shardtest.Group.Table})
		if expected := s.Replicas[s.FindLeader()].Name; err == nil && response.Redirect != expected {
			return fmt.Errorf("response %+v, expected a redirect to %s", response, expected)
		}
		return err
	})
}
