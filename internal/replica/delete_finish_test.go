package replica_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestExpiryFinishesAfterTheInsertsThatPrecedeIt(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	isBuilding, mayCommit, isCommitted := make(chan struct{}, 1), make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isCommitted)
		s.Client.Insert(t.Context(), shard.InsertRequest{Table: shardtest.Table, Shard: 1, Blocks: []shard.Block{{}},
			Build: func(context.Context, []shard.Selection) ([]shard.Part, func(), error) {
				select {
				case isBuilding <- struct{}{}:
				default:
				}
				<-mayCommit
				return nil, nil, nil
			}})
	}()
	<-isBuilding
	leader, table := s.Replicas[s.FindLeader()].Host, *shardtest.Table
	version := s.Catalog.Load().Version + 1
	table.Deletes.Pending = []schema.Delete{{Version: version, Expiry: &schema.Expiry{}}}
	s.ApplyDefinition(table)

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	// A new leader has no ticket of the former one.
	if err := leader.PrepareFinish(ctx, table.UUID, version); !errors.Is(err, context.DeadlineExceeded) && leader.IsLeader(table.UUID) {
		t.Errorf("PrepareFinish beside an open ticket: error %v, expected a timeout", err)
	}
	close(mayCommit)
	<-isCommitted
	require.NoError(t, leader.PrepareFinish(t.Context(), table.UUID, version))
}
