package replica_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestDelayedRepairsOccupyNoFetchSlots(t *testing.T) {
	t.Parallel()
	const slotCount = 4
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.ApplyOperation(manifest.StopMerges, "")
	s.Insert(0, 1, 2)
	s.Verify(shardtest.ListShares(0, 1, 2))
	r := s.Replicas[2]
	parts := r.Host.ListParts(shardtest.Table.UUID)
	slices.SortFunc(parts, func(a, b replica.PartInfo) int { return cmp.Compare(a.MaxBlock, b.MaxBlock) })
	removePart := func(lost replica.PartInfo, expectedMissingCount int) {
		require.NoError(t, r.Disk.Remove(lost.Path))
		countFailedParts(t, r, "")
		s.WaitUntil("only the delayed parts are missing", func(context.Context) error {
			missingCount, absentCount := r.GetStatus().MissingPartCount, 0
			for _, info := range parts {
				if _, err := r.Disk.Stat(info.Path); err != nil {
					absentCount++
				}
			}
			if missingCount != expectedMissingCount || absentCount != expectedMissingCount {
				return fmt.Errorf("MissingPartCount is %d and %d files are absent, expected %d", missingCount, absentCount, expectedMissingCount)
			}
			return nil
		})
	}
	removePart(parts[len(parts)-1], 0) // Once the newest part is fetchable, each loss starts a fetch of its own.
	for index, lost := range parts[:slotCount] {
		r.Host.PostponeRepair(shardtest.Table.UUID, lost.Path)
		removePart(lost, index+1)
	}
	removePart(parts[slotCount], slotCount)
}
