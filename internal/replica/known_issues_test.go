package replica_test

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// A fetch cannot repair a disk whose reads all fail, so it is correct to stop fetching.
func TestExpectedFailureUnreadableReplicaDetachesPartsRepeatedly(t *testing.T) {
	t.Parallel()
	const faultyIndex, detachCount = 2, 3
	var isFaulty atomic.Bool
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(index int, config *replica.Config) {
		config.PartCache = part.NewCache(errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if index == faultyIndex && operation.Kind == errorfs.OpFileReadAt && isFaulty.Load() {
				return syscall.EIO
			}
			return nil
		})), part.CacheOptions{})
	}
	s.Create()
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
	faulty := s.Replicas[faultyIndex]
	detachedDirectory := path.Join(findFirstPart(faulty).Path, "../../detached")
	isFaulty.Store(true)
	s.WaitUntil("the parts are detached repeatedly", func(ctx context.Context) error {
		_, checkErr := faulty.Host.Check(ctx, shardtest.Table.UUID, "")
		names, err := faulty.Disk.List(detachedDirectory)
		if err == nil && len(names) < detachCount*len(shardtest.Partitions) {
			return errors.Join(fmt.Errorf("detached files %q", names), checkErr)
		}
		return err
	})
}
