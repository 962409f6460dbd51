package replica_test

import (
	"context"
	"errors"
	"fmt"
	"path"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/wait"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func TestLeaderThatCannotReadPartsHandsOverAndReportsIt(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(context.Context) error{
		"error": func(context.Context) error { return syscall.EIO },
		"stall": func(ctx context.Context) error { <-ctx.Done(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFaulty [3]atomic.Bool
			s := shardtest.New(t, shardtest.StartEtcd(t), "main")
			s.Configure = func(index int, config *replica.Config) {
				config.PartCache = part.NewCache(errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && isFaulty[index].Load() {
						return injectFault(t.Context())
					}
					return nil
				})), part.CacheOptions{})
			}
			s.Create()
			s.Insert(0)
			s.Sync()
			index := s.FindLeader()
			faulty := s.Replicas[index]
			isFaulty[index].Store(true)
			go func(host *replica.Host) {
				for wait.Sleep(t.Context(), time.Second) {
					_, _ = host.Check(t.Context(), shardtest.Table.UUID, "")
				}
			}(faulty.Host)
			hasReported := false
			s.WaitUntil("another replica leads", func(context.Context) error {
				status := faulty.GetStatus()
				if hasReported = hasReported || status.PartReadError != ""; status.IsLeader || status.Leader == "" || !hasReported {
					return fmt.Errorf("%s has Leader %q and PartReadError %q", faulty.Name, status.Leader, status.PartReadError)
				}
				return nil
			})
			s.Insert(1)
		})
	}
}

func TestUnreadableReplicaDelaysRepeatedRepairs(t *testing.T) {
	t.Parallel()
	const faultyIndex, detachCount, expectedDelay = 2, 4, (2 + 4) * time.Second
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
	startedAt := time.Now()
	s.WaitUntil("the parts are detached repeatedly", func(ctx context.Context) error {
		_, checkErr := faulty.Host.Check(ctx, shardtest.Table.UUID, "")
		names, err := faulty.Disk.List(detachedDirectory)
		if err == nil && len(names) < detachCount*len(shardtest.Partitions) {
			return errors.Join(fmt.Errorf("detached files %q", names), checkErr)
		}
		return err
	})
	if elapsed := time.Since(startedAt); elapsed < expectedDelay {
		t.Errorf("a part was detached %d times in %v, expected at least %v", detachCount, elapsed, expectedDelay)
	}
}
