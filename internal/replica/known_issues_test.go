package replica_test

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/partpack"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// These tests are expected failures. Each requires the wrong result of its known issue, so that a fix also removes the issue.

const partsDirectory = "/parts"

func listPartFiles(t *testing.T, r *shardtest.Replica) (paths []string) {
	directory := shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID + partsDirectory
	names, err := r.Disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		paths = append(paths, path.Join(directory, name))
	}
	return paths
}

// OTHER-302.
func TestExpectedFailureCheckIgnoresContentsOfPack(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) { config.MinPackedParts = len(shardtest.Partitions) }
	s.Create()
	s.Stop(2) // Both other replicas must then stage the insert, so neither fetches it.
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
	r := s.Replicas[0]
	paths := listPartFiles(t, r)
	index := slices.IndexFunc(paths, func(filePath string) bool { return strings.HasSuffix(filePath, ".pack") })
	if index < 0 {
		t.Fatalf("files %q, expected a pack", paths)
	}
	file, err := r.Disk.OpenReadWrite(paths[index], vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	const contentsOffset = 16
	_, err = file.WriteAt([]byte("damage"), contentsOffset)
	require.NoError(t, err)
	info, err := file.Stat()
	require.NoError(t, err)
	if _, err := partpack.ReadContents(file, info.Size()); !errors.Is(err, part.ErrCorrupt) {
		t.Fatalf("the table of contents has the error %v, expected corruption", err)
	}
	if failedCount := countFailedParts(t, r, ""); failedCount != 0 {
		t.Errorf("%d parts fail the check, expected none", failedCount)
	}
}

// HANG-305. A fetch renames its file, and then fails to sync the directory. The part is dropped before another fetch succeeds.
func TestExpectedFailureFailedSyncBlocksDeletes(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(0)
	s.Insert(0)
	r := s.Replicas[0]
	var renamedPaths sync.Map
	var hasRepeatedFetch, hasFaultEnded atomic.Bool
	r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "rename" && strings.HasSuffix(path.Dir(operation.Path), partsDirectory) {
			if _, isRepeated := renamedPaths.LoadOrStore(operation.Path, nil); isRepeated {
				hasRepeatedFetch.Store(true)
				return syscall.ENOSPC
			}
		}
		if operation.Name == "sync" && strings.HasSuffix(operation.Path, partsDirectory) && !hasFaultEnded.Load() && len(listPartFiles(t, r)) > 0 {
			return syscall.ENOSPC
		}
		return perform()
	})
	s.Start(0)
	s.WaitUntil("a fetch has failed", func(context.Context) error {
		if !hasRepeatedFetch.Load() {
			return errors.New("no fetch was repeated")
		}
		return nil
	})
	hasFaultEnded.Store(true)
	for _, partition := range shardtest.Partitions {
		s.ApplyOperation(manifest.DropPartition, partition)
	}
	s.Verify(nil)
	r.Disk.SetInterceptor(nil)

	s.WaitUntil("the wait for deletes names the file outside the inventory", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		err := r.Host.WaitForDeletes(ctx, shardtest.Table.UUID, 0)
		if err == nil {
			t.Fatalf("the deletes can finish beside the files %q, expected a timeout", listPartFiles(t, r))
		} else if strings.Contains(err.Error(), "keeps the replaced part") {
			return nil
		}
		return err
	})
}
