package etcdstore_test

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	clientv3 "go.etcd.io/etcd/client/v3"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// These tests are expected failures. Each requires that a shard resumes without the saved batch 1, although it should wait.

// createStoppedShard returns a shard that has batch 0, and a copy of its second disk. Each start of a replica reads *etcd.
func createStoppedShard(t *testing.T, etcd **clientv3.Client) (*shardtest.Shard, *shardtest.Disk) {
	t.Helper()
	s := shardtest.New(t, *etcd, "main")
	s.Configure = func(_ int, config *replica.Config) { config.Etcd = *etcd }
	s.Create()
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
	s.Stop(0, 1, 2)
	return s, shardtest.WrapDisk(s.Replicas[1].Disk.CrashClone(vfs.CrashCloneCfg{}))
}

func saveWithoutThirdReplica(s *shardtest.Shard) {
	s.Start(0, 1)
	s.Insert(1)
	s.Verify(shardtest.ListShares(0, 1))
	s.Stop(0, 1)
}

func requireLostBatch(s *shardtest.Shard, replicaIndexes ...int) {
	defer s.Stop(replicaIndexes...) // Before the cleanup of the last etcd.
	s.Start(replicaIndexes...)
	s.Insert(2)
	s.Verify(shardtest.ListShares(0, 2))
}

// createRolledBackShard returns a stopped shard whose etcd runs on a copy of its data directory from before batch 1.
func createRolledBackShard(t *testing.T) (*shardtest.Shard, *shardtest.Disk) {
	t.Helper()
	dataDirectory, oldDirectory := t.TempDir(), t.TempDir()
	etcd, stopEtcd := shardtest.StartEtcdIn(t, dataDirectory)
	s, oldDisk := createStoppedShard(t, &etcd)
	stopEtcd()
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(dataDirectory)))
	etcd, stopEtcd = shardtest.StartEtcdIn(t, dataDirectory)
	saveWithoutThirdReplica(s)
	stopEtcd()
	etcd, _ = shardtest.StartEtcdIn(t, oldDirectory)
	return s, oldDisk
}

func TestExpectedFailureUnnoticedEtcdRollbackLosesRows(t *testing.T) {
	t.Parallel()
	s, oldDisk := createRolledBackShard(t)
	s.Replicas[1].Disk = oldDisk
	requireLostBatch(s, 1, 2)
}

func TestExpectedFailureOtherClientsHideRestoreWithoutRevisionBump(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	s, oldDisk := createStoppedShard(t, &etcd)
	snapshotPath := saveSnapshot(t, etcd)
	saveWithoutThirdReplica(s)
	status, err := etcd.Status(t.Context(), etcd.Endpoints()[0])
	require.NoError(t, err)

	etcd = restoreSnapshot(t, snapshotPath, 0)
	for range status.RaftIndex { // Each request advances the Raft index without the revision.
		_, err := etcd.Delete(t.Context(), "/absent")
		require.NoError(t, err)
	}
	s.Replicas[1].Disk = oldDisk
	requireLostBatch(s, 1, 2)
}
