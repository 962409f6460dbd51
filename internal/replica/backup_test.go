package replica_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/recovery"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func createBackupRequest(s *shardtest.Shard, checkStatement func() error) recovery.BackupRequest {
	return recovery.BackupRequest{
		TableUUID: shardtest.Table.UUID, TableVersion: s.Catalog.Load().Version, Name: "nightly",
		CheckStatement: func(context.Context) error { return checkStatement() },
	}
}

func acceptStatement() error { return nil }

// startFrozenShard returns a shard with batches 0 and 1, and the host that has their backup.
func startFrozenShard(t *testing.T) (*shardtest.Shard, *replica.Host) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0, 1)
	host := s.Replicas[0].Host
	s.WaitUntil("the table is frozen", func(ctx context.Context) error { return host.Freeze(ctx, createBackupRequest(s, acceptStatement)) })
	return s, host
}

func TestStatementsOnOneBackupDoNotOverlap(t *testing.T) {
	s, host := startFrozenShard(t)
	s.WaitUntil("the table is frozen again", func(ctx context.Context) error {
		return host.Freeze(ctx, createBackupRequest(s, func() error {
			for _, run := range []func(context.Context, recovery.BackupRequest) error{host.Freeze, host.Unfreeze, host.AttachBackup} {
				ctx, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
				if err := run(ctx, createBackupRequest(s, acceptStatement)); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("a statement during a FREEZE of its backup: error %v, expected a timeout", err)
				}
				cancel()
			}
			return nil
		}))
	})
}

func TestEndedBackupStatementHasNoEffect(t *testing.T) {
	s, host := startFrozenShard(t)
	s.ApplyOperation(manifest.DropPartition, "")
	errEnded := errors.New("the statement has ended")
	for _, run := range []func(context.Context, recovery.BackupRequest) error{host.AttachBackup, host.Freeze, host.Unfreeze} {
		s.WaitUntil("the statement is checked", func(ctx context.Context) error {
			err := run(ctx, createBackupRequest(s, func() error { return errEnded }))
			if err == nil {
				t.Fatal("an ended statement succeeded")
			}
			if errors.Is(err, errEnded) {
				return nil
			}
			return err
		})
	}
	s.Verify(shardtest.ListShares())
	s.WaitUntil("the backup is loaded", func(ctx context.Context) error {
		return host.AttachBackup(ctx, createBackupRequest(s, acceptStatement))
	})
	s.Verify(shardtest.ListShares(0, 1))
}

func TestLoadDoesNotUndoLaterDrop(t *testing.T) {
	s, host := startFrozenShard(t)
	checkCount := 0
	dropDuringVerification := func() error {
		if checkCount++; checkCount == 2 {
			s.ApplyOperation(manifest.DropPartition, "")
		}
		return nil
	}
	for _, request := range []recovery.BackupRequest{createBackupRequest(s, dropDuringVerification), createBackupRequest(s, acceptStatement)} {
		s.WaitUntil("the load ends", func(ctx context.Context) error {
			err := host.AttachBackup(ctx, request)
			if !errcode.Is(err, errcode.Unfinished) {
				return err
			}
			if errcode.IsRetryable(err) {
				t.Errorf("error %v is retryable, but a retry would undo the drop", err)
			}
			return nil
		})
		s.Verify(shardtest.ListShares())
	}
}

func TestLoadReportsProgress(t *testing.T) {
	s, host := startFrozenShard(t)
	var checkCount int
	s.WaitUntil("the backup is loaded", func(ctx context.Context) error {
		checkCount = 0
		return host.AttachBackup(ctx, createBackupRequest(s, func() error {
			checkCount++
			return nil
		}))
	})
	if checkCount < 2 {
		t.Fatalf("%d checks of the statement, expected one at the start and one during the verification", checkCount)
	}
}

func TestFreezeReportsProgress(t *testing.T) {
	s, host := startFrozenShard(t)
	var checkCount int
	s.WaitUntil("the table is frozen again", func(ctx context.Context) error {
		checkCount = 0
		return host.Freeze(ctx, createBackupRequest(s, func() error {
			checkCount++
			return nil
		}))
	})
	if checkCount < 2 {
		t.Fatalf("%d checks of the statement, expected one at the start and one during the verification", checkCount)
	}
}

func TestLoadRespectsDiskReserve(t *testing.T) {
	s, host := startFrozenShard(t)
	s.ApplyOperation(manifest.DropPartition, "")
	s.Replicas[0].Disk.SetFreeBytes(diskbudget.GetReservedBytes(shardtest.CapacityBytes))
	s.WaitUntil("the load ends", func(ctx context.Context) error {
		if err := host.AttachBackup(ctx, createBackupRequest(s, acceptStatement)); !errcode.Is(err, errcode.TooFewLiveReplicas) {
			return err
		}
		return nil
	})
	s.Replicas[0].Disk.SetFreeBytes(shardtest.CapacityBytes)
	s.Verify(shardtest.ListShares())
}
