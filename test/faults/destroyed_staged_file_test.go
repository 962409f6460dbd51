package faults

import (
	"path"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// Without the marker of the failed deletion, the replicas are as if they had never learned the outcome.
func TestRestoreFromPartsHoldsInsertWithDestroyedStagedFile(t *testing.T) {
	t.Parallel()
	s := stopAfterRefusedInsert(t, "rename", "remove")
	directory := path.Join(shardtest.DataDirectory, "tables", shardtest.Table.UUID, "parts")
	for _, r := range s.Replicas {
		r.Disk.SetInterceptor(nil)
		names, err := r.Disk.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			if staged, isStaged := inventory.ParseStagedFileName(name); isStaged && staged.Partition == "1" || path.Ext(name) == ".staging" {
				require.NoError(t, r.Disk.Remove(path.Join(directory, name)))
			}
		}
	}
	restoreFromParts(t, s)
	if held := requireHeld(t, s, "unlogged,incomplete")[0]; len(held.Shares) != 1 || held.PartitionCount != 2 {
		t.Errorf("held insert %+v, expected 1 of 2 partitions", held)
	}
	s.Verify(shardtest.ListShares(0))
}
