package replica_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// fetchedBatchCount gives more parts than a node has sync slots for inserts, and than one batch of a fetch has files.
const fetchedBatchCount = 100

// startWithoutMerges returns a shard, the index of a follower, and the batches to insert.
func startWithoutMerges(t *testing.T) (s *shardtest.Shard, follower int, batches []int) {
	s = shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.ApplyOperation(manifest.StopMerges, "")
	for batch := range fetchedBatchCount {
		batches = append(batches, batch)
	}
	return s, (s.FindLeader() + 1) % len(s.Replicas), batches
}

// blockOperations makes the selected operations of disk wait until unblock is called or the test ends.
func blockOperations(t *testing.T, disk *shardtest.Disk, isSelected func(shardtest.Operation) bool) (unblock func()) {
	unblocked := make(chan struct{})
	disk.SetInterceptor(func(operation shardtest.Operation, executeActions func() error) error {
		if isSelected(operation) {
			<-unblocked
		}
		return executeActions()
	})
	unblock = sync.OnceFunc(func() { close(unblocked) })
	t.Cleanup(unblock)
	return unblock
}

func TestFetchDoesNotWaitForTheSyncsOfInserts(t *testing.T) {
	s, follower, batches := startWithoutMerges(t)
	blockOperations(t, s.Replicas[follower].Disk, func(operation shardtest.Operation) bool {
		return operation.Name == "sync" && strings.HasSuffix(operation.Path, ".staged")
	})
	s.Insert(batches...)
	s.Sync()
	s.Verify(shardtest.ListShares(batches...))
}

func TestFetchPublishesFilesBeforeItsEnd(t *testing.T) {
	s, follower, batches := startWithoutMerges(t)
	s.Stop(follower)
	s.Insert(batches...)
	partCount := int64(len(batches) * len(shardtest.Partitions))
	var createdCount atomic.Int64
	unblock := blockOperations(t, s.Replicas[follower].Disk, func(operation shardtest.Operation) bool {
		// The third transfer of the last insert can arrive after the start, and its parts would not be fetched.
		isStaged := strings.HasSuffix(operation.Path, ".staged")
		return operation.Name == "create" && (isStaged || strings.Contains(operation.Path, "/tmp/") && createdCount.Add(1) == partCount)
	})
	s.Start(follower)
	s.WaitUntil("the replica has most parts while the last one is stalled", func(context.Context) error {
		if missingCount := s.Replicas[follower].GetStatus().MissingPartCount; createdCount.Load() < partCount || missingCount > 128 {
			return fmt.Errorf("%d files created and %d parts missing, of %d", createdCount.Load(), missingCount, partCount)
		}
		return nil
	})
	unblock()
	s.Sync()
	s.Verify(shardtest.ListShares(batches...))
}

func TestLargeAndSmallPartsAreFetchedIndependently(t *testing.T) {
	// A merge of mergedBatchCount batches is a large part, and one batch a small one.
	const mergedBatchCount, smallBatchCount, largeFileBytes = 120, 3, 512 << 10
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	follower := (s.FindLeader() + 1) % len(s.Replicas)
	var batches []int
	for batch := range mergedBatchCount + smallBatchCount {
		if batch == mergedBatchCount {
			s.Optimize()
			s.ApplyOperation(manifest.StopMerges, "")
		}
		s.Insert(batch)
		batches = append(batches, batch)
	}
	s.Sync()
	for isLargeBlocked, expectedCount := range map[bool]int{true: len(shardtest.Partitions), false: smallBatchCount * len(shardtest.Partitions)} {
		s.Stop(follower)
		disk := shardtest.NewDisk()
		s.Replicas[follower].Disk = disk
		unblock := blockOperations(t, disk, func(operation shardtest.Operation) bool {
			info, err := disk.Stat(operation.Path)
			isFetchedFile := err == nil && operation.Name == "sync" && strings.Contains(operation.Path, "/tmp/")
			return isFetchedFile && (info.Size() >= largeFileBytes) == isLargeBlocked
		})
		s.Start(follower)
		s.WaitUntil("only the blocked parts are missing", func(context.Context) error {
			if missingCount := s.Replicas[follower].GetStatus().MissingPartCount; missingCount != expectedCount {
				return fmt.Errorf("isLargeBlocked=%t: %d parts missing, expected %d", isLargeBlocked, missingCount, expectedCount)
			}
			return nil
		})
		unblock()
		s.Verify(shardtest.ListShares(batches...))
	}
}

