package shard

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

const unreachableLeader = "s1r1"

// startWithUnreachableLeader returns a client whose connections to unreachableLeader are refused.
func startWithUnreachableLeader(t *testing.T) (*peertest.Network, *Client) {
	network := peertest.Start(t, 2)
	for nodeName, server := range network.Servers {
		SubmitMethod.Handle(server, func(context.Context, *SubmitRequest) (*replication.Reply, error) {
			return &replication.Reply{Outcome: replication.Refused, Leader: unreachableLeader}, nil
		})
		NewClient(network.Topology, network.Clients[nodeName]).HandleRelays(server)
	}
	network.Servers["s2r1"].Close()
	nodes := network.Topology.Clone()
	nodes.InitialShards = [][topology.ReplicaCount]topology.Node{nodes.InitialShards[0], nodes.InitialShards[1]}
	nodes.InitialShards[0][0].PeerAddress = nodes.InitialShards[1][0].PeerAddress
	peers := peer.NewClient(peer.ClientConfig{Topology: nodes})
	t.Cleanup(peers.Close)
	return network, NewClient(nodes, peers)
}

func TestRestoreReachesLeaderThroughFollower(t *testing.T) {
	network, client := startWithUnreachableLeader(t)
	for nodeName, server := range network.Servers {
		response := &RestoreResponse{Redirect: unreachableLeader}
		if nodeName == unreachableLeader {
			response = &RestoreResponse{Report: &RestoreReport{WaitingFor: []string{nodeName}}}
		}
		RestoreMethod.Handle(server, func(context.Context, *RestoreRequest) (*RestoreResponse, error) { return response, nil })
	}
	report, err := client.Restore(t.Context(), manifest.GroupID{Table: "table", Shard: 1}, RestoreOptions{})
	require.NoError(t, err)
	require.Contains(t, report.WaitingFor[0], unreachableLeader)
}

func TestUnstageUsesRelayOfStaging(t *testing.T) {
	network, client := startWithUnreachableLeader(t)
	var requestCount atomic.Int32
	UnstageMethod.Handle(network.Servers[unreachableLeader], func(context.Context, *StageRequest, *peer.Stream) error {
		requestCount.Add(1)
		return nil
	})
	client.relays.Store(unreachableLeader, "s1r2")
	if err := client.sendUnstageRequest(t.Context(), unreachableLeader, &StageRequest{}); err != nil || requestCount.Load() != 1 {
		t.Errorf("error %v after %d requests, expected none after 1", err, requestCount.Load())
	}
}

func TestDiscoveryPrefersResponderThatNamesLeader(t *testing.T) {
	var result discovery
	result.add("s1r2", &replication.Reply{Outcome: replication.Refused, IsTransient: true})
	result.add("s1r3", &replication.Reply{Outcome: replication.Refused, IsTransient: true, Leader: unreachableLeader})
	if result.responder != "s1r3" {
		t.Errorf("responder is %s, expected s1r3", result.responder)
	}
}

// A replica attributes a republication to the command by Elapsed.
func TestElapsedTimeOfRestoreIncludesProbe(t *testing.T) {
	const probeDelay = 200 * time.Millisecond
	network := peertest.Start(t, 1)
	for _, server := range network.Servers {
		SubmitMethod.Handle(server, func(_ context.Context, request *SubmitRequest) (*replication.Reply, error) {
			if request.Table == "" {
				time.Sleep(probeDelay)
			}
			return &replication.Reply{Epoch: 1}, nil
		})
		RestoreMethod.Handle(server, func(_ context.Context, request *RestoreRequest) (*RestoreResponse, error) {
			return &RestoreResponse{Report: &RestoreReport{Duration: request.Elapsed}}, nil
		})
	}
	report, err := NewClient(network.Topology, network.Clients["s1r1"]).Restore(t.Context(), manifest.GroupID{Table: "table", Shard: 1}, RestoreOptions{})
	require.NoError(t, err)
	if report.Duration < probeDelay {
		t.Errorf("Elapsed is %v, expected at least %v", report.Duration, probeDelay)
	}
}
