package faults

import (
	"context"
	"testing"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// restoreAfterDiscardedDetach restores a shard from parts with a catalog that lacks the detach of partition 1.
func restoreAfterDiscardedDetach(t *testing.T, recordsDetachedRows bool) *shardtest.Shard {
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
	restoreFromParts(t, s)
	return s
}

func TestFromPartsKeepsRecordedRowsDetached(t *testing.T) {
	t.Parallel()
	s := restoreAfterDiscardedDetach(t, true)
	s.Verify(map[shardtest.Share]bool{{Batch: 0, Partition: "0"}: true})
	s.ApplyOperation(manifest.AttachPartition, "1")
	s.Verify(shardtest.ListShares(0))
}
