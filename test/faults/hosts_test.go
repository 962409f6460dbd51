package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/clients/client"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shard"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

func createShard(t *testing.T) *shardtest.Shard {
	t.Helper()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	return s
}

// failOperations makes the operations with the given name fail on the paths that contain pathText.
func failOperations(disk *shardtest.Disk, name, pathText string, err error) {
	disk.SetInterceptor(func(operation shardtest.Operation, perform func() error) error {
		if operation.Name == name && strings.Contains(operation.Path, pathText) {
			return err
		}
		return perform()
	})
}

func requireRefusedInsert(t *testing.T, s *shardtest.Shard, batch int, expectedText string) {
	t.Helper()
	err := s.TryInsert(t.Context(), batch).Err
	if !client.IsRetryable(err) || errcode.Is(err, errcode.UnknownStatusOfInsert) || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("insert: error %v, expected a retryable refusal with %q", err, expectedText)
	}
}

func TestFullDiskRefusesInsertsAndClearsWithoutRestart(t *testing.T) {
	t.Parallel()
	const journalReserveBytes = 128 << 20
	s := createShard(t)
	s.Insert(0, 1)
	s.Sync()
	s.Replicas[0].Disk.SetFreeBytes(journalReserveBytes)
	s.Insert(2) // Two replicas have space.
	s.Replicas[1].Disk.SetFreeBytes(journalReserveBytes + 1<<20)
	requireRefusedInsert(t, s, 3, "is full")

	// The reserve lets a restore and a duplicate through, and no part enters it.
	s.WipeRegistry()
	s.Restore(shard.RestoreOptions{})
	if duplicateCount := s.Insert(0); duplicateCount != 1 {
		t.Fatal("the retry of batch 0 was not a duplicate")
	}
	if status := s.Replicas[0].GetStatus(); status.MissingPartCount != len(shardtest.Partitions) || status.FetchedBytes != 0 {
		t.Fatalf("the full replica lacks %d parts and fetched %d bytes, expected only batch 2 missing", status.MissingPartCount, status.FetchedBytes)
	}
	for _, r := range s.Replicas {
		r.Disk.SetFreeBytes(shardtest.CapacityBytes)
	}
	s.Insert(4)
	s.Verify(shardtest.ListShares(0, 1, 2, 4))
}

// Another program can take the free space after it was checked, and a part's fsync can fail.
func TestFailedPartWriteIsRefusedAndClears(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	var saved []int
	for index, name := range []string{"create", "write", "sync"} {
		for _, r := range s.Replicas[:2] {
			failOperations(r.Disk, name, "/tables/", syscall.ENOSPC)
		}
		requireRefusedInsert(t, s, 100+index, syscall.ENOSPC.Error())
		for _, r := range s.Replicas[:2] {
			r.Disk.SetInterceptor(nil)
		}
		saved = append(saved, index)
		s.Insert(index)
		s.Verify(shardtest.ListShares(saved...))
	}
}

func TestFailedMergeKeepsItsSourcesAndIsRepeated(t *testing.T) {
	t.Parallel()
	s := createShard(t)
	s.Insert(0, 1, 2)
	s.Sync()
	failing := s.Replicas[1]
	failOperations(failing.Disk, "sync", "/tmp/", syscall.EIO)
	// OPTIMIZE reports the failure, and does not wait for the disk.
	ctx, cancel := context.WithTimeout(t.Context(), shardtest.Timeout)
	defer cancel()
	if err := s.Client.Optimize(ctx, shardtest.Group, ""); err == nil || !strings.Contains(err.Error(), syscall.EIO.Error()) {
		t.Fatalf("optimize: error %v, expected %q", err, syscall.EIO)
	}
	s.Verify(shardtest.ListShares(0, 1, 2))
	failing.Disk.SetInterceptor(nil)
	s.WaitUntil("the merges are repeated", func(context.Context) error {
		if status := failing.GetStatus(); status.PartCount != len(shardtest.Partitions) {
			return fmt.Errorf("%d parts", status.PartCount)
		}
		return nil
	})
	s.Verify(shardtest.ListShares(0, 1, 2))
}

