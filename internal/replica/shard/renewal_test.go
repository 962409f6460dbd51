package shard_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestWriterWaitsForDelayAndRenewsTicket(t *testing.T) {
	t.Parallel()
	const delay = 200 * time.Millisecond
	network, ticket, errRenewed := peertest.Start(t, 1), manifest.Ticket{Epoch: 1, Sequence: 7}, errors.New("renewed")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	buildContext, endBuild := context.WithCancelCause(ctx)
	defer endBuild(nil)
	for _, server := range network.Servers {
		shard.SubmitMethod.Handle(server, func(_ context.Context, call *shard.SubmitRequest) (*replication.Reply, error) {
			if reserve := call.Request.Reserve; reserve != nil && (!reserve.IsThrottled || !slices.Equal(reserve.Partitions, []string{"1", "2"})) {
				t.Errorf("reservation %+v, expected a throttled one with sorted, distinct partitions", reserve)
			}
			if renewed := call.Request.Renew; renewed != nil && *renewed == ticket {
				endBuild(errRenewed)
			}
			return &replication.Reply{Epoch: ticket.Epoch, Ticket: ticket, Verdicts: []manifest.Verdict{{Kind: manifest.NewBlock}}, Delay: delay}, nil
		})
	}
	start := time.Now()
	outcomes := shard.NewClient(network.Topology, network.Clients["s1r1"]).Insert(ctx, shard.InsertRequest{
		Table: shardtest.Table, Shard: 1, Blocks: []shard.Block{{}}, PartitionIDs: []string{"2", "1", "2"}, IsThrottled: true,
		Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) {
			if elapsed := time.Since(start); elapsed < delay {
				t.Errorf("the build started after %v, expected at least %v", elapsed, delay)
			}
			<-buildContext.Done()
			return nil, nil, context.Cause(buildContext)
		},
	})
	if !errors.Is(outcomes[0].Err, errRenewed) {
		t.Errorf("the build ended with %v, expected a renewal of its ticket", outcomes[0].Err)
	}
}

func TestPostponedWriterAsksAgainWhileItHasTime(t *testing.T) {
	t.Parallel()
	network := peertest.Start(t, 1)
	var reserveCount atomic.Int32
	for _, server := range network.Servers {
		shard.SubmitMethod.Handle(server, func(_ context.Context, call *shard.SubmitRequest) (*replication.Reply, error) {
			if call.Request.Reserve == nil {
				return &replication.Reply{Epoch: 1}, nil
			}
			reply := &replication.Reply{Epoch: 1, Outcome: replication.Refused, Code: errcode.TooManyParts, Delay: time.Millisecond}
			if reserveCount.Add(1) == 3 {
				reply.Delay = time.Hour
			}
			return reply, nil
		})
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	outcomes := shard.NewClient(network.Topology, network.Clients["s1r1"]).Insert(ctx, shard.InsertRequest{Table: shardtest.Table, Shard: 1, Blocks: []shard.Block{{}}})
	if !errcode.Is(outcomes[0].Err, errcode.TooManyParts) || reserveCount.Load() != 3 {
		t.Errorf("error %v after %d reservations, expected a refusal after 3", outcomes[0].Err, reserveCount.Load())
	}
}
