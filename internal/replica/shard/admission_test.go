package shard_test

import (
	"context"
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestLeaderThrottlesInsertFromAnotherShardBeforeItsBuild(t *testing.T) {
	network := peertest.Start(t, 2)
	leader := network.Servers["s2r1"]
	shard.SubmitMethod.Handle(leader, func(context.Context, *shard.SubmitRequest) (*replication.Reply, error) {
		return &replication.Reply{Epoch: 1, Verdicts: []manifest.Verdict{{Kind: manifest.NewBlock}}, UnmergedPartCount: 500}, nil
	})
	shard.AdmitMethod.Handle(leader, func(context.Context, *shard.AdmitRequest) (*struct{}, error) {
		return nil, errcode.New(errcode.TooManyParts, "merges are behind the inserts")
	})
	client, errBuilt := shard.NewClient(network.Topology, network.Clients["s1r1"]), errors.New("the build has started")
	request := shard.InsertRequest{
		Table: &schema.Table{UUID: "table"}, Shard: 2, Blocks: []shard.Block{{}},
		Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) { return nil, nil, errBuilt },
	}
	for _, partCount := range []int{0, 500} {
		request.UnthrottledPartCount = partCount
		if err := client.Insert(t.Context(), request)[0].Err; !errors.Is(err, errBuilt) {
			t.Errorf("UnthrottledPartCount %d: Insert returned %v, expected %v", partCount, err, errBuilt)
		}
	}
	request.UnthrottledPartCount = 499
	if err := client.Insert(t.Context(), request)[0].Err; !errcode.Is(err, errcode.TooManyParts) {
		t.Errorf("UnthrottledPartCount 499: Insert returned %v, expected TooManyParts", err)
	}
}