func TestFailedJournalWriteStopsReplica(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"sync on the leader", "sync on a follower", "write on a follower"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := createShard(t)
			index := s.FindLeader()
			if strings.HasSuffix(name, "follower") {
				index = (index + 1) % len(s.Replicas)
			}
			failing, other, absent := s.Replicas[index], (index+2)%len(s.Replicas), (index+1)%len(s.Replicas)
			s.Stop(absent)
			s.Insert(0, 1)
			failOperations(failing.Disk, strings.Fields(name)[0], "/journal/", syscall.EIO)
			if outcome := s.TryInsert(t.Context(), 2); outcome.Err == nil {
				t.Fatal("an insert was acknowledged that only one journal holds")
			}
			select {
			case err := <-failing.FatalErrors:
				if !errors.Is(err, syscall.EIO) && !strings.Contains(err.Error(), syscall.EIO.Error()) {
					t.Fatalf("fatal error %v, expected %q", err, syscall.EIO)
				}
			case <-time.After(shardtest.Timeout):
				t.Fatal("the replica did not ask its process to stop")
			}

			// What it had synced is then the only copy.
			s.Stop(index, other)
			failing.Disk, s.Replicas[other].Disk = shardtest.WrapDisk(failing.Disk.CrashClone(vfs.CrashCloneCfg{})), shardtest.NewDisk()
			s.WipeRegistry()
			s.Start(0, 1, 2)
			s.Restore(shard.RestoreOptions{AssumeLost: []string{s.Replicas[other].Name}})
			if duplicateCount := s.Insert(0, 1); duplicateCount != 2 {
				t.Fatalf("%d of two acknowledged batches were duplicates", duplicateCount)
			}
			s.Insert(2)
			s.Verify(shardtest.ListShares(0, 1, 2))
		})
	}
}

func TestReplicasThatCompressDifferentlyFetchNothing(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Configure = func(index int, config *replica.Config) {
		config.MergeCompression = []part.Compression{part.CompressionAuto, part.CompressionNone, part.CompressionZstd}[index]
	}
	s.Create()
	s.Insert(0, 1, 2, 3)
	s.Sync()
	s.Optimize()
	sizes := map[uint64]bool{}
	for _, r := range s.Replicas {
		sizes[r.Host.ListParts(shardtest.Table.UUID)[0].File.GetSize()] = true
	}
	if len(sizes) < 2 {
		t.Fatalf("the merged parts have the sizes %v, expected different ones", maps.Keys(sizes))
	}
	s.Stop(0, 1, 2)
	s.WipeRegistry()
	s.Start(0, 1, 2)
	s.Restore(shard.RestoreOptions{})
	s.Verify(shardtest.ListShares(0, 1, 2, 3))
	for _, r := range s.Replicas {
		if status := r.GetStatus(); status.FetchedBytes != 0 || status.PartCount != len(shardtest.Partitions) {
			t.Errorf("%s fetched %d bytes and has %d parts, expected 0 and %d", r.Name, status.FetchedBytes, status.PartCount, len(shardtest.Partitions))
		}
	}
}

// The adopted history expects parts that its replica had not fetched. Their only holder has merged them
// by an entry that the adopted history lacks.
func TestRowsMergedOnAbandonedBranchReturn(t *testing.T) {
	t.Parallel()
	for _, isVoided := range []bool{false, true} {
		t.Run(fmt.Sprint("voided ", isVoided), func(t *testing.T) {
			t.Parallel()
			s := createShard(t)
			holder := s.FindLeader()
			erased, lagging := (holder+1)%len(s.Replicas), (holder+2)%len(s.Replicas)
			s.Insert(0)
			s.Sync()
			s.Replicas[lagging].Disk.SetFreeBytes(1)
			s.Insert(1, 2, 3)
			s.WaitUntil("the lagging replica has journaled the inserts", func(context.Context) error {
				if count := s.Replicas[lagging].GetStatus().MissingPartCount; count != 3*len(shardtest.Partitions) {
					return fmt.Errorf("it lacks %d parts", count)
				}
				return nil
			})
			s.Stop(lagging)
			s.Insert(4)
			s.OptimizeWithout(lagging)
			s.Stop(holder, erased)
			s.Replicas[erased].Disk = shardtest.NewDisk()
			s.Replicas[lagging].Disk.SetFreeBytes(shardtest.CapacityBytes)
			s.WipeRegistry()
			s.Start(erased, lagging)
			options := shard.RestoreOptions{AssumeLost: []string{s.Replicas[holder].Name}, VoidMissing: isVoided}
			if _, err := s.Client.Restore(t.Context(), shardtest.Group, options); errcode.Is(err, errcode.NoReplicaHasPart) == isVoided {
				t.Fatalf("restore: error %v", err)
			}
			s.Insert(5)

			s.Start(holder)
			s.Verify(shardtest.ListShares(0, 1, 2, 3, 4, 5))
			if duplicateCount := s.Insert(1, 2, 3, 4); duplicateCount != 4 {
				t.Fatalf("%d of four retries were duplicates", duplicateCount)
			}
		})
	}
}
