package replica_test

import (
	"context"
	"fmt"
	"path"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// The long comment makes a snapshot due. Without inserts, nothing else syncs the parts directory.
func TestReplicaAppliesEntriesDuringDirectorySyncOfSnapshot(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	index := (s.FindLeader() + 1) % len(s.Replicas)
	stalled, resumed := s.Replicas[index], make(chan struct{})
	resumeDisk := sync.OnceFunc(func() { close(resumed) })
	defer resumeDisk()
	var syncCount atomic.Int64
	stalled.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" && path.Base(operation.Path) == "parts" {
			syncCount.Add(1)
			<-resumed
		}
		return perform()
	})
	timer := time.AfterFunc(shardtest.Timeout, resumeDisk)
	for _, comment := range []string{strings.Repeat("x", replication.DefaultLimits.MinCheckpointBytes), "during the sync"} {
		s.SetComment(comment)
		s.WaitUntil("the comment is applied and one sync is stalled", func(context.Context) error {
			if version, expected := stalled.GetStatus().Version, s.Catalog.Load().Version; version != expected || syncCount.Load() != 1 {
				return fmt.Errorf("version %d after %d syncs, expected %d after 1", version, syncCount.Load(), expected)
			}
			return nil
		})
	}
	if !timer.Stop() {
		t.Fatal("the replica has answered only after the sync of the parts directory")
	}
}

// processEvents holds the group's mutex. It is correct to make no call there that can wait for the disk.
func TestExpectedFailureRenameHoldsMutexOfReplica(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	var hasRenamedUnderMutex atomic.Bool
	for _, r := range s.Replicas {
		r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			if operation.Name == "rename" && strings.Contains(string(debug.Stack()), "(*group).processEvents") {
				hasRenamedUnderMutex.Store(true)
			}
			return perform()
		})
	}
	s.Insert(0)
	if s.Sync(); !hasRenamedUnderMutex.Load() {
		t.Error("no replica has renamed a staged file in processEvents, expected that of the known issue")
	}
}
