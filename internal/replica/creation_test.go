package replica_test

import (
	"log/slog"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/journal"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestCrashBeforeFirstJournalWriteNeedsNoFlagAfterWipe(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(2)
	crashed, journalPath := s.Replicas[2], shardtest.DataDirectory+"/journal"
	store, err := journal.Open(journal.Config{FS: crashed.Disk, Directory: journalPath, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	group, err := store.GetGroup(shardtest.Table.UUID)
	require.NoError(t, err)
	require.NoError(t, group.Delete())
	require.NoError(t, store.Close())
	crashed.HasMissedStart = true

	s.Insert(0)
	s.Stop(0, 1)
	s.WipeRegistry()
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
