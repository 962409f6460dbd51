package faults

import (
	"context"
	"fmt"
	"path"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// Without the marker of the failed deletion, the replicas are as if they had never learned the outcome.
func TestExpectedFailureDestroyedStagedFileLeavesPartialInsert(t *testing.T) {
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
	s.Sync()
	wrongShares := shardtest.ListShares(0)
	wrongShares[shardtest.Share{Batch: 1, Partition: "0"}] = true
	s.WaitUntil("the remaining file is salvaged", func(context.Context) error {
		if shares := s.ReadShares(s.Replicas[0]); len(shares) < len(wrongShares) {
			return fmt.Errorf("the shard has %v", shares)
		}
		return nil
	})
	s.Verify(wrongShares)
}
