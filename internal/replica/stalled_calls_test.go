package replica_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// mutexHolders matches a stack frame that holds the mutex of a group.
var mutexHolders = regexp.MustCompile(`\(\*group\)\.(processEvents|readState|waitForState)\(`)

func TestNoDiskCallHoldsMutexOfReplica(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	var observedNames sync.Map
	var firstViolation atomic.Pointer[string]
	observeCall := func(operation shardtest.Operation) {
		observedNames.Store(operation.Name, true)
		if stack := debug.Stack(); mutexHolders.Match(stack) {
			firstViolation.CompareAndSwap(nil, new(fmt.Sprintf("%v in %s", operation, stack)))
		}
	}
	for _, r := range s.Replicas {
		r.Disk.SetObserver(observeCall)
	}
	s.Create()
	s.Insert(0, 1, 2)
	s.Optimize()
	s.Stop(0, 1, 2)
	s.Replicas[2].Disk = shardtest.NewDisk()
	s.Replicas[2].Disk.SetObserver(observeCall)
	s.Start(0, 1, 2)
	s.Insert(0, 3)
	s.Sync()
	damaged := s.Replicas[0]
	require.NoError(t, damaged.Disk.Remove(damaged.Host.ListParts(shardtest.Table.UUID)[0].Path))
	require.NoError(t, damaged.Host.Restart(t.Context(), shardtest.Table.UUID))
	s.WipeRegistry()
	s.Restore(shard.RestoreOptions{DryRun: true})
	s.Restore(shard.RestoreOptions{})
	s.Verify(shardtest.ListShares(0, 1, 2, 3))
	s.ApplyOperation(manifest.DropPartition, shardtest.Partitions[0])
	s.Sync()
	if violation := firstViolation.Load(); violation != nil {
		t.Errorf("a disk call ran under the mutex: %s", *violation)
	}
	for _, name := range []string{"rename", "remove", "sync", "write", "open", "close", "read", "stat", "list"} {
		if _, isObserved := observedNames.Load(name); !isObserved {
			t.Errorf("the test has observed no %s call", name)
		}
	}
}

// stallCalls blocks the selected calls of r until resume is called. waitForStall returns once one is blocked.
func stallCalls(s *shardtest.Shard, r *shardtest.Replica, isSelected func(shardtest.Operation) bool) (waitForStall, resume func()) {
	var isStalled atomic.Bool
	resumed := make(chan struct{})
	r.Disk.SetObserver(func(operation shardtest.Operation) {
		if isSelected(operation) {
			isStalled.Store(true)
			<-resumed
		}
	})
	return func() {
		s.WaitUntil("a call is stalled", func(context.Context) error {
			if !isStalled.Load() {
				return errors.New("no call was selected")
			}
			return nil
		})
	}, sync.OnceFunc(func() { close(resumed) })
}

func waitForOtherLeader(s *shardtest.Shard, stalled *shardtest.Replica) {
	s.WaitUntil("another replica leads", func(context.Context) error {
		if status := stalled.GetStatus(); status.IsLeader || status.Leader == "" {
			return fmt.Errorf("%s has Leader %q", stalled.Name, status.Leader)
		}
		return nil
	})
}

// A stalled write, sync or rename stops the journal, so the leader hands over by itself. With any other it is asked to.
func TestReplicaWithStalledCallAnswersStatusAndHandsOver(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"write", "sync", "rename", "create", "remove", "mkdir", "open", "close", "read", "stat", "list"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shardtest.New(t, shardtest.StartEtcd(t), "main")
			s.Create()
			s.Insert(0, 1)
			s.Sync()
			stalled := s.Replicas[s.FindLeader()]
			waitForStall, resume := stallCalls(s, stalled, func(operation shardtest.Operation) bool { return operation.Name == name })
			var requests sync.WaitGroup
			defer requests.Wait()
			defer resume()
			timer := time.AfterFunc(shardtest.Timeout, resume)
			requests.Go(func() { _ = stalled.Host.Restart(t.Context(), shardtest.Table.UUID) })
			requests.Go(func() { _, _ = stalled.Host.Check(t.Context(), shardtest.Table.UUID, "") })
			requests.Go(func() { stalled.Host.CheckStorage(nil) })
			s.Insert(2)
			waitForStall()
			if !slices.Contains([]string{"write", "sync", "rename"}, name) {
				stalled.Host.Drain(t.Context())
			}
			waitForOtherLeader(s, stalled)
			if duplicateCount := s.Insert(2, 3); duplicateCount != 1 {
				t.Errorf("%d duplicates, expected 1", duplicateCount)
			}
			if !timer.Stop() {
				t.Fatal("the replica has answered only after the stall")
			}
			resume()
			s.Verify(shardtest.ListShares(0, 1, 2, 3))
		})
	}
}

// The restart moves the block IDs to a table file. The block of the lowest one is not among those that a start reads.
func TestLeaderWithStalledBlockIDReadHandsOver(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	for batch := range 200 {
		s.Insert(batch)
	}
	s.Sync()
	s.Stop(0, 1, 2)
	s.Start(0, 1, 2)
	s.Sync()
	stalled := s.Replicas[s.FindLeader()]
	waitForStall, resume := stallCalls(s, stalled, func(operation shardtest.Operation) bool {
		return operation.Name == "read" && strings.HasSuffix(operation.Path, ".sst")
	})
	defer resume()
	timer := time.AfterFunc(shardtest.Timeout, resume)
	if duplicateCount := s.Insert(0); duplicateCount != 1 {
		t.Errorf("%d duplicates, expected 1", duplicateCount)
	}
	waitForStall()
	waitForOtherLeader(s, stalled)
	if !timer.Stop() {
		t.Fatal("the replica has answered only after the stall")
	}
}

func TestReplicaWithStalledRenameRefusesReadsAndReportsIt(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	stalled := s.Replicas[(s.FindLeader()+1)%len(s.Replicas)]
	waitForStall, resume := stallCalls(s, stalled, func(operation shardtest.Operation) bool { return operation.Name == "rename" })
	defer resume()
	s.Insert(0)
	waitForStall()
	s.WaitUntil("the stall is reported", func(ctx context.Context) error {
		snapshot, err := stalled.Host.OpenSnapshot(ctx, shardtest.Table.UUID, part.ReadOptions{})
		if err == nil {
			snapshot.Release()
			t.Fatal("the replica has opened a snapshot before its files have their names")
		}
		statuses := []shard.GroupStatus{stalled.GetStatus()}
		if stalled.Host.CheckStorage(statuses); !errcode.Is(err, errcode.AllReplicasAreStale) || !strings.Contains(statuses[0].StorageError, "has taken over") {
			return fmt.Errorf("StorageError is %q after the read error %w, expected a stall", statuses[0].StorageError, err)
		}
		return nil
	})
	resume()
	s.Verify(shardtest.ListShares(0))
}

func TestRemovalOfDroppedColumnsWaitsForQueuedRenames(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	delayed := s.Replicas[(s.FindLeader()+1)%len(s.Replicas)]
	delayed.Disk.SetObserver(func(operation shardtest.Operation) {
		if operation.Name == "rename" {
			time.Sleep(5 * time.Millisecond)
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	var remover sync.WaitGroup
	defer remover.Wait()
	defer cancel()
	remover.Go(func() {
		for ctx.Err() == nil {
			if err := delayed.Host.RemoveDroppedColumns(ctx, shardtest.Table.UUID, 0, ""); errors.Is(err, part.ErrCorrupt) {
				t.Errorf("a part was read before its rename: %v", err)
				return
			}
		}
	})
	for batch := range 40 {
		s.Insert(batch)
	}
}
