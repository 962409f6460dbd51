package replica_test

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// Only a whole checkpoint yields a digest.
func TestRestoreEndsAfterPartialCheckpointIsComplete(t *testing.T) {
	t.Parallel()
	s, _ := startWithPeerClient(t, func(config *replica.Config) {
		config.ManualRestore, config.Limits = true, replication.DefaultLimits
		config.Limits.MaxEagerCheckpointBytes, config.Limits.MaxBatchBytes = 1, 200
	})
	s.WipeRegistry()
	if report := s.Restore(shard.RestoreOptions{}); !report.Republished || report.RegistryDigest == "" {
		t.Errorf("report %+v, expected a republished registry with a digest", report)
	}
	s.Verify(shardtest.ListShares(0))
}

func TestStatusReportsPartialCheckpoint(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	s := shardtest.New(t, etcd, "main")
	s.Create()
	s.Insert(0)
	stored, err := etcd.Get(t.Context(), s.Prefix+registry.HeadKey)
	require.NoError(t, err)
	var head registry.Head
	require.NoError(t, manifest.DecodeValue(stored.Kvs[0].Value, &head))

	// No leader completes the checkpoint of this group.
	group := manifest.GroupID{Table: shardtest.Table.UUID, Shard: 2}
	key := etcdstore.GetGroupPrefix("main", group) + registry.HeadKey
	created, err := etcd.Put(t.Context(), key, "")
	require.NoError(t, err)
	head.Stamp.CreateRevision, head.Stamp.Version = created.Header.Revision, 1
	for _, expectedProblem := range []string{"", registry.ErrPartial.Error()} {
		head.IsPartial, head.Stamp.Version = expectedProblem != "", head.Stamp.Version+1
		_, err = etcd.Put(t.Context(), key, string(registry.PutHead(head).Value))
		require.NoError(t, err)
		statuses := []shard.GroupStatus{{Group: group, IsLeader: true}}
		s.WaitUntil("the heads are read", func(ctx context.Context) error { return s.Replicas[0].Host.CheckStamps(ctx, statuses) })
		if problem := statuses[0].StampProblem; problem != expectedProblem {
			t.Errorf("StampProblem %q with IsPartial %t, expected %q", problem, head.IsPartial, expectedProblem)
		}
	}
}
