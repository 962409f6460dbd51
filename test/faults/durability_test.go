package faults

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// countStaleParts returns the number of part files that r serves without its peers.
func countStaleParts(t *testing.T, r *shardtest.Replica) (partCount int) {
	t.Helper()
	snapshot, err := r.Host.OpenSnapshot(t.Context(), shardtest.Table.UUID, part.ReadOptions{AllowStale: true})
	require.NoError(t, err)
	defer snapshot.Release()
	for _, partition := range snapshot.Partitions {
		partCount += len(partition.Files)
	}
	return partCount
}

func TestStaleReadAfterPowerLossIncludesWhatWasServed(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	var disks []*shardtest.Disk
	for _, r := range s.Replicas {
		if shares := s.ReadShares(r); len(shares) != len(shardtest.Partitions) {
			t.Fatalf("%s serves %v, expected batch 0", r.Name, shares)
		}
		disks = append(disks, shardtest.WrapDisk(r.Disk.CrashClone(vfs.CrashCloneCfg{})))
	}
	s.Stop(0, 1, 2)
	for index, r := range s.Replicas {
		r.Disk = disks[index]
		s.Start(index)
		if partCount := countStaleParts(t, r); partCount != len(shardtest.Partitions) {
			t.Errorf("%s serves %d parts after a power loss, expected %d", r.Name, partCount, len(shardtest.Partitions))
		}
		s.Stop(index)
	}
}

func TestFailedSyncOfPartsDirectoryStopsReplica(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0, 1)
	s.Sync()
	failing := s.Replicas[(s.FindLeader()+1)%len(s.Replicas)]
	failing.Disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == "sync" && strings.HasSuffix(operation.Path, "/parts") {
			return syscall.EIO
		}
		return perform()
	})
	go func() { _ = s.Client.Optimize(t.Context(), shardtest.Group, "") }() // It fails for the failing replica.
	select {
	case err := <-failing.FatalErrors:
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("fatal error %v, expected %q", err, syscall.EIO)
		}
	case <-time.After(shardtest.Timeout):
		t.Fatal("the replica did not ask its process to stop")
	}
}

// Without its journal, nothing would remove the files of a dropped table that a power loss brought back.
func TestFilesOfDroppedTableStayRemovedAfterPowerLoss(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0)
	r := s.Replicas[0]
	require.NoError(t, r.Host.RemoveGroup(shardtest.Table.UUID))
	path := shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID
	if _, err := r.Disk.CrashClone(vfs.CrashCloneCfg{}).Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("stat %s after a power loss: error %v, expected %q", path, err, fs.ErrNotExist)
	}
}
