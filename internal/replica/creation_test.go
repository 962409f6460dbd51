package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// deleteGroupJournal gives a stopped replica the state of a crash before the first journal write of its group.
func deleteGroupJournal(t *testing.T, crashed *shardtest.Replica) {
	t.Helper()
	journalPath := shardtest.DataDirectory + "/journal"
	store, err := journal.Open(journal.Config{FS: crashed.Disk, Directory: journalPath, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	group, err := store.GetGroup(shardtest.Table.UUID)
	require.NoError(t, err)
	require.NoError(t, group.Delete())
	require.NoError(t, store.Close())
}

// wipeAfterCrashInCreation returns a stopped shard with batch 0 and no registry. Its third journal database lacks the group.
func wipeAfterCrashInCreation(t *testing.T) *shardtest.Shard {
	t.Helper()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(2)
	deleteGroupJournal(t, s.Replicas[2])

	s.Insert(0)
	s.Stop(0, 1)
	s.WipeRegistry()
	return s
}

func TestCrashBeforeFirstJournalWriteNeedsNoFlagAfterWipe(t *testing.T) {
	t.Parallel()
	s := wipeAfterCrashInCreation(t)
	crashed := s.Replicas[2]
	crashed.HasMissedStart = true
	s.Start(2)
	if crashed.GetStatus().IsRecovering() {
		t.Fatal("the replica is recovering, although its journal database is intact")
	}
	s.Start(0, 1)
	s.Insert(1)
	s.Verify(shardtest.ListShares(0, 1))
}

func TestLostJournalOfNewTableIsNoEvidence(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(0, 1, 2)
	damaged := s.Replicas[2]
	require.NoError(t, damaged.Disk.RemoveAll(shardtest.DataDirectory+"/journal"))
	damaged.HasMissedStart = true
	s.Start(2)
	if status := damaged.GetStatus(); !status.IsRecovering() {
		t.Fatalf("state %s, expected recovering", status.State)
	}
}

// waitForAssumedLoss waits until the shard needs --assume-lost for its third replica.
func waitForAssumedLoss(s *shardtest.Shard) {
	s.WaitUntil("the shard waits for an operator", func(context.Context) error {
		var reasons []string
		for _, r := range s.Replicas {
			reasons = append(reasons, r.GetStatus().Reason)
		}
		if !strings.Contains(fmt.Sprint(reasons), "may lack saved inserts (empty, replaced or old disk: s1r3)") {
			return fmt.Errorf("reasons %q", reasons)
		}
		return nil
	})
}

// The node has no confirmed catalog in which the shard is unstarted. All disks are intact, so it is correct to need no flag.
func TestExpectedFailureCrashBeforeFirstConfirmedCatalogNeedsFlag(t *testing.T) {
	t.Parallel()
	s := wipeAfterCrashInCreation(t)
	s.Start(0, 1, 2)
	waitForAssumedLoss(s)
	s.Restore(shard.RestoreOptions{AssumeLost: []string{s.Replicas[2].Name}})
	s.Verify(shardtest.ListShares(0))
}

// The disk of s1r3 equals that of the known issue above, but was one of the two holders of batch 1. The other is an old copy.
func TestCrashAfterLossOfJournalIsNoEvidence(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
	s.Stop(0)
	oldDisk := shardtest.WrapDisk(s.Replicas[1].Disk.CrashClone(vfs.CrashCloneCfg{}))
	s.Insert(1)
	s.Stop(1, 2)
	s.Replicas[1].Disk = oldDisk
	require.NoError(t, s.Replicas[2].Disk.RemoveAll(shardtest.DataDirectory+"/journal"))
	require.NoError(t, s.Replicas[2].Disk.RemoveAll(shardtest.DataDirectory+"/tables"))
	s.Start(2)
	s.Stop(2)
	deleteGroupJournal(t, s.Replicas[2])
	s.WipeRegistry()
	s.Start(0, 1, 2)
	waitForAssumedLoss(s)
}

func TestFromPartsNeedsNoLossOfReplicaThatMissedStart(t *testing.T) {
	t.Parallel()
	s := wipeAfterCrashInCreation(t)
	s.Replicas[2].HasMissedStart = true
	for _, r := range s.Replicas[:2] {
		require.NoError(t, r.Disk.RemoveAll(shardtest.DataDirectory+"/journal"))
	}
	s.Start(0, 1, 2)
	s.WaitUntil("the shard asks for --from-parts", func(context.Context) error {
		if reason := s.Replicas[0].GetStatus().Reason; !strings.Contains(reason, replication.JournalsLostReason) {
			return fmt.Errorf("reason %q", reason)
		}
		return nil
	})
	s.Restore(shard.RestoreOptions{FromParts: true})
	s.Insert(1)
	s.Verify(shardtest.ListShares(0, 1))
}