func TestInterruptedFetchResumesOnlyFromTheSameBytes(t *testing.T) {
	const batchCount, failedOffset = 250, 1 << 20 // A merge of batchCount batches is larger than failedOffset.
	for _, hasSameBytes := range []bool{true, false} {
		t.Run(fmt.Sprint("hasSameBytes=", hasSameBytes), func(t *testing.T) {
			t.Parallel()
			s := shardtest.New(t, shardtest.StartEtcd(t), "main")
			var failingSources sync.Map // The path of a part to the replica that sent it first, and can never finish it.
			s.Configure = func(index int, config *replica.Config) {
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && operation.Offset == failedOffset {
						if source, _ := failingSources.LoadOrStore(operation.Path, index); source == index {
							return errorfs.ErrInjected
						}
					}
					return nil
				}))
				if !hasSameBytes && index == 1 {
					config.MergeCompression = part.CompressionNone
				}
			}
			s.Create()
			s.ApplyOperation(manifest.StopMerges, "")
			s.Stop(2)
			batches := make([]int, batchCount)
			for batch := range batches {
				batches[batch] = batch
			}
			s.Insert(batches...)
			s.ApplyOperation(manifest.StartMerges, "")
			s.Optimize()
			s.Sync()
			s.Start(2)
			s.Verify(shardtest.ListShares(batches...))

			disk, directory := s.Replicas[2].Disk, shardtest.DataDirectory+"/tables/"+shardtest.Table.UUID
			var expectedBytes uint64
			for path := range failingSources.Range {
				info, err := disk.Stat(path.(string))
				require.NoError(t, err)
				expectedBytes += uint64(info.Size())
				if !hasSameBytes {
					expectedBytes += failedOffset
				}
			}
			if fetchedBytes := s.Replicas[2].GetStatus().FetchedBytes; fetchedBytes != expectedBytes {
				t.Errorf("fetched %d bytes, expected %d", fetchedBytes, expectedBytes)
			}
			s.WaitUntil("no incomplete file remains", func(context.Context) error {
				names, err := disk.List(directory + "/tmp")
				if len(names) > 0 {
					return fmt.Errorf("files %q", names)
				}
				return err
			})
		})
	}
}

// Each source has one corrupt part, so the first fetch meets one after it has sent most of that file.
func TestSourceFindsCorruptionDuringTransfer(t *testing.T) {
	const batchCount, corruptOffset = 600, 5 << 19
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(2)
	batches := make([]int, batchCount)
	for batch := range batches {
		batches[batch] = batch
	}
	s.Insert(batches...)
	s.Optimize()
	s.Sync()
	directory := shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID
	for index, partition := range shardtest.Partitions {
		disk := s.Replicas[index].Disk
		s.WaitUntil("the merged part is corrupt", func(context.Context) error {
			names, err := disk.List(directory + "/parts")
			if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, partition+"_") }); len(names) != 1 {
				return fmt.Errorf("files %q, error %w", names, err)
			}
			file, err := disk.OpenReadWrite(directory+"/parts/"+names[0], vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("corrupt"), corruptOffset)
			return errors.Join(err, file.Close())
		})
	}
	s.Start(2)
	s.WaitUntil("a source has detached its corrupt part", func(context.Context) error {
		first, _ := s.Replicas[0].Disk.List(directory + "/detached")
		second, _ := s.Replicas[1].Disk.List(directory + "/detached")
		if len(first)+len(second) == 0 {
			return errors.New("no file is detached")
		}
		return nil
	})
	s.Sync()
	if actual := s.ReadShares(s.Replicas[2]); !maps.Equal(actual, shardtest.ListShares(batches...)) {
		t.Errorf("the rebuilt replica has %d shares, expected those of %d batches", len(actual), batchCount)
	}
}
