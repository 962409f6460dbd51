package replica_test

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/replica/partpack"
	"lodestone.example/lodestone.git/internal/replica/shardtest"
	"lodestone.example/lodestone.git/internal/storage/part"
)

var tableDirectory = shardtest.DataDirectory + "/tables/" + shardtest.Table.UUID

func listTableFiles(t *testing.T, r *shardtest.Replica, directory string) []string {
	names, err := r.Disk.MemFS.List(path.Join(tableDirectory, directory))
	require.NoError(t, err)
	slices.Sort(names)
	return names
}

// batchCondition selects the rows of one batch.
type batchCondition uint64

func (batchCondition) ListColumns() []schema.ColumnID {
	return []schema.ColumnID{shardtest.Table.Columns[0].ID}
}

func (batchCondition) ListRangeTypes() []*column.Type { return []*column.Type{column.UInt64} }

func (batchCondition) SelectRanges(_ []part.Ranges, count int) []bool {
	return slices.Repeat([]bool{true}, count)
}

func (c batchCondition) SelectRows(_ context.Context, rows *column.Block) (selected []uint32, _ error) {
	for row, batch := range column.GetValues[uint64](rows.Vectors[0]) {
		if batch == uint64(c) {
			selected = append(selected, uint32(row))
		}
	}
	return selected, nil
}

// createPackedShard stops merges, and leaves one pack for each of batches on the first two replicas. Each delete selects batch 0.
func createPackedShard(s *shardtest.Shard, batches ...int) {
	s.Configure = func(_ int, config *replica.Config) {
		config.MinPackedParts = len(shardtest.Partitions)
		config.CompileDelete = func(*schema.Table, schema.Delete, []byte) (part.RowCondition, int64, error) {
			return batchCondition(0), 0, nil
		}
	}
	s.Create()
	s.ApplyOperation(manifest.StopMerges, "")
	s.Stop(2) // Both other replicas must then stage the inserts, so neither fetches them.
	s.Insert(batches...)
	s.Verify(shardtest.ListShares(batches...))
}

func findPackPath(t *testing.T, r *shardtest.Replica) string {
	names := listTableFiles(t, r, "parts")
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".pack") })
	if index < 0 {
		t.Fatalf("files %q, expected a pack", names)
	}
	return path.Join(tableDirectory, "parts", names[index])
}

