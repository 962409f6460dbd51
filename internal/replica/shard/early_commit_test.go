package shard_test

import (
	"context"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// s1r2 writes, and s1r1 leads but never stores the part. s1r3 stores it after the early commit, or after s1r2 if there is none.
func TestFollowerCommitsEarlyOnlyIfLeaderAcceptsThat(t *testing.T) {
	t.Parallel()
	for _, isAccepted := range []bool{true, false} {
		network, thirdCopy := peertest.Start(t, 1), make(chan struct{})
		commits := make(chan manifest.ReplicaSet, 10)
		shard.SubmitMethod.Handle(network.Servers["s1r1"], func(_ context.Context, call *shard.SubmitRequest) (*replication.Reply, error) {
			if commit := call.Request.Commit; commit != nil {
				if commits <- commit.Holders; commit.Holders != 0 && isAccepted {
					close(thirdCopy)
					return &replication.Reply{Epoch: 1, Outcome: replication.Refused, LacksSecondCopy: true}, nil
				}
			}
			return &replication.Reply{Epoch: 1, Verdicts: []manifest.Verdict{{Kind: manifest.NewBlock}}, AcceptsEarlyCommit: isAccepted}, nil
		})
		for name, server := range network.Servers {
			shard.StageMethod.Handle(server, func(ctx context.Context, _ *shard.StageRequest, _ *peer.Stream) error {
				switch {
				case name == "s1r1":
					<-ctx.Done()
				case name == "s1r3":
					<-thirdCopy
				case !isAccepted:
					close(thirdCopy)
				}
				return ctx.Err()
			})
		}
		client := shard.NewClient(network.Topology, network.Clients["s1r2"])
		client.SetLocalReplica(network.Topology.GetReplicas(1)[1], func(context.Context, *shard.SubmitRequest) (*replication.Reply, error) {
			return &replication.Reply{Leader: "s1r1"}, nil
		}, nil)
		require.NoError(t, client.Insert(t.Context(), shard.InsertRequest{
			Table: shardtest.Table, Shard: 1, Blocks: []shard.Block{{}},
			Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) {
				return []shard.Part{{PartitionID: "1", RowCount: 1, Blocks: []int{0}}}, nil, nil
			},
		})[0].Err)
		var holders []manifest.ReplicaSet
		for len(commits) > 0 {
			holders = append(holders, <-commits)
		}
		expected := []manifest.ReplicaSet{0}
		if isAccepted {
			expected = []manifest.ReplicaSet{manifest.ReplicaSet(0).With(1), 0}
		}
		if !slices.Equal(holders, expected) {
			t.Errorf("with isAccepted %t the commits name the holders %v, expected %v", isAccepted, holders, expected)
		}
	}
}
