package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/sql/layout"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// startWithDeferredSalvage returns a shard with batch 0, and batch 1 without its rows of the first partition, which is detached.
// Those wait in the salvage directories of replicas 0 and 1. Replica 2 cannot store a copy. Later replays stop at the breakpoint.
func startWithDeferredSalvage(t *testing.T) (*shardtest.Shard, *breakpoint) {
	s, salvage := shardtest.New(t, shardtest.StartEtcd(t), "deferred"), newBreakpoint(t)
	s.Configure = func(_ int, config *replica.Config) { // The batch number counts as the partition key's column.
		config.CompileTable = func(table *schema.Table) (replica.TableLayout, error) {
			partitioned := *table
			partitioned.PartitionBy = []string{"c1"}
			return layout.Compile(&partitioned)
		}
	}
	s.Create()
	s.Insert(0)
	abandonBatch(s, 1)
	s.ApplyOperation(manifest.DetachPartition, shardtest.Partitions[0])
	failPathOperations(s.Replicas[2], "/salvage/")
	s.Start(0)
	for _, replica := range s.Replicas[:2] {
		s.WaitUntil(replica.Name+" defers the salvage", func(context.Context) error {
			if status := replica.GetStatus(); status.DeferredSalvageCount == 0 || status.SalvageCount > 0 {
				return fmt.Errorf("%d deferred and %d pending files", status.DeferredSalvageCount, status.SalvageCount)
			}
			return nil
		})
		replica.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			if operation.Name == "create" && strings.Contains(operation.Path, "/parts/") {
				salvage.suspend()
			}
			return perform()
		})
	}
	return s, salvage
}

func failPathOperations(replica *shardtest.Replica, pathSubstring string) {
	replica.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if strings.Contains(operation.Path, pathSubstring) {
			return errors.New("injected failure of " + operation.Path)
		}
		return perform()
	})
}

func checkShares(t *testing.T, s *shardtest.Shard, replica *shardtest.Replica, absentBatches ...int) {
	t.Helper()
	expected := shardtest.ListShares(0, 1)
	for _, batch := range absentBatches {
		delete(expected, shardtest.Share{Batch: batch, Partition: shardtest.Partitions[0]})
	}
	if actual := s.ReadShares(replica); !maps.Equal(actual, expected) {
		t.Errorf("%s returns %v, expected %v", replica.Name, actual, expected)
	}
}

func checkHoldersRefuseReads(t *testing.T, s *shardtest.Shard) {
	t.Helper()
	for _, replica := range s.Replicas[:2] {
		snapshot, err := replica.Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{})
		if err == nil {
			snapshot.Release()
		}
		if !errcode.Is(err, errcode.AllReplicasAreStale) {
			t.Errorf("read on %s before the salvage: error %v, expected code %d", replica.Name, err, errcode.AllReplicasAreStale)
		}
	}
}

func TestReadAfterAttachWaitsForDeferredSalvage(t *testing.T) {
	t.Parallel()
	s, salvage := startWithDeferredSalvage(t)
	s.SetComment("DDL that attaches nothing does not block reads")
	checkShares(t, s, s.Replicas[0], 0, 1)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	checkHoldersRefuseReads(t, s)
	salvage.resume()
	for _, replica := range s.Replicas[:2] {
		checkShares(t, s, replica)
	}
}

func TestExpectedFailureReadAfterAttachLacksSalvageFilesOfPeers(t *testing.T) {
	t.Parallel()
	s, salvage := startWithDeferredSalvage(t)
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	checkShares(t, s, s.Replicas[2], 1) // WRONG-99: all rows or an error is correct.
	salvage.resume()
	s.Verify(shardtest.ListShares(0, 1))
}

func TestRestartedReplicaRefusesReadsUntilSalvageAfterAttach(t *testing.T) {
	t.Parallel()
	s, salvage := startWithDeferredSalvage(t)
	salvage.resume()
	for _, replica := range s.Replicas[:2] {
		failPathOperations(replica, ".staged")
	}
	s.ApplyOperation(manifest.AttachPartition, shardtest.Partitions[0])
	s.Stop(0)
	s.Start(0)
	s.WaitUntil("the restarted replica reports the pending batch", func(ctx context.Context) error {
		snapshot, err := s.Replicas[0].Host.OpenSnapshot(ctx, shardtest.Table.UUID, part.ReadOptions{AllowPendingRows: true})
		if err != nil {
			return err
		}
		if snapshot.Release(); len(snapshot.PendingRows) == 0 {
			t.Fatal("the snapshot has no PendingRows, expected those of batch 1")
		}
		batches, isKnown := snapshot.PendingRows[0][1]
		if !isKnown {
			return errors.New("the range of column c1 is unknown")
		}
		if minimum, maximum := column.GetValues[uint64](batches.Minimum)[0], column.GetValues[uint64](batches.Maximum)[0]; minimum != 1 || maximum != 1 {
			t.Errorf("batches %d to %d are pending, expected batch 1", minimum, maximum)
		}
		return nil
	})
	checkHoldersRefuseReads(t, s)
	for _, replica := range s.Replicas[:2] {
		replica.Disk.SetInterceptor(func(_ shardtest.Operation, perform func() error) error { return perform() })
	}
	checkShares(t, s, s.Replicas[0])
}
