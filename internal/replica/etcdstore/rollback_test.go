package etcdstore_test

import (
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/registry"
	"lodestone.example/lodestone.git/internal/replica/etcdstore"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestRevokedLineageIsReplacedOnce(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	lineages := []uint64{readLineage(t, etcd)}
	for range 2 {
		transaction := &registry.Transaction{Purpose: registry.PurposeRead, ReadAll: true, RevokedLineage: lineages[0]}
		result, err := openStore(t, etcd).Execute(t.Context(), testGroup, transaction, lateAttempt)
		require.NoError(t, err)
		lineages = append(lineages, result.HeadStamp.Lineage)
	}
	if lineages[1] == lineages[0] || lineages[2] != lineages[1] {
		t.Fatalf("lineages %v, expected a change at the first revocation only", lineages)
	}
}

func TestOtherClustersDoNotHideSnapshotRestore(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	previous := readLineage(t, etcd)
	restored := restoreSnapshot(t, saveSnapshot(t, etcd), 0)
	readOffset := func() int64 {
		status, err := restored.Status(t.Context(), restored.Endpoints()[0])
		require.NoError(t, err)
		return int64(status.RaftIndex) - status.Header.GetRevision()
	}
	other, err := etcdstore.New(restored, "other", 1, nil)
	require.NoError(t, err)
	defer other.Close()
	_, err = other.ReadLineage(t.Context())
	require.NoError(t, err)
	const maxOffset = 100 // The restarts of restoreSnapshot log a few entries each.
	if offset, lineage := readOffset(), readLineage(t, restored); offset > maxOffset || lineage == previous {
		t.Fatalf("offset %d and lineage %d, expected at most %d and another lineage than %d", offset, lineage, maxOffset, previous)
	}
}

func TestTwoEmptyDisksWaitAfterEtcdRollback(t *testing.T) {
	t.Parallel()
	s, _ := createRolledBackShard(t)
	defer s.Stop(0, 1, 2) // Before the cleanup of the last etcd.
	holderDisk := s.Replicas[0].Disk
	s.Replicas[0].Disk, s.Replicas[1].Disk = shardtest.NewDisk(), shardtest.NewDisk()
	s.Start(0, 1, 2)
	waitForReason(s, "etcd has restarted", 0, 1, 2)
	s.Restore(shard.RestoreOptions{AssumeLost: []string{s.Replicas[0].Name}})
	s.Insert(2)
	s.Verify(shardtest.ListShares(0, 2))
	s.Stop(0)
	s.Replicas[0].Disk = holderDisk
	s.Start(0)
	s.Sync()
	s.Verify(shardtest.ListShares(0, 1, 2))
}
