package replica_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestLeadershipSpreadsEvenlyAfterRestart(t *testing.T) {
	const tablesPerReplica = 3
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) {
		config.Limits = replication.DefaultLimits
		config.Limits.LeaderTransferDelay = 200 * time.Millisecond
	}
	s.Create()
	// As the catalog does, choose UUIDs that prefer the replicas in turn.
	var tables []*schema.Table
	for number := 1; len(tables) < tablesPerReplica*topology.ReplicaCount; number++ {
		group := manifest.GroupID{Table: fmt.Sprintf("00000000-0000-4000-8000-%012d", number), Shard: 1}
		if group.GetPreferredLeader() != len(tables)%topology.ReplicaCount {
			continue
		}
		tables = append(tables, &schema.Table{UUID: group.Table})
	}
	startGroups := func() {
		for _, r := range s.Replicas {
			for _, table := range tables {
				require.NoError(t, r.Host.StartGroup(table.UUID, replica.StartOptions{IsNew: true, Table: &manifest.Table{IsStarted: true}}))
			}
		}
	}
	startGroups()
	buildNothing := func(context.Context, []shard.Selection) ([]shard.Part, func(), error) { return nil, nil, nil }
	waitForLeaders := func(description string, isExpected func(counts [topology.ReplicaCount]int) bool) {
		t.Helper()
		s.WaitUntil(description, func(ctx context.Context) error {
			var counts [topology.ReplicaCount]int
			for _, table := range tables {
				// Only a group with inserts changes its leader, because an idle one writes nothing.
				request := shard.InsertRequest{Table: table, Shard: 1, Blocks: []shard.Block{{}}, Build: buildNothing}
				if err := s.Client.Insert(ctx, request)[0].Err; err != nil {
					return err
				}
				for index, r := range s.Replicas {
					if r.Host != nil && r.Host.GetStatus(ctx, shard.StatusRequest{Table: table.UUID})[0].IsLeader {
						counts[index]++
					}
				}
			}
			if !isExpected(counts) {
				return fmt.Errorf("the replicas lead %v tables", counts)
			}
			return nil
		})
	}
	isEven := func(counts [topology.ReplicaCount]int) bool {
		return counts == [...]int{tablesPerReplica, tablesPerReplica, tablesPerReplica}
	}
	waitForLeaders("each replica leads a third of the tables", isEven)
	s.Stop(0)
	waitForLeaders("the other replicas lead all tables", func(counts [topology.ReplicaCount]int) bool { return counts[1]+counts[2] == len(tables) })
	s.Start(0)
	startGroups()
	waitForLeaders("the restarted replica leads its third again", isEven)
}
