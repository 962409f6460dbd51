package writecache

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func newTestCache(t *testing.T, base vfs.FS, chunkCount int64) *FS {
	c, err := New(base, Options{CapacityBytes: chunkCount * chunkBytes, MinFileBytes: 1})
	require.NoError(t, err)
	return c
}

func generateBytes(seed, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func createFile(c *FS, path string, sizeBytes uint64, usage Usage) (file vfs.File, isCached bool, err error) {
	if file, err = c.Create(path, vfs.WriteCategoryUnspecified); err == nil {
		file, isCached = c.WrapFile(file, path, sizeBytes, usage)
	}
	return file, isCached, err
}

func writeFile(t *testing.T, c *FS, path string, data []byte, usage Usage) (isCached bool) {
	t.Helper()
	file, isCached, err := createFile(c, path, uint64(len(data)), usage)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
	return isCached
}

func openFile(t *testing.T, c *FS, path string, options ...vfs.OpenOption) vfs.File {
	t.Helper()
	file, err := c.Open(path, options...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return file
}

func checkContent(t *testing.T, file io.ReaderAt, offset int, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	if _, err := file.ReadAt(actual, int64(offset)); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("read %d bytes at offset %d: error %v or other bytes", len(expected), offset, err)
	}
}

// The size estimates are random, so about half of the files wrap around their ring buffer.
func TestFileHasTheWrittenBytes(t *testing.T) {
	c, path := newTestCache(t, vfs.Default, 256), filepath.Join(t.TempDir(), "file")
	for seed := range 40 {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		maxBytes := []int{10_000, 5 * chunkBytes, 5 * chunkBytes, 2 * maxWriteBytes}[seed%4]
		data := generateBytes(seed, 1+random.IntN(maxBytes))
		file, isCached, err := createFile(c, path, 1+random.Uint64N(uint64(maxBytes)), ReadLater)
		if err != nil || !isCached {
			t.Fatalf("seed %d: error %v, isCached %t", seed, err, isCached)
		}
		for offset := 0; offset < len(data); {
			count, err := file.Write(data[offset:min(offset+1+random.IntN(maxBytes/3), len(data))])
			require.NoError(t, err)
			offset += count
			start := random.IntN(offset)
			if view := file.(*writer).ViewAt(int64(start)); !bytes.HasPrefix(data[start:offset], view) {
				t.Fatalf("seed %d: the view of %d bytes at offset %d has other bytes", seed, len(view), start)
			}
			checkContent(t, file, start, data[start:offset])
			if random.IntN(4) == 0 {
				require.NoError(t, []func() error{file.Sync, file.SyncData}[random.IntN(2)]())
				checkContent(t, openFile(t, c, path, Bypass), 0, data[:offset])
			}
		}
		require.NoError(t, file.Close())
		checkContent(t, openFile(t, c, path), 0, data)
		if stored, err := io.ReadAll(openFile(t, c, path, Bypass)); err != nil || !bytes.Equal(stored, data) {
			t.Fatalf("seed %d: the file has %d bytes (error %v), expected the %d written ones", seed, len(stored), err, len(data))
		}
	}
}

func TestCachedContentFollowsThePath(t *testing.T) {
	c, directory := newTestCache(t, vfs.Default, 16), t.TempDir()
	staged, active := filepath.Join(directory, "staged"), filepath.Join(directory, "active")
	first, second := generateBytes(1, 100_000), generateBytes(2, 100_000)
	writeFile(t, c, staged, first, ReadSoon)
	require.NoError(t, c.Rename(staged, active))
	require.NoError(t, os.WriteFile(active, second, 0o600))
	checkContent(t, openFile(t, c, active), 0, first)
	checkContent(t, openFile(t, c, active, Bypass), 0, second)

	writeFile(t, c, staged, second, Uncached)
	require.NoError(t, c.Rename(staged, active))
	checkContent(t, openFile(t, c, active), 0, second)

	writeFile(t, c, active, first, ReadSoon)
	writeFile(t, c, active, second, Uncached)
	checkContent(t, openFile(t, c, active), 0, second)

	for _, remove := range []func() error{func() error { return c.Remove(active) }, func() error { return c.RemoveAll(directory) }} {
		writeFile(t, c, active, first, ReadSoon)
		require.NoError(t, remove())
		if len(c.freeChunks) != 16 {
			t.Errorf("%d free chunks after the removal, expected 16", len(c.freeChunks))
		}
	}
}

func TestOpenFilesAndHardLinksSurviveReuseOfTheirMemory(t *testing.T) {
	c, directory := newTestCache(t, vfs.Default, 12), t.TempDir()
	var workers sync.WaitGroup
	for worker := range 4 {
		workers.Go(func() {
			for round := range 25 {
				path, data := filepath.Join(directory, fmt.Sprint(worker, "-", round)), generateBytes(worker<<8+round, 3*chunkBytes-1)
				writeFile(t, c, path, data, ReadLater)
				file := openFile(t, c, path)
				for range 20 {
					checkContent(t, file, 0, data)
				}
				require.NoError(t, errors.Join(c.Link(path, path+".link"), c.Remove(path)))
				writeFile(t, c, path, make([]byte, len(data)), ReadLater)
				checkContent(t, file, 0, data)
				checkContent(t, openFile(t, c, path+".link"), 0, data)
			}
		})
	}
	workers.Wait()
}

func TestEvictionSparesRecentReadSoonFiles(t *testing.T) {
	c, directory, data := newTestCache(t, vfs.Default, 4), t.TempDir(), generateBytes(0, chunkBytes)
	synctest.Test(t, func(t *testing.T) {
		for index, step := range []struct {
			delay             time.Duration
			usage             Usage
			expectedFileNames string
		}{
			{0, ReadSoon, "0"}, {0, ReadLater, "01"}, {0, ReadSoon, "02"}, {0, ReadSoon, "023"}, {0, ReadSoon, "023"},
			{0, ReadLater, "0235"}, {0, ReadLater, "0236"}, {2 * protectionDuration, ReadSoon, "2367"},
		} {
			time.Sleep(step.delay)
			writeFile(t, c, filepath.Join(directory, fmt.Sprint(index)), data, step.usage)
			var fileNames strings.Builder
			for _, path := range slices.Sorted(maps.Keys(c.entries)) {
				fileNames.WriteString(filepath.Base(path))
			}
			if fileNames.String() != step.expectedFileNames {
				t.Fatalf("step %d: cached files %s, expected %s", index, &fileNames, step.expectedFileNames)
			}
		}
	})
}

// bufferedFS has no descriptors, like a file system without direct I/O.
type bufferedFS struct{ vfs.FS }

type bufferedFile struct{ vfs.File }

func (bufferedFile) Fd() uintptr { return vfs.InvalidFd }

func (f bufferedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return bufferedFile{file}, err
}

func TestFailedWriteFailsTheSyncAndIsNotCached(t *testing.T) {
	failures := []error{syscall.ENOSPC}
	c := newTestCache(t, bufferedFS{errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpFileWrite && len(failures) > 0 {
			err, failures = failures[0], nil
		}
		return err
	}))}, 4)
	file, _, err := createFile(c, filepath.Join(t.TempDir(), "file"), chunkBytes, ReadSoon)
	require.NoError(t, err)
	_, err = file.Write(generateBytes(0, 10_000))
	require.NoError(t, err)
	for index, operation := range []func() error{file.Sync, file.Sync, file.Close} {
		if err := operation(); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("operation %d: error %v, expected ENOSPC", index, err)
		}
	}
	if len(c.entries) != 0 || len(c.freeChunks) != 4 {
		t.Errorf("%d cached files and %d free chunks, expected 0 and 4", len(c.entries), len(c.freeChunks))
	}
}

