package shard

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
)

type submitHandler = func(context.Context, *SubmitRequest) (*replication.Reply, error)

func serveReplica(network *peertest.Network, node topology.Node, peers *peer.Client, submit submitHandler) {
	SubmitMethod.Handle(network.Servers[node.Name], submit)
	client := NewClient(network.Topology, peers)
	client.SetLocalReplica(node, submit, nil)
	client.HandleRelays(network.Servers[node.Name])
}

// replyWithLeader returns the handler of a replica. Without leader, it refuses for the registry.
func replyWithLeader(node topology.Node, leader string) submitHandler {
	return func(context.Context, *SubmitRequest) (*replication.Reply, error) {
		switch leader {
		case "":
			return &replication.Reply{Outcome: replication.Refused, Code: errcode.TableIsReadOnly}, nil
		case node.Name:
			return &replication.Reply{Outcome: replication.Done, Epoch: 1}, nil
		}
		return &replication.Reply{Outcome: replication.Refused, Leader: leader, IsTransient: true}, nil
	}
}

func TestLargeClusterAsksOneReplica(t *testing.T) {
	network := peertest.Start(t, maxDirectShardCount+1)
	// The caller reaches only the preferred leader of each group, so the other answers can only come through that.
	reachable := network.Topology.Clone()
	for offset := range topology.ReplicaCount + 1 { // Of the leader from the preferred one. The last group has none.
		group := manifest.GroupID{Table: "table", Shard: offset + 1}
		nodes, leader := network.Topology.GetReplicas(group.Shard), ""
		if offset < topology.ReplicaCount {
			leader = nodes[(group.GetPreferredLeader()+offset)%len(nodes)].Name
		}
		for _, node := range nodes {
			serveReplica(network, node, network.Clients[node.Name], replyWithLeader(node, leader))
			if node.Replica != group.GetPreferredLeader() {
				reachable.InitialShards[offset][node.Replica].PeerAddress = ""
			}
		}
		peers := peer.NewClient(peer.ClientConfig{Topology: reachable, ConnectTimeout: time.Minute})
		t.Cleanup(peers.Close)
		var result discovery
		answerCount := 0
		for answer := range NewClient(reachable, peers).askReplicas(group, "", delegation{hedgeDelay: time.Minute}) {
			if answer.Reply == nil {
				t.Fatalf("offset %d: the caller has asked %s itself", offset, answer.Node)
			}
			result.add(answer.Node, answer.Reply)
			answerCount++
		}
		if result.leader != leader || leader == "" && (answerCount < 2 || result.refusal.Code != errcode.TableIsReadOnly) {
			t.Errorf("offset %d: %d answers give %+v, expected the leader %q", offset, answerCount, result, leader)
		}
	}
}

func TestFailedDelegateIsPassedOver(t *testing.T) {
	network := peertest.Start(t, maxDirectShardCount+1)
	caller := NewClient(network.Topology, network.Clients["s9r1"])
	for index, failure := range []string{"stopped", "silent", "isolated", "previous release"} {
		group := manifest.GroupID{Table: "table", Shard: index + 1}
		nodes := network.Topology.GetReplicas(group.Shard)
		delegate, leader := nodes[group.GetPreferredLeader()], nodes[(group.GetPreferredLeader()+1)%len(nodes)].Name
		for _, node := range nodes {
			if node != delegate {
				serveReplica(network, node, network.Clients[node.Name], replyWithLeader(node, leader))
			}
		}
		switch failure {
		case "stopped":
			network.Servers[delegate.Name].Close()
		case "silent":
			serveReplica(network, delegate, network.Clients[delegate.Name], func(ctx context.Context, _ *SubmitRequest) (*replication.Reply, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		case "isolated":
			unreachable := network.Topology.Clone()
			for replica := range nodes {
				unreachable.InitialShards[index][replica].PeerAddress = ""
			}
			peers := peer.NewClient(peer.ClientConfig{Topology: unreachable, LocalServer: network.Servers[delegate.Name]})
			t.Cleanup(peers.Close)
			serveReplica(network, delegate, peers, replyWithLeader(delegate, ""))
		}
		if actual, err := caller.GetLeader(t.Context(), group); err != nil || actual != leader {
			t.Errorf("%s delegate: GetLeader returned %q and %v, expected %q", failure, actual, err, leader)
		}
	}
}

func TestRetriesSlowDownInAnOutage(t *testing.T) {
	const window, maxCallCount = 2 * time.Second, 32 // A fixed interval makes 100.
	network := peertest.Start(t, 1)
	var callCount atomic.Int32
	SubmitMethod.Handle(network.Servers["s1r2"], func(context.Context, *SubmitRequest) (*replication.Reply, error) {
		callCount.Add(1)
		return &replication.Reply{Outcome: replication.Refused, Code: errcode.TableIsReadOnly, IsTransient: true}, nil
	})
	_, err := NewClient(network.Topology, network.Clients["s1r1"]).call(t.Context(), manifest.GroupID{Table: "table", Shard: 1}, replication.Request{}, window)
	if actual := callCount.Load(); err == nil || actual > maxCallCount {
		t.Errorf("%d calls ended with %v, expected an error after at most %d", actual, err, maxCallCount)
	}
}

func TestDelegateReportsNewLeaderAtOnce(t *testing.T) {
	network := peertest.Start(t, maxDirectShardCount+1)
	group := manifest.GroupID{Table: "table", Shard: 1}
	nodes := network.Topology.GetReplicas(group.Shard)
	var leader atomic.Value
	for _, node := range nodes {
		serveReplica(network, node, network.Clients[node.Name], func(ctx context.Context, request *SubmitRequest) (*replication.Reply, error) {
			return replyWithLeader(node, leader.Load().(string))(ctx, request)
		})
	}
	caller := NewClient(network.Topology, network.Clients["s9r1"])
	for _, node := range nodes {
		leader.Store("")
		caller.askDelegate(group, "", delegation{hedgeDelay: time.Minute}) // The delegate keeps these answers.
		leader.Store(node.Name)
		// A call that the previous round did not wait for can add one old answer, but never two.
		if answers := caller.askDelegate(group, "", delegation{hedgeDelay: time.Minute}); !slices.ContainsFunc(answers, func(answer replicaAnswer) bool {
			return answer.isFromLeader() || answer.Reply.Leader == node.Name
		}) {
			t.Errorf("none of %d answers names the new leader %s", len(answers), node.Name)
		}
	}
}
