package faults

import (
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/clusterformat"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
)

// restoreAfterRefusedInsert saves batch 0, has the commit of batch 1 refused while the given operations fail on the files
// of the table, and restores the shard from its part files.
func restoreAfterRefusedInsert(t *testing.T, failingOperations ...string) *shardtest.Shard {
	t.Helper()
	s := stopAfterRefusedInsert(t, failingOperations...)
	restoreFromParts(t, s)
	return s
}

func stopAfterRefusedInsert(t *testing.T, failingOperations ...string) *shardtest.Shard {
	t.Helper()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(_ int, config *replica.Config) {
		config.Limits = replication.DefaultLimits
		config.Limits.MaxPartsInPartition = 1
	}
	s.Create()
	s.Insert(0)
	s.Sync()
	failTableOperations(s, func(operation shardtest.Operation) bool {
		return slices.Contains(failingOperations, operation.Name) && path.Ext(operation.Path) != ".staging"
	})
	requireRefusedInsert(t, s, 1, "the limit is 1")
	s.Stop(0, 1, 2)
	s.Configure = nil
	return s
}

func failTableOperations(s *shardtest.Shard, isSelected func(shardtest.Operation) bool) {
	for _, r := range s.Replicas {
		r.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
			if strings.Contains(operation.Path, shardtest.Table.UUID) && isSelected(operation) {
				return syscall.EIO
			}
			return perform()
		})
	}
}

// The failing rename keeps the entry that closes the ticket from deleting the files, as a crash before that entry would.
func TestRestoreFromPartsOmitsRefusedInsert(t *testing.T) {
	t.Parallel()
	restoreAfterRefusedInsert(t, "rename").Verify(shardtest.ListShares(0))
}

// Each replica writes the first of two files and then nothing more, as after a crash.
func TestRestoreFromPartsOmitsPartlyStagedInsert(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	s.Sync()
	failTableOperations(s, func(operation shardtest.Operation) bool {
		return operation.Name == "remove" || operation.Name == "create" && strings.Contains(operation.Path, "/parts/1_")
	})
	requireRefusedInsert(t, s, 1, "fewer than two replicas")
	s.Stop(0, 1, 2)
	restoreFromParts(t, s)
	s.Verify(shardtest.ListShares(0))
	s.Insert(1)
	s.Verify(shardtest.ListShares(0, 1))
}

// createUnfinalizedShard returns a shard that can be rolled back to 76083bc, and therefore writes staging markers.
func createUnfinalizedShard(t *testing.T) *shardtest.Shard {
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.FormatVersion = clusterformat.Version3
	s.Create()
	return s
}

// The marker can be removed, but the first of two staged files cannot.
func TestStagingMarkerOutlastsItsFiles(t *testing.T) {
	t.Parallel()
	for _, restartsFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("restartsFirst=", restartsFirst), func(t *testing.T) {
			t.Parallel()
			s := createUnfinalizedShard(t)
			s.Insert(0)
			s.Sync()
			failTableOperations(s, func(operation shardtest.Operation) bool {
				return operation.Name == "rename" || operation.Name == "remove" && path.Ext(operation.Path) == ".staged" ||
					operation.Name == "create" && strings.Contains(operation.Path, "/parts/1_")
			})
			requireRefusedInsert(t, s, 1, "fewer than two replicas")
			s.Stop(0, 1, 2)
			if restartsFirst {
				s.Start(0, 1, 2)
				s.Sync()
				s.Stop(0, 1, 2)
			}
			restoreFromParts(t, s)
			s.Verify(shardtest.ListShares(0))
			for _, r := range s.Replicas {
				s.WaitUntil("the marker is removed", func(context.Context) error {
					if listing := r.Disk.String(); strings.Contains(listing, ".staging") {
						return fmt.Errorf("the disk has %s", listing)
					}
					return nil
				})
			}
		})
	}
}

// A power loss can keep any subset of the changes between two syncs of a directory.
func TestStagingMarkerIsSyncedInOrderWithItsFiles(t *testing.T) {
	t.Parallel()
	s := createUnfinalizedShard(t)
	s.Insert(0)
	s.Sync()
	s.Stop((s.FindLeader() + 1) % len(s.Replicas)) // The leader then has to stage the insert before its commit.
	var mutex sync.Mutex
	var steps []string
	s.Replicas[s.FindLeader()].Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		if extension := path.Ext(operation.Path); strings.HasPrefix(extension, ".stag") && (operation.Name == "create" || operation.Name == "remove") {
			steps = append(steps, operation.Name+extension)
		} else if operation.Name == "sync" && path.Base(operation.Path) == "parts" || operation.Name == "rename" && extension == ".part" {
			steps = append(steps, operation.Name)
		}
		return perform()
	})
	s.Insert(1)
	s.Sync() // The rename can follow the acknowledgement.
	mutex.Lock()
	defer mutex.Unlock()
	require.Contains(t, strings.Join(slices.Compact(slices.Clone(steps)), " "), "create.staging sync create.staged sync remove.staging sync rename")
}
