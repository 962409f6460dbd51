package faults

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func getTablePath(elements ...string) string {
	return path.Join(shardtest.DataDirectory, "tables", shardtest.Table.UUID, path.Join(elements...))
}

// injectReadErrors makes operations fail on the first replica, from its next start and while the result is set.
func injectReadErrors(s *shardtest.Shard, kind errorfs.OpKind, pathText string) (isFailing *atomic.Bool) {
	isFailing = &atomic.Bool{}
	s.Configure = func(index int, config *replica.Config) {
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == 0 && isFailing.Load() && operation.Kind == kind && strings.Contains(operation.Path, pathText) {
				return syscall.EIO
			}
			return nil
		}))
		config.PartCache = part.NewCache(config.FS, part.CacheOptions{})
	}
	return isFailing
}

func TestLastCopyReturnsAfterTransientReadError(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Stop(2)
	s.Insert(0)
	s.Sync()
	s.Stop(0, 1)
	s.Replicas[1].Disk = shardtest.NewDisk()
	isFailing := injectReadErrors(s, errorfs.OpFileReadAt, ".part")
	isFailing.Store(true)
	s.Start(0, 1, 2)
	s.WaitUntil("the holder detaches a part", func(context.Context) error {
		if len(s.Replicas[0].Host.ListDetachedParts(shardtest.Table.UUID)) == 0 {
			return fs.ErrNotExist
		}
		return nil
	})
	isFailing.Store(false)
	s.Verify(shardtest.ListShares(0))
}

func TestDamagedStagedFileStaysUntilReplicaIsInSync(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Stop(0, 1, 2)
	disk, stagedPath := s.Replicas[0].Disk, getTablePath("parts", inventory.StagedFile{Partition: "0", RowCount: 1}.FileName())
	require.NoError(t, durable.WriteFile(disk, stagedPath, make([]byte, 100)))
	s.Start(0)
	_, err := disk.Stat(stagedPath)
	require.NoError(t, err)
	s.Start(1, 2)
	s.WaitUntil("the staged file is removed", func(context.Context) error {
		if _, err := disk.Stat(stagedPath); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, fs.ErrExist)
		}
		return nil
	})
	if detached := s.Replicas[0].Host.ListDetachedParts(shardtest.Table.UUID); len(detached) > 0 {
		t.Errorf("detached files %+v, expected none", detached)
	}
}

func TestSalvageIsRepeatedAfterFailedRead(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]errorfs.OpKind{"directory": errorfs.OpList, "file": errorfs.OpFileReadAt} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := createShard(t)
			s.Insert(0)
			s.Sync()
			r := s.Replicas[0]
			partPath := r.Host.ListParts(shardtest.Table.UUID)[0].Path
			s.Stop(0, 1, 2)
			require.NoError(t, vfs.Copy(r.Disk, partPath, getTablePath("salvage", "abandoned_"+path.Base(partPath))))
			isFailing := injectReadErrors(s, kind, "/salvage")
			s.Start(0)
			isFailing.Store(true)
			s.Start(1, 2)
			s.WaitUntil("the failure is reported", func(context.Context) error {
				if message := r.GetStatus().SalvageError; !strings.Contains(message, syscall.EIO.Error()) {
					return fmt.Errorf("salvage error %q, expected %q", message, syscall.EIO.Error())
				}
				return nil
			})
			isFailing.Store(false)
			s.Verify(shardtest.ListShares(0))
			if remaining := r.Host.ListDetachedParts(shardtest.Table.UUID); len(remaining) > 0 {
				t.Errorf("files %+v remain, expected none", remaining)
			}
		})
	}
}