func overwriteBytes(t *testing.T, r *shardtest.Replica, filePath string, offset int64) {
	file, err := r.Disk.OpenReadWrite(filePath, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// waitForWorkFailure waits until the failures in the status of r contain expected, or until there is none if that is empty.
func waitForWorkFailure(s *shardtest.Shard, r *shardtest.Replica, expected string) {
	s.WaitUntil(fmt.Sprintf("the failed work is %q", expected), func(context.Context) error {
		if failures := r.GetStatus().WorkFailures; (len(failures) == 0) != (expected == "") || !strings.Contains(fmt.Sprint(failures), expected) {
			return fmt.Errorf("it is %v", failures)
		}
		return nil
	})
}

// HANG-305. Each step has three failed calls of one kind. The replica is not restarted afterwards, which would clean its directories.
func TestDirectoryConvergesAfterFailedFileCalls(t *testing.T) {
	t.Parallel()
	etcd := shardtest.StartEtcd(t)
	var subtests errgroup.Group // They mostly wait for retries, so one for each core would be slow.
	subtests.SetLimit(4)
	for operationName, cause := range map[string]error{
		"open": syscall.EMFILE, "list": syscall.EMFILE, "create": syscall.EMFILE, "read": syscall.EIO, "stat": syscall.EIO,
		"write": syscall.ENOSPC, "sync": syscall.ENOSPC, "rename": syscall.ENOSPC, "link": syscall.ENOSPC, "remove": syscall.EIO,
	} {
		for _, skippedCount := range []int64{0, 2} {
			name := fmt.Sprint(operationName, skippedCount)
			subtests.Go(func() error {
				t.Run(name, func(t *testing.T) {
					runFailedFileCalls(t, shardtest.New(t, etcd, name), operationName, cause, skippedCount)
				})
				return nil
			})
		}
	}
	require.NoError(t, subtests.Wait())
}

func runFailedFileCalls(t *testing.T, s *shardtest.Shard, operationName string, cause error, skippedCount int64) {
	const failedCallCount = 3
	createPackedShard(s, 0, 1, 2)
	r, uuid := s.Replicas[0], shardtest.Table.UUID
	s.Start(2)
	s.Sync()
	s.Stop(0)
	s.Insert(3)
	s.Stop(1, 2)
	s.Start(0)
	var remainingCalls, failureCount atomic.Int64
	r.Disk.SetErrorInjector(func(operation shardtest.Operation) error {
		if operation.Name == operationName && strings.HasPrefix(operation.Path, tableDirectory) {
			if remaining := remainingCalls.Add(-1); 0 <= remaining && remaining < failedCallCount {
				failureCount.Add(1)
				return cause
			}
		}
		return nil
	})
	var deleteVersion uint64
	for _, runStep := range []func(){
		func() { s.Start(1, 2) }, // A fetch.
		func() { // A detach, which unpacks.
			overwriteBytes(t, r, path.Join(tableDirectory, "parts", listTableFiles(t, r, "parts")[0]), 1000)
			s.WaitUntil("the table is checked", func(ctx context.Context) error { _, err := r.Host.Check(ctx, uuid, ""); return err })
		},
		func() { // Links and a rewrite.
			s.ApplyOperation(manifest.StartMerges, "")
			table := *shardtest.Table
			deleteVersion = s.Catalog.Load().Version + 1
			table.Deletes.Pending = []schema.Delete{{Version: deleteVersion, Expiry: &schema.Expiry{}}}
			s.ApplyDefinition(table)
			s.WaitUntil("the delete is applied", func(ctx context.Context) error { return r.Host.WaitForDeletes(ctx, uuid, deleteVersion) })
		},
		s.Optimize,
	} {
		remainingCalls.Store(skippedCount + failedCallCount)
		runStep()
		s.Sync()
	}
	remainingCalls.Store(0)
	if failureCount.Load() == 0 && skippedCount == 0 {
		t.Fatal("no call has failed")
	}
	s.WaitUntil("the erasure is finished", func(ctx context.Context) error { return r.Host.WaitForDeletes(ctx, uuid, deleteVersion) })
	s.WaitUntil("each partition has one file", func(context.Context) error {
		if names := append(listTableFiles(t, r, "parts"), listTableFiles(t, r, "tmp")...); len(names) != len(shardtest.Partitions) {
			return fmt.Errorf("the files are %q", names)
		}
		return nil
	})
	s.Verify(shardtest.ListShares(1, 2, 3))
	waitForWorkFailure(s, r, "")
}

func TestFailingDeletionLowersHealthUntilItSucceeds(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	createWithTwoBatches(t, s).Release()
	r := s.Replicas[0]
	r.Disk.SetErrorInjector(func(operation shardtest.Operation) error {
		if operation.Name == "remove" && strings.HasPrefix(operation.Path, tableDirectory) {
			return syscall.EPERM
		}
		return nil
	})
	s.ApplyOperation(manifest.DropPartition, shardtest.Partitions[0])
	waitForWorkFailure(s, r, syscall.EPERM.Error())
	if err := r.Host.WaitForDeletes(t.Context(), shardtest.Table.UUID, 0); !errors.Is(err, syscall.EPERM) {
		t.Errorf("the wait for deletes has the error %v, expected %q", err, syscall.EPERM)
	}
	r.Disk.SetErrorInjector(func(shardtest.Operation) error { return nil })
	waitForWorkFailure(s, r, "")
	if names := listTableFiles(t, r, "tmp"); len(names) > 0 {
		t.Errorf("temporary files %q, expected none", names)
	}
}

// HANG-305. A fetch renames its files, and then fails to sync the directory. The parts are dropped before that succeeds.
func TestFileIsDeletedAfterFailedSyncOfItsName(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	s.Create()
	s.Stop(0)
	s.Insert(0)
	r := s.Replicas[0]
	r.Disk.SetErrorInjector(func(operation shardtest.Operation) error {
		if operation.Name == "sync" && operation.Path == tableDirectory+"/parts" && len(listTableFiles(t, r, "parts")) > 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	s.Start(0)
	waitForWorkFailure(s, r, "made durable: "+syscall.ENOSPC.Error())
	for _, partition := range shardtest.Partitions {
		s.ApplyOperation(manifest.DropPartition, partition)
	}
	r.Disk.SetErrorInjector(func(shardtest.Operation) error { return nil })
	s.Verify(nil)
	s.WaitUntil("no file has the dropped parts", func(ctx context.Context) error {
		err := r.Host.WaitForDeletes(ctx, shardtest.Table.UUID, 0)
		if names := listTableFiles(t, r, "parts"); len(names) > 0 {
			return fmt.Errorf("the files are %q", names)
		}
		return err
	})
	waitForWorkFailure(s, r, "")
}

func failReads(r *shardtest.Replica, filePath string) {
	r.Disk.SetErrorInjector(func(operation shardtest.Operation) error {
		if operation.Name == "read" && operation.Path == filePath {
			return syscall.EIO
		}
		return nil
	})
}

// CRASH-302 and HANG-305. The reads of the pack fail for as long as it is in the parts directory.
func TestUnreadablePackIsDetachedAndReplaced(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"start", "check", "only copy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := shardtest.New(t, shardtest.StartEtcd(t), "main")
			createPackedShard(s, 0)
			r := s.Replicas[0]
			packPath := findPackPath(t, r)
			expected := shardtest.ListShares(0)
			if name == "check" { // The parts are dropped before a fetch can replace them.
				s.Stop(1)
				require.NoError(t, s.Replicas[1].Disk.Remove(findPackPath(t, s.Replicas[1])))
				s.Start(1)
				failReads(r, packPath)
				if failedCount := countFailedParts(t, r, ""); failedCount == 0 {
					t.Error("no part fails the check")
				}
				for _, partition := range shardtest.Partitions {
					s.ApplyOperation(manifest.DropPartition, partition)
				}
				expected = nil
			} else {
				s.Stop(0, 1)
				if name == "only copy" {
					require.NoError(t, s.Replicas[1].Disk.Remove(findPackPath(t, s.Replicas[1])))
				}
				failReads(r, packPath)
				s.Start(0, 1)
			}
			s.Verify(expected)
			s.WaitUntil("no file has the former parts", func(ctx context.Context) error { return r.Host.WaitForDeletes(ctx, shardtest.Table.UUID, 0) })
			if names := listTableFiles(t, r, "parts"); slices.Contains(names, path.Base(packPath)) {
				t.Errorf("the files are %q, expected no pack", names)
			}
		})
	}
}

// OTHER-302.
func TestCheckRepairsContentsOfPack(t *testing.T) {
	t.Parallel()
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	createPackedShard(s, 0)
	r := s.Replicas[0]
	packPath := findPackPath(t, r)
	readContents := func() error {
		file, err := r.Disk.Open(packPath)
		require.NoError(t, err)
		defer file.Close()
		info, err := file.Stat()
		require.NoError(t, err)
		_, err = partpack.ReadContents(file, info.Size())
		return err
	}
	const contentsOffset = 16
	if overwriteBytes(t, r, packPath, contentsOffset); !errors.Is(readContents(), part.ErrCorrupt) {
		t.Fatalf("the table of contents has the error %v, expected corruption", readContents())
	}
	if failedCount := countFailedParts(t, r, ""); failedCount != 0 {
		t.Errorf("%d parts fail the check, expected none", failedCount)
	}
	require.NoError(t, readContents())
	s.Verify(shardtest.ListShares(0))
}

// HANG-306. An added default makes the result far larger than its sources.
func TestMergeThatOutgrowsFreeSpaceIsPostponed(t *testing.T) {
	t.Parallel()
	const freeBytes = 128<<20 + 30<<10 // 30 KiB above the reserve of the journal.
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	createWithTwoBatches(t, s).Release()
	r := s.Replicas[0]
	r.Disk.SetFreeBytes(0)
	s.ApplyOperation(manifest.DropPartition, shardtest.Partitions[1])
	s.ApplyOperation(manifest.StartMerges, "")
	table := *shardtest.Table
	table.Columns = slices.Clone(table.Columns)
	for id := schema.ColumnID(4); id < 12; id++ {
		table.Columns = append(table.Columns, schema.Column{ID: id, Name: fmt.Sprint("c", id), Type: column.UInt64, Expression: fmt.Sprintf("cityHash64(c2, %d)", id)})
	}
	s.ApplyDefinition(table)
	s.Sync()
	var createdCount atomic.Int64
	r.Disk.SetObserver(func(operation shardtest.Operation) {
		if operation.Name == "create" && strings.HasPrefix(operation.Path, tableDirectory+"/tmp/") {
			createdCount.Add(1)
		}
	})
	r.Disk.SetFreeBytes(freeBytes)
	go func() { _ = s.Client.Optimize(t.Context(), shardtest.Group, "") }() // It fails for the full replica.
	writingAttempt := 0
	s.WaitUntil("the merge has failed after it has written", func(context.Context) error {
		for _, task := range r.Host.ListTasks(table.UUID) {
			if writingAttempt == 0 && createdCount.Load() > 0 {
				writingAttempt = task.AttemptCount + 1 // The task can precede the creation.
			} else if writingAttempt > 0 && !task.Running && task.AttemptCount > writingAttempt {
				return nil
			}
		}
		return errors.New("it has not been repeated")
	})
	if mergeError := r.GetStatus().MergeError; !strings.Contains(mergeError, "is full") || createdCount.Load() != 1 {
		t.Errorf("%d attempts have written and MergeError is %q, expected 1 and a full disk", createdCount.Load(), mergeError)
	}
	r.Disk.SetFreeBytes(shardtest.CapacityBytes)
	s.Optimize()
}

// CRASH-303.
func TestInsertsLeaveInodesForDropAndStart(t *testing.T) {
	t.Parallel()
	const totalCount, keptCount = 1000, 200
	s := shardtest.New(t, shardtest.StartEtcd(t), "main")
	var freeCount atomic.Uint64
	s.Configure = func(_ int, config *replica.Config) {
		config.GetInodeUsage = func(string) (diskbudget.InodeUsage, error) {
			return diskbudget.InodeUsage{FreeCount: freeCount.Load(), TotalCount: totalCount}, nil
		}
	}
	freeCount.Store(keptCount + uint64(len(shardtest.Partitions)) - 1)
	s.Create()
	s.WaitUntil("the insert is refused", func(ctx context.Context) error {
		err := s.TryInsert(ctx, 0).Err
		if err == nil {
			t.Fatal("the insert was saved")
		} else if errcode.Is(err, errcode.TooFewLiveReplicas) && strings.Contains(err.Error(), "inodes") {
			return nil
		}
		return err
	})
	freeCount.Add(1)
	s.Insert(0)
	s.Verify(shardtest.ListShares(0))
}
