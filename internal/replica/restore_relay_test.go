package replica_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/peer/peertest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestDryRunMatchesRestoreOverCutLink(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
	leader := s.FindLeader()
	s.Stop((leader+1)%len(s.Replicas), (leader+2)%len(s.Replicas), leader) // An election during the stop could leave the relay an older journal.
	s.WipeRegistry()
	var connected replica.Config
	s.Configure = func(index int, config *replica.Config) {
		config.ManualRestore = true
		if index < 2 {
			config.PeerClient = peertest.NewClientWithoutLink(t, config.Topology, config.PeerServer, config.Topology.InitialShards[0][1-index])
		} else {
			connected = *config
		}
	}
	s.Start(0, 1, 2)
	var planned *shard.RestoreReport
	s.WaitUntil("the dry run succeeds at a replica without the link", func(ctx context.Context) error {
		request := &shard.RestoreRequest{Table: shardtest.Table.UUID, Options: shard.RestoreOptions{DryRun: true}, Elapsed: time.Minute}
		response := &shard.RestoreResponse{Redirect: s.Replicas[1].Name}
		for response.Redirect != "" {
			var err error
			if response, err = shard.RestoreMethod.Call(ctx, connected.PeerClient, response.Redirect, request); err != nil {
				return err
			}
		}
		if planned = response.Report; response.Code != 0 {
			return errors.New(response.Message)
		}
		return nil
	})
	if actual := s.Restore(shard.RestoreOptions{}); !planned.Republished || planned.RowCount != actual.RowCount {
		t.Errorf("dry run %+v, expected the outcome of the restore %+v", planned, actual)
	}
}
