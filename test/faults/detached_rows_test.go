package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// restoreAfterDiscardedDetach restores a shard from parts with a catalog that lacks the detach of partition 1. It requires
// that the restore stops, and lists expectedPartitions.
func restoreAfterDiscardedDetach(t *testing.T, recordsDetachedRows bool, expectedPartitions ...string) *shardtest.Shard {
	t.Helper()
	s := createShard(t)
	s.Insert(0)
	s.ApplyOperation(manifest.DetachPartition, "1")
	s.Verify(map[shardtest.Share]bool{{Batch: 0, Partition: "0"}: true})
	upgraded := *s.Catalog.Load()
	if recordsDetachedRows {
		s.WaitUntil("the leader reports its detached rows", func(ctx context.Context) (err error) {
			upgraded.DetachedRows, err = s.Client.ReadDetachedRows(ctx, shardtest.Group)
			return err
		})
	}
	s.Stop(0, 1, 2)
	upgraded.Operations, upgraded.OperationsAfter = nil, upgraded.Version
	s.Catalog.Store(&upgraded)
	restartWithoutJournals(t, s)
	s.WaitUntil("the restore lists the unproven partitions", func(ctx context.Context) error {
		report, err := s.Client.Restore(ctx, shardtest.Group, shard.RestoreOptions{FromParts: true})
		if err == nil {
			t.Fatalf("the restore succeeds with %+v, expected it to stop", report)
		}
		if report == nil || !slices.EqualFunc(report.Unproven, expectedPartitions, func(rows shard.UnprovenRows, id string) bool { return rows.PartitionID == id }) {
			return fmt.Errorf("report %+v: %w", report, err)
		}
		return nil
	})
	return s
}

func TestFromPartsKeepsRecordedRowsDetached(t *testing.T) {
	t.Parallel()
	s := restoreAfterDiscardedDetach(t, true, "0")
	s.Restore(shard.RestoreOptions{Unproven: inventory.Choice{KeepsOthers: true}})
	s.Verify(map[shardtest.Share]bool{{Batch: 0, Partition: "0"}: true})
	s.ApplyOperation(manifest.AttachPartition, "1")
	s.Verify(shardtest.ListShares(0))
}

func TestFromPartsListsRowsOfDiscardedDetach(t *testing.T) {
	t.Parallel()
	s := restoreAfterDiscardedDetach(t, false, "0", "1")
	s.Restore(shard.RestoreOptions{Unproven: inventory.Choice{OmittedPartitions: []string{"1"}, KeepsOthers: true}})
	s.Verify(map[shardtest.Share]bool{{Batch: 0, Partition: "0"}: true})
}
