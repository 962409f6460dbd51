package replica_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestSnapshotKeepsMergedAndDroppedFilesUntilRelease(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0, 1, 2)
	s.Sync()
	r := s.Replicas[0]
	snapshot, err := r.Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true})
	require.NoError(t, err)
	s.Optimize()
	s.ApplyOperation(manifest.DropPartition, "")
	s.Verify(shardtest.ListShares())
	fileCount := 0
	for _, partition := range snapshot.Partitions {
		for _, file := range partition.Files {
			require.NoError(t, file.Verify(t.Context(), nil))
			fileCount++
		}
	}
	if expectedCount := 3 * len(shardtest.Partitions); fileCount != expectedCount {
		t.Fatalf("the snapshot has %d files, expected %d", fileCount, expectedCount)
	}
	snapshot.Release()
	waitForPartFiles(s, r, nil)
}

// waitForPartFiles waits until the parts directory of r has exactly the files of partitions.
func waitForPartFiles(s *shardtest.Shard, r *shardtest.Replica, partitions []*part.Partition) {
	var expected []string
	for _, partition := range partitions {
		for _, file := range partition.Files {
			expected = append(expected, r.Disk.PathBase(file.Path()))
		}
	}
	slices.Sort(expected)
	s.WaitUntil("the unreferenced files are deleted", func(context.Context) error {
		names, err := r.Disk.List(r.Disk.PathJoin(shardtest.DataDirectory, "tables", shardtest.Table.UUID, "parts"))
		slices.Sort(names)
		if err == nil && !slices.Equal(names, expected) {
			err = fmt.Errorf("files %q, expected %q", names, expected)
		}
		return err
	})
}

func TestSnapshotRetainsOnlyItsOwnFiles(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Insert(0)
	s.Sync()
	r := s.Replicas[0]
	var snapshots [2]*part.Snapshot
	for index := range snapshots {
		var err error
		snapshots[index], err = r.Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true})
		require.NoError(t, err)
	}
	s.Insert(1, 2)
	s.Verify(shardtest.ListShares(0, 1, 2))
	s.ApplyOperation(manifest.DropPartition, "")
	// Repeated releases must not take the references of the other snapshot.
	snapshots[0].ReleasePartition(1)
	snapshots[0].Release()
	snapshots[0].Release()
	waitForPartFiles(s, r, snapshots[1].Partitions)
	snapshots[1].ReleasePartition(0)
	waitForPartFiles(s, r, snapshots[1].Partitions[1:])
	if parts := r.Host.ListParts(shardtest.Table.UUID); len(parts) != 1 || parts[0].Active {
		t.Errorf("parts %+v, expected the retained one as inactive", parts)
	}
	snapshots[1].Release()
	waitForPartFiles(s, r, nil)
}
