package replica_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/mergeplan"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// createUnmergedShard returns a shard with batchCount parts in each partition, which merges only for OPTIMIZE.
func createUnmergedShard(t *testing.T, policy mergeplan.Policy, batchCount int) *shardtest.Shard {
	t.Helper()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	policy.AgeScale = 10000 * time.Hour
	s.Configure = func(_ int, config *replica.Config) {
		config.Limits = replication.DefaultLimits
		config.Limits.MergePolicy = policy
	}
	s.Create()
	for batch := range batchCount {
		s.Insert(batch)
	}
	s.Sync()
	return s
}

func requireOnePartInEachPartition(t *testing.T, s *shardtest.Shard) {
	t.Helper()
	for _, r := range s.Replicas {
		if partCount := r.GetStatus().PartCount; partCount != len(shardtest.Partitions) {
			t.Errorf("%s has %d parts after OPTIMIZE, expected %d", r.Name, partCount, len(shardtest.Partitions))
		}
	}
}

func requireUnfinishedOptimize(t *testing.T, s *shardtest.Shard, expectedText string, isPermanent bool) {
	t.Helper()
	s.WaitUntil("OPTIMIZE names the cause", func(ctx context.Context) error {
		err := s.Client.Optimize(ctx, shardtest.Group, "")
		if err == nil {
			t.Fatalf("OPTIMIZE succeeded, expected an error with %q", expectedText)
		}
		if !errcode.Is(err, errcode.Unfinished) || !strings.Contains(err.Error(), expectedText) || errcode.IsPermanent(err) != isPermanent {
			return fmt.Errorf("expected code 341 with %q and isPermanent=%t: %w", expectedText, isPermanent, err)
		}
		return nil
	})
}

func TestOptimizeRunsAsManyRoundsAsItNeeds(t *testing.T) {
	t.Parallel()
	s := createUnmergedShard(t, mergeplan.Policy{MaximumWidth: 2}, 0)
	s.ApplyOperation(manifest.StopMerges, "")
	for batch := range 24 {
		s.Insert(batch)
	}
	s.Sync()
	requireUnfinishedOptimize(t, s, "merges are stopped", true)
	s.ApplyOperation(manifest.StartMerges, "")
	s.Optimize()
	requireOnePartInEachPartition(t, s)
}

func TestOptimizeReportsTheSizeLimit(t *testing.T) {
	t.Parallel()
	requireUnfinishedOptimize(t, createUnmergedShard(t, mergeplan.Policy{MaximumSizeBytes: 1}, 2), "size limit", true)
}

func TestOptimizeNamesTheAbsentReplica(t *testing.T) {
	t.Parallel()
	s := createUnmergedShard(t, mergeplan.Policy{}, 2)
	s.Optimize() // The log now records that every replica has these rows.
	absent := (s.FindLeader() + 1) % len(s.Replicas)
	s.Stop(absent)
	s.Insert(2, 3)
	requireUnfinishedOptimize(t, s, s.Replicas[absent].Name+" has caught up", false)
	s.Start(absent)
	s.Sync()
	s.Optimize()
	requireOnePartInEachPartition(t, s)
}

func TestOptimizeDoesNotWaitForReplicaThatIsAssumedLost(t *testing.T) {
	t.Parallel()
	s := createUnmergedShard(t, mergeplan.Policy{}, 1)
	s.SetComment("this entry records the positions of the replicas")
	s.Sync()
	s.Stop(0, 1)
	s.Replicas[1].Disk = shardtest.NewDisk()
	s.WipeRegistry()
	s.Start(1)
	s.Restore(shard.RestoreOptions{AssumeLost: []string{s.Replicas[0].Name}})
	s.Insert(1)
	s.Optimize()
	s.Start(0)
	s.Sync()
	requireOnePartInEachPartition(t, s)
}
