package replica_test

import (
	"context"
	"fmt"
	"strings"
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
