package journal

import (
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// shortageFS fails the first attempt of each call that needs a descriptor. As in the operating system, a rename needs none.
type shortageFS struct {
	vfs.FS
	failedCalls sync.Map
}

func runAfterShortage[T any](s *shortageFS, key string, open func() (T, error)) (result T, _ error) {
	if _, hasFailed := s.failedCalls.LoadOrStore(key, nil); !hasFailed {
		return result, syscall.EMFILE
	}
	return open()
}

func (s *shortageFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return runAfterShortage(s, "create "+path, func() (vfs.File, error) { return s.FS.Create(path, category) })
}

func (s *shortageFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	return runAfterShortage(s, "open "+path, func() (vfs.File, error) { return s.FS.Open(path, options...) })
}

func (s *shortageFS) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := s.Rename(oldPath, path); err != nil {
		return nil, err
	}
	return runAfterShortage(s, "reuse "+path, func() (vfs.File, error) { return s.OpenReadWrite(path, category) })
}

// CRASH-730. Each flush opens a new or a recycled write-ahead log, and a table.
func TestJournalWaitsForDescriptor(t *testing.T) {
	const flushCount = 3
	filesystem := &shortageFS{FS: vfs.NewMem()}
	store, err := Open(Config{FS: filesystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { panic(err) }})
	require.NoError(t, err)
	for index := range flushCount {
		require.NoError(t, store.db.Set(fmt.Append(nil, "key", index), []byte("value"), pebble.Sync))
		require.NoError(t, store.db.Flush())
	}
	for index := range flushCount {
		_, closer, err := store.db.Get(fmt.Append(nil, "key", index))
		require.NoError(t, err)
		require.NoError(t, closer.Close())
	}
	require.NoError(t, store.Close())
}
