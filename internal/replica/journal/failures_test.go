package journal

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

func TestFailedFlushIsFatal(t *testing.T) {
	filesystem := errorfs.Wrap(createDatabase(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	failures := make(chan error, 1)
	go func() { // Open flushes the write-ahead log, and does not return after a fatal error.
		_, err := Open(Config{FS: filesystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { failures <- err }})
		failures <- errors.Join(errors.New("the call returned"), err)
	}()
	select {
	case err := <-failures:
		require.Contains(t, err.Error(), syscall.ENOSPC.Error())
	case <-time.After(time.Minute):
		t.Fatal("the failed flush was not reported")
	}
}

func TestDatabaseWithUnknownMergerIsKept(t *testing.T) {
	options := &pebble.Options{FS: vfs.NewMem(), Merger: &pebble.Merger{Name: "lodestone.journal.2", Merge: merger.Merge}}
	db, err := pebble.Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, db.Close())
	if _, err = Open(Config{FS: options.FS, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler)}); err == nil {
		t.Fatal("the database was replaced")
	}
	require.Contains(t, err.Error(), options.Merger.Name)
}

func TestStalledSyncIsReported(t *testing.T) {
	t.Parallel()
	var isBlocking atomic.Bool
	unblocked := make(chan struct{})
	store, _, _ := openGroup(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isBlocking.Load() && strings.HasSuffix(operation.Path, ".log") {
			<-unblocked
		}
		return nil
	})))
	defer store.Close()
	defer close(unblocked)
	if store.IsStalled() {
		t.Fatal("a new store is stalled")
	}
	isBlocking.Store(true)
	store.RequestSync(func() {})
	for deadline := time.Now().Add(time.Minute); !store.IsStalled(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the stall was not reported")
		}
	}
}