func TestDiskWaitCoversEachWriteOfTheRing(t *testing.T) {
	c, path, data := newTestCache(t, vfs.Default, 64), filepath.Join(t.TempDir(), "file"), generateBytes(0, 2*ringBytes+1)
	file, _, err := createFile(c, path, uint64(len(data)), ReadLater)
	require.NoError(t, err)
	var storedSizes []int64
	SetDiskWait(file, func(write func()) {
		write()
		info, err := os.Stat(path)
		require.NoError(t, err)
		storedSizes = append(storedSizes, info.Size())
	})
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
	if expected := []int64{ringBytes, 2 * ringBytes}; !slices.Equal(storedSizes, expected) {
		t.Errorf("file sizes after the waits: %v, expected %v", storedSizes, expected)
	}
	checkContent(t, openFile(t, c, path), 0, data)
}

func TestUnprotectedFileIsReadableUntilItsMemoryIsNeeded(t *testing.T) {
	c, directory := newTestCache(t, vfs.Default, 8), t.TempDir()
	merged, next, data := filepath.Join(directory, "merged"), filepath.Join(directory, "next"), generateBytes(0, 7*chunkBytes)
	writeFile(t, c, merged, data, ReadSoon)
	if share := c.GetProtectedShare(); share != 1 || writeFile(t, c, next, data, ReadSoon) {
		t.Fatalf("protected share %v, expected 1 and no room for another file", share)
	}
	file := openFile(t, c, merged)
	c.Unprotect(merged)
	if share := c.GetProtectedShare(); share != 0 || c.findEntry(merged) == nil {
		t.Fatalf("protected share %v, expected 0 and a cached file", share)
	}
	if !writeFile(t, c, next, generateBytes(1, len(data)), ReadSoon) {
		t.Error("the next file is not cached")
	}
	checkContent(t, file, 0, data)
}
