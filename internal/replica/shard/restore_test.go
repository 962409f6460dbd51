package shard_test

import (
	"context"
	"sync/atomic"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
)

func TestRestoreWaitsForStartingReplica(t *testing.T) {
	network := peertest.Start(t, 1)
	var hasStarted atomic.Bool
	for _, server := range network.Servers {
		shard.SubmitMethod.Handle(server, func(context.Context, *shard.SubmitRequest) (*replication.Reply, error) {
			return &replication.Reply{Outcome: replication.Refused}, nil
		})
		shard.RestoreMethod.Handle(server, func(context.Context, *shard.RestoreRequest) (*shard.RestoreResponse, error) {
			if !hasStarted.Swap(true) {
				return nil, errcode.New(errcode.TableIsReadOnly, "the node has not started its replica")
			}
			return &shard.RestoreResponse{Report: &shard.RestoreReport{}}, nil
		})
	}
	client := shard.NewClient(network.Topology, network.Clients["s1r1"])
	var err error
	for !hasStarted.Load() { // A discovery can time out before any replica has the request.
		_, err = client.Restore(t.Context(), manifest.GroupID{Table: "table", Shard: 1}, shard.RestoreOptions{})
	}
	require.NoError(t, err)
}
