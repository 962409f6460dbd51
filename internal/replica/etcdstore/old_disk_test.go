package etcdstore_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"lodestone.example/lodestone.git/internal/foundation/etcdclock"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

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

// saveWithoutThirdReplica needs the third replica for the start, and stops it before batch 1.
func saveWithoutThirdReplica(s *shardtest.Shard) {
	s.Start(0, 1, 2)
	s.Verify(shardtest.ListShares(0))
	s.Stop(2)
	s.Insert(1)
	s.Verify(shardtest.ListShares(0, 1))
	s.Stop(0, 1)
}

// saveAndRollBackThirdDisk also removes the new epoch from the third disk. The caller must roll back etcd too,
// because the replica's record there can show that the disk is old.
func saveAndRollBackThirdDisk(s *shardtest.Shard) {
	laggingDisk := shardtest.WrapDisk(s.Replicas[2].Disk.CrashClone(vfs.CrashCloneCfg{}))
	saveWithoutThirdReplica(s)
	s.Replicas[2].Disk = laggingDisk
}

// waitForReason waits until one of the replicas with the given indexes is read-only because of expectedText.
func waitForReason(s *shardtest.Shard, expectedText string, replicaIndexes ...int) {
	s.WaitUntil("the shard waits for an operator", func(context.Context) error {
		var reasons string
		for _, index := range replicaIndexes {
			reasons += s.Replicas[index].GetStatus().Reason + "\n"
		}
		if !strings.Contains(reasons, expectedText) {
			return fmt.Errorf("reasons %q", reasons)
		}
		return nil
	})
}

// requireWaitForHolder starts the last two replicas, which must wait, and then the first, which has batch 1.
func requireWaitForHolder(s *shardtest.Shard, expectedReason string) {
	defer s.Stop(0, 1, 2) // Before the cleanup of the last etcd.
	s.Start(1, 2)
	waitForReason(s, expectedReason, 1, 2)
	s.Start(0)
	s.Insert(2)
	s.Verify(shardtest.ListShares(0, 1, 2))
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
	saveAndRollBackThirdDisk(s)
	stopEtcd()
	etcd, _ = shardtest.StartEtcdIn(t, oldDirectory)
	return s, oldDisk
}

func TestOldDiskWaitsAfterUnnoticedEtcdRollback(t *testing.T) {
	t.Parallel()
	s, oldDisk := createRolledBackShard(t)
	s.Replicas[1].Disk = oldDisk
	requireWaitForHolder(s, "etcd has restarted")
}

func TestOldDiskWaitsAfterHiddenRestoreOfExternalEtcd(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	s, oldDisk := createStoppedShard(t, &etcd)
	snapshotPath := saveSnapshot(t, etcd)
	saveAndRollBackThirdDisk(s)
	status, err := etcd.Status(t.Context(), etcd.Endpoints()[0])
	require.NoError(t, err)

	etcd = restoreSnapshot(t, snapshotPath, 0)
	for range status.RaftIndex { // Each request advances the Raft index without the revision.
		_, err := etcd.Delete(t.Context(), "/absent")
		require.NoError(t, err)
	}
	s.Replicas[1].Disk = oldDisk
	useExternalEtcd(s, etcd)
	requireWaitForHolder(s, "the registry can be old")
}

func useExternalEtcd(s *shardtest.Shard, etcd *clientv3.Client) {
	s.Configure = func(_ int, config *replica.Config) {
		external := config.Topology.Clone()
		external.IsEtcdExternal = true
		config.Etcd, config.Topology = etcd, external
	}
}

// A restored etcd can regain its Raft term, so even an unchanged one needs a replica that has kept running.
func TestExternalEtcdNeedsVerifiedReplica(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	s, _ := createStoppedShard(t, &etcd)
	useExternalEtcd(s, etcd)
	saveWithoutThirdReplica(s)
	requireWaitForHolder(s, "etcd is external")
	s.Start(0, 1, 2)
	s.Verify(shardtest.ListShares(0, 1, 2))
	s.Stop(0, 1)
	s.Start(1)
	s.Insert(3)
	s.Verify(shardtest.ListShares(0, 1, 2, 3))
}

// startEtcdAtFixedTerm hides the election of its start, as the revert to an image of its memory does. Its clock is behind by lag.
func startEtcdAtFixedTerm(t *testing.T, dataDirectory string, lag *atomic.Int64) (*clientv3.Client, func()) {
	t.Helper()
	const raftTerm = 2
	replaceTerm := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		response, err := handler(ctx, request)
		if status, isStatus := response.(*etcdserverpb.StatusResponse); isStatus && err == nil {
			status.RaftTerm = raftTerm
		}
		if typed, hasHeader := response.(interface {
			GetHeader() *etcdserverpb.ResponseHeader
		}); hasHeader && typed.GetHeader() != nil {
			typed.GetHeader().RaftTerm = raftTerm
		}
		return response, err
	}
	clock := etcdclock.StartMonitor(t.Context(), func() time.Time { return time.Now().Add(-time.Duration(lag.Load())) })
	return shardtest.StartInterceptedEtcd(t, dataDirectory, clock.InterceptUnary, replaceTerm)
}

func TestOldDiskWaitsAfterRevertOfEtcdMemory(t *testing.T) {
	t.Parallel()
	for name, lagAfterRevert := range map[string]time.Duration{"clock is behind": time.Hour, "clock is stepped": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var lag atomic.Int64
			dataDirectory, image := t.TempDir(), t.TempDir()
			etcd, stopEtcd := startEtcdAtFixedTerm(t, dataDirectory, &lag)
			s, oldDisk := createStoppedShard(t, &etcd)
			stopEtcd()
			require.NoError(t, os.CopyFS(image, os.DirFS(dataDirectory)))
			etcd, stopEtcd = startEtcdAtFixedTerm(t, dataDirectory, &lag)
			saveAndRollBackThirdDisk(s)
			stopEtcd()
			lag.Store(int64(time.Hour))
			etcd, _ = startEtcdAtFixedTerm(t, image, &lag)
			lag.Store(int64(lagAfterRevert))
			s.Replicas[1].Disk = oldDisk
			requireWaitForHolder(s, "the clock of a coordinator")
		})
	}
}
