package replica_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// createWithTwoBatches returns a snapshot of the first replica, which has two files in each partition.
func createWithTwoBatches(t *testing.T, s *shardtest.Shard) *part.Snapshot {
	s.Create()
	s.ApplyOperation(manifest.StopMerges, "")
	s.Insert(0, 1)
	s.Sync()
	snapshot, err := s.Replicas[0].Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true})
	require.NoError(t, err)
	return snapshot
}

func countFailedParts(t *testing.T, r *shardtest.Replica, partitionID string) (failedCount int) {
	results, err := r.Host.Check(t.Context(), shardtest.Table.UUID, partitionID)
	require.NoError(t, err)
	for _, result := range results {
		if !result.Passed {
			failedCount++
		}
	}
	return failedCount
}

func TestFileWithContentOfAnotherPartIsReplaced(t *testing.T) {
	detachedDirectory := shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID + "/detached"
	for name, test := range map[string]struct {
		renameError           error
		expectedDetachedCount int
	}{"deleted directory": {nil, 1}, "failing rename": {syscall.EACCES, 0}} {
		t.Run(name, func(t *testing.T) {
			s := shardtest.New(t, shardtest.StartEtcd(t), "main")
			r, snapshot := s.Replicas[0], createWithTwoBatches(t, s)
			files := snapshot.Partitions[0].Files
			require.NoError(t, r.Disk.RemoveAll(detachedDirectory))
			r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
				if test.renameError != nil && operation.Name == "rename" && strings.HasPrefix(operation.Path, detachedDirectory) {
					return test.renameError
				}
				return perform()
			})
			require.NoError(t, vfs.Copy(r.Disk, files[1].Path(), files[0].Path()))
			require.NoError(t, files[0].Close()) // A fetch can have cached the footer.
			if _, err := files[0].Summary(); !errors.Is(err, part.ErrCorrupt) {
				t.Fatalf("a read has the error %v, expected corruption", err)
			}
			snapshot.Release()
			if failedCount := countFailedParts(t, r, ""); failedCount != 1 {
				t.Fatalf("%d parts fail the check, expected 1", failedCount)
			}
			s.Verify(shardtest.ListShares(0, 1))
			if names, err := r.Disk.List(detachedDirectory); err != nil || len(names) != test.expectedDetachedCount {
				t.Fatalf("detached files %q and error %v, expected %d files", names, err, test.expectedDetachedCount)
			}
		})
	}
}

func TestCheckFailsForMissingParts(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	snapshot := createWithTwoBatches(t, s)
	snapshot.Release()
	s.Stop(0, 1, 2)
	require.NoError(t, s.Replicas[0].Disk.Remove(snapshot.Partitions[0].Files[0].Path()))
	s.Replicas[1].Disk = shardtest.NewDisk()
	s.Start(0, 1)
	for partitionID, expectedCount := range map[string]int{"": 1, shardtest.Partitions[0]: 1, shardtest.Partitions[1]: 0} {
		if failedCount := countFailedParts(t, s.Replicas[0], partitionID); failedCount != expectedCount {
			t.Errorf("partitionID=%q: %d parts fail the check, expected %d", partitionID, failedCount, expectedCount)
		}
	}
	if countFailedParts(t, s.Replicas[1], "") == 0 {
		t.Error("a replica with an empty disk passes the check")
	}
}

// descriptorCounter counts the files that Open has returned and that are not closed.
type descriptorCounter struct {
	vfs.FS
	openCount atomic.Int64
}

type countedFile struct {
	vfs.File
	counter *descriptorCounter
}

func (c *descriptorCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	c.openCount.Add(1)
	return countedFile{file, c}, nil
}

func (f countedFile) Close() error {
	f.counter.openCount.Add(-1)
	return f.File.Close()
}

func TestReadDuringRemovalLeavesNoFileOpen(t *testing.T) {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	r := s.Replicas[0]
	counter := &descriptorCounter{FS: r.Disk}
	s.Configure = func(index int, config *replica.Config) {
		if index == 0 {
			config.PartCache = part.NewCache(counter, part.CacheOptions{})
		}
	}
	snapshot, readError := createWithTwoBatches(t, s), errors.New("no read has run")
	r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "remove" && strings.HasSuffix(operation.Path, shardtest.Table.UUID) {
			_, readError = snapshot.Partitions[0].Files[0].Summary()
		}
		return perform()
	})
	require.NoError(t, r.Host.RemoveGroup(shardtest.Table.UUID))
	require.NoError(t, readError)
	snapshot.Release()
	if openCount := counter.openCount.Load(); openCount != 0 {
		t.Fatalf("%d files of the dropped table are open", openCount)
	}
}
