package replica_test

import (
	"context"
	"fmt"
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
	s.ApplyChange(manifest.Change{Operation: manifest.DropPartition})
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
	s.WaitUntil("the files are deleted", func(context.Context) error {
		names, err := r.Disk.List(r.Disk.PathDir(snapshot.Partitions[0].Files[0].Path()))
		if err == nil && len(names) > 0 {
			err = fmt.Errorf("files %q", names)
		}
		return err
	})
}
