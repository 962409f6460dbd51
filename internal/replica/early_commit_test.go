package replica_test

import (
	"context"
	"errors"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/protocol/reservation"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// A node of v0.4 that relays the commit would drop its Holders, and the leader would log rows with one copy.
func TestLeaderAcceptsEarlyCommitsOnlyAfterFinalization(t *testing.T) {
	t.Parallel()
	for version, isExpected := range map[clusterformat.Version]bool{clusterformat.Version4: false, clusterformat.Version5: true} {
		s := shardtest.New(t, shardtest.StartEtcd(t), "main")
		s.FormatVersion = version
		s.Create()
		request := &shard.SubmitRequest{Table: shardtest.Table.UUID, Request: replication.Request{Reserve: &reservation.Request{TableVersion: s.Catalog.Load().Version}}}
		s.WaitUntil("a ticket is granted", func(ctx context.Context) error {
			grant, err := shard.SubmitMethod.Call(ctx, s.GetPeerClient(), s.Replicas[s.FindLeader()].Name, request)
			if err == nil && grant.Outcome != replication.Done {
				err = errors.New(grant.Message)
			}
			if err == nil && grant.AcceptsEarlyCommit != isExpected {
				t.Errorf("AcceptsEarlyCommit is %t at version %d", grant.AcceptsEarlyCommit, version)
			}
			return err
		})
	}
}
