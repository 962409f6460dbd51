package replica_test

import (
	"context"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func requireRefusedRead(t *testing.T, r *shardtest.Replica, expectedText string) {
	t.Helper()
	err := checkRead(t.Context(), r, true)
	if !errcode.Is(err, errcode.AllReplicasAreStale) {
		t.Fatalf("%s: error %v, expected code %s", r.Name, err, errcode.AllReplicasAreStale)
	}
	require.Contains(t, err.Error(), expectedText)
}

// The read should be answered and marked stale.
func TestExpectedFailureLaggingReplicaRefusesReadAfterEtcdRollback(t *testing.T) {
	t.Parallel()
	dataDirectory, oldDirectory := t.TempDir(), t.TempDir()
	etcd, stopEtcd := shardtest.StartEtcdIn(t, dataDirectory)
	s := shardtest.New(t, etcd, "main")
	defer s.Stop(0, 1, 2) // Before the cleanup of the last etcd.
	s.Configure = func(_ int, config *replica.Config) { config.Etcd = etcd }
	s.Create()
	s.Stop(0, 1, 2)
	stopEtcd()
	laggingDisk := shardtest.WrapDisk(s.Replicas[2].Disk.CrashClone(vfs.CrashCloneCfg{}))
	require.NoError(t, os.CopyFS(oldDirectory, os.DirFS(dataDirectory)))
	etcd, stopEtcd = shardtest.StartEtcdIn(t, dataDirectory)
	s.Start(0, 1, 2)
	s.Sync()
	s.Insert(0)
	s.Stop(0, 1, 2)
	stopEtcd()

	etcd, _ = shardtest.StartEtcdIn(t, oldDirectory)
	s.Replicas[2].Disk = laggingDisk
	s.Start(2)
	requireRefusedRead(t, s.Replicas[2], "cannot confirm that it is current")
	s.Stop(2)
	s.Start(0) // Its journal shows the rollback.
	waitForRead(s, 0, true)
}

// recordCrashStates returns a function that lists what a power loss before each sync of disk would have left, oldest first.
func recordCrashStates(disk *shardtest.Disk) (listStates func() []*shardtest.Disk) {
	var mutex sync.Mutex
	var states []*shardtest.Disk
	disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" {
			mutex.Lock()
			defer mutex.Unlock()
			states = append(states, shardtest.WrapDisk(disk.CrashClone(vfs.CrashCloneCfg{})))
		}
		return perform()
	})
	return func() []*shardtest.Disk {
		mutex.Lock()
		defer mutex.Unlock()
		return states
	}
}

func TestPowerLossAfterCreateAllowsStaleReadWithoutEtcd(t *testing.T) {
	t.Parallel()
	var isDown atomic.Bool
	s := shardtest.New(t, connectWithFault(t, shardtest.StartEtcd(t), func(context.Context, any) error {
		if isDown.Load() {
			return rpctypes.ErrGRPCNoLeader
		}
		return nil
	}), "main")
	var stateListers []func() []*shardtest.Disk
	for _, r := range s.Replicas {
		stateListers = append(stateListers, recordCrashStates(r.Disk))
	}
	s.Create()
	s.Stop(0, 1, 2)
	isDown.Store(true)
	// Each replica gets its last state in which the schema is not durably applied.
	for index, r := range s.Replicas {
		for _, state := range slices.Backward(stateListers[index]()) {
			r.Disk = state
			s.Start(index)
			version := r.GetStatus().Version
			if s.Stop(index); version == 0 {
				break
			}
		}
	}
	s.Start(0, 1, 2)
	// The schema is committed without the slowest replica.
	s.WaitUntil("a replica answers a stale read", func(ctx context.Context) (err error) {
		for _, r := range s.Replicas {
			if err = checkRead(ctx, r, true); err == nil {
				break
			}
		}
		return err
	})
	isDown.Store(false)
	waitForRead(s, 0, false)
}
