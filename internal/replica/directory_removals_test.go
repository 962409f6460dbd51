package replica_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

func TestFailedRemovalOfDirectoryIsReportedAndRepeated(t *testing.T) {
	t.Parallel()
	for name, run := range map[string]func(*testing.T, *shardtest.Shard) error{
		"dropped table": func(_ *testing.T, s *shardtest.Shard) error {
			return s.Replicas[0].Host.RemoveGroup(shardtest.Table.UUID)
		},
		"unfrozen backup": func(t *testing.T, s *shardtest.Shard) error {
			return s.Replicas[0].Host.Unfreeze(t.Context(), createBackupRequest(s, acceptStatement))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, host := startFrozenShard(t)
			disk := s.Replicas[0].Disk
			var failedPath atomic.Pointer[string]
			var isRepaired atomic.Bool
			disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
				if operation.Name == "remove" && strings.HasSuffix(strings.TrimSuffix(operation.Path, ".tmp"), shardtest.Table.UUID) && !isRepaired.Load() {
					if _, err := disk.MemFS.Stat(operation.Path); err == nil {
						failedPath.Store(&operation.Path)
						return syscall.EIO
					}
				}
				return perform()
			})
			if err := run(t, s); !errors.Is(err, syscall.EIO) {
				t.Fatalf("error %v, expected EIO", err)
			}
			s.WaitUntil("the node reports the directory", func(context.Context) error {
				if failures := host.ListNodeWorkFailures(); len(failures) != 1 || !strings.Contains(failures[0].Description, *failedPath.Load()) {
					return fmt.Errorf("the failures are %v", failures)
				}
				return nil
			})
			isRepaired.Store(true)
			s.WaitUntil("the directory is deleted", func(context.Context) error {
				if _, err := disk.Stat(*failedPath.Load()); !errors.Is(err, fs.ErrNotExist) || len(host.ListNodeWorkFailures()) > 0 {
					return fmt.Errorf("the directory exists: %t; the failures are %v", err == nil, host.ListNodeWorkFailures())
				}
				return nil
			})
		})
	}
}
