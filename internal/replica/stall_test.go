package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestLeaderWithStalledDiskHandsOverAndReportsIt(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	stalled, resumed := s.Replicas[s.FindLeader()], make(chan struct{})
	defer close(resumed)
	stalled.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" {
			<-resumed
		}
		return perform()
	})
	s.Insert(0)
	s.WaitUntil("another replica leads", func(context.Context) error {
		if status := stalled.GetStatus(); status.IsLeader || status.Leader == "" || !strings.Contains(status.DiskError, "does not sync") {
			return fmt.Errorf("%s has Leader %q and DiskError %q", stalled.Name, status.Leader, status.DiskError)
		}
		return nil
	})
	s.Insert(1)
}

// Only the probe's sync stalls, because an idle journal has none.
func TestIdleReplicaReportsStalledDisk(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	stalled, resumed := s.Replicas[0], make(chan struct{})
	defer close(resumed)
	stalled.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" && strings.HasSuffix(operation.Path, "write-probe") {
			<-resumed
		}
		return perform()
	})
	s.WaitUntil("the stall is reported", func(context.Context) error {
		statuses := []shard.GroupStatus{stalled.GetStatus()}
		if stalled.Host.CheckStorage(statuses); !strings.Contains(statuses[0].StorageError, "has taken over") {
			return fmt.Errorf("StorageError is %q, expected a stall", statuses[0].StorageError)
		}
		return nil
	})
}

// A file system can report a lack of space only at the sync, and that clears without a restart.
func TestOnlyIOErrorInSyncOfProbeStopsNode(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	failing := s.Replicas[0]
	for _, syncError := range []error{syscall.ENOSPC, syscall.EIO} {
		failing.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			if operation.Name == "sync" && strings.HasSuffix(operation.Path, "write-probe") {
				return syncError
			}
			return perform()
		})
		s.WaitUntil("the error is reported", func(context.Context) error {
			statuses := []shard.GroupStatus{failing.GetStatus()}
			if failing.Host.CheckStorage(statuses); !strings.Contains(statuses[0].StorageError, syncError.Error()) {
				return fmt.Errorf("StorageError is %q, expected %q", statuses[0].StorageError, syncError.Error())
			}
			return nil
		})
	}
	if len(failing.FatalErrors) == 0 {
		t.Fatal("the replica did not ask its process to stop")
	}
	if err := <-failing.FatalErrors; !errors.Is(err, syscall.EIO) {
		t.Fatalf("fatal error %v, expected %q", err, syscall.EIO)
	}
}
