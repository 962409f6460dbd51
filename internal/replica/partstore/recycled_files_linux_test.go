package partstore

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/storage/part"
	"lodestone.example/lodestone.git/internal/storage/writecache"
)

type recyclingFixture struct {
	*Store
	t *testing.T
}

func newRecyclingFixture(t *testing.T) recyclingFixture {
	cache, err := writecache.New(vfs.Default, writecache.Options{CapacityBytes: 8 << 20})
	require.NoError(t, err)
	s, err := Open(Config{
		FS: cache, WriteCache: cache, Cache: part.NewCache(cache, part.CacheOptions{}), Logger: slog.New(slog.DiscardHandler), Directory: t.TempDir(),
	}, &replication.Disk{})
	require.NoError(t, err)
	t.Cleanup(s.Close)
	probe, err := os.Create(s.GetPath("probe"))
	require.NoError(t, err)
	_, leaseError := unix.FcntlInt(probe.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, probe.Close())
	if leaseError != nil {
		t.Skipf("the file system has no leases: %v", leaseError)
	}
	return recyclingFixture{s, t}
}

// writeFile stages sizeBytes copies of the first letter of name, and reports whether they have overwritten another file.
func (f recyclingFixture) writeFile(name string, sizeBytes int) (isReused bool) {
	f.t.Helper()
	reservation, err := diskbudget.New(f.FS, f.Directory, "node", 0).Reserve(0, false)
	require.NoError(f.t, err)
	path, data := f.GetPartPath(name), bytes.Repeat([]byte(name[:1]), sizeBytes)
	file, err := f.CreateFile(path, uint64(sizeBytes), writecache.ReadSoon, reservation)
	require.NoError(f.t, err)
	info, err := file.Stat()
	require.NoError(f.t, err)
	_, err = file.Write(data)
	require.NoError(f.t, errors.Join(err, SyncAndClose(file)))
	if stored, err := os.ReadFile(path); err != nil || !bytes.Equal(stored, data) {
		f.t.Fatalf("%s has %d bytes (error %v), expected the %d written ones", name, len(stored), err, sizeBytes)
	}
	return info.Size() > 0
}

func (f recyclingFixture) removeFile(name string) {
	f.RetireFiles([]string{name})
	f.removeRetiredFiles(f.t.Context())
}

func TestFileIsReusedOnlyAfterItsRemovalIsDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRecyclingFixture(t)
		f.writeFile("a", 500_001)
		f.removeFile("a")
		if f.writeFile("b", 500_001) {
			t.Error("a file was overwritten while a power loss could restore its name")
		}
		// The last size exceeds the write cache.
		for index, sizeBytes := range []int{300_001, 700_001, 700_000, 1 << 19, 9 << 20} {
			require.NoError(t, f.SyncParts())
			name := string(rune('c' + index))
			if !f.writeFile(name, sizeBytes) {
				t.Errorf("no file was reused for %d bytes", sizeBytes)
			}
			f.removeFile(name)
		}
		time.Sleep(2 * recyclingTimeout)
		f.removeFile("b")
		if names := f.ListDirectory(temporaryDirectory); len(names) > 0 {
			t.Errorf("files %v remain after the flood, expected none", names)
		}
	})
}

func TestReuseChangesNoOpenFileOrHardLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sizeBytes = 500_001
		f := newRecyclingFixture(t)
		f.writeFile("linked", sizeBytes)
		f.writeFile("open", sizeBytes)
		backupPath := f.GetPath("backup")
		require.NoError(t, os.Link(f.GetPartPath("linked"), backupPath))
		open, err := os.Open(f.GetPartPath("open"))
		require.NoError(t, err)
		f.removeFile("linked")
		f.removeFile("open")
		require.NoError(t, f.SyncParts())
		f.writeFile("a", sizeBytes/2+20_000)
		f.writeFile("b", sizeBytes/2+20_000)
		linkedData, linkError := os.ReadFile(backupPath)
		openData, err := io.ReadAll(open)
		require.NoError(t, errors.Join(linkError, err, open.Close()))
		if bytes.Count(linkedData, []byte("l")) != sizeBytes || bytes.Count(openData, []byte("o")) != sizeBytes {
			t.Error("the content of a hard link or of an open file has changed")
		}
	})
}
