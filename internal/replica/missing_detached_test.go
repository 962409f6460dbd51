package replica_test

import (
	"context"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestFreezeAndSyncNeedDetachedParts(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Sync()
	index := (s.FindLeader() + 1) % len(s.Replicas)
	s.Stop(index)
	s.Insert(0)
	for _, partition := range shardtest.Partitions {
		s.ApplyOperation(manifest.DetachPartition, partition)
	}
	unblockFetches := blockOperations(t, s.Replicas[index].Disk, func(operation shardtest.Operation) bool {
		return operation.Name == "create" && strings.Contains(operation.Path, "/tmp/")
	})
	s.Start(index)
	host, syncErrors := s.Replicas[index].Host, make(chan error, 1)
	s.WaitUntil("the replica answers a query", func(ctx context.Context) error {
		snapshot, err := host.OpenSnapshot(ctx, shardtest.Table.UUID, part.ReadOptions{})
		if err == nil {
			snapshot.Release()
		}
		return err
	})
	go func() { syncErrors <- host.Sync(t.Context(), shardtest.Table.UUID) }()
	request := createBackupRequest(s, acceptStatement)
	s.WaitUntil("FREEZE ends", func(ctx context.Context) error {
		if err := host.Freeze(ctx, request); err == nil {
			t.Error("FREEZE succeeded without the detached parts")
		} else if !strings.Contains(err.Error(), "lacks detached part") {
			return err
		}
		return nil
	})
	select {
	case err := <-syncErrors:
		t.Fatalf("SYSTEM SYNC REPLICA returned %v without the detached parts", err)
	default:
	}

	unblockFetches()
	require.NoError(t, <-syncErrors)
	s.WaitUntil("the table is frozen", func(ctx context.Context) error { return host.Freeze(ctx, request) })
	for _, partition := range shardtest.Partitions {
		s.ApplyOperation(manifest.AttachPartition, partition)
	}
	s.ApplyOperation(manifest.DropPartition, "")
	request = createBackupRequest(s, acceptStatement)
	request.AllowsNewerRows = true
	s.WaitUntil("the backup is loaded", func(ctx context.Context) error { return host.AttachBackup(ctx, request) })
	s.Verify(shardtest.ListShares(0))
}
