package journal

import (
	"errors"
	"io"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

func TestFailedSyncOfMarkerIsAnError(t *testing.T) {
	filesystem := createDatabase(t)
	expectedCount := countBlocks(t, filesystem)
	var hasNewMarker atomic.Bool
	failing := errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "marker.") {
			hasNewMarker.Store(true)
		} else if operation.Kind == errorfs.OpFileSync && hasNewMarker.Load() {
			return syscall.EIO
		}
		return nil
	}))
	failures := make(chan error, 1)
	go func() {
		_, err := Open(Config{FS: failing, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { failures <- err }})
		failures <- err
	}()
	if err := <-failures; err == nil || !strings.Contains(err.Error(), syscall.EIO.Error()) {
		t.Fatalf("error %v, expected EIO", err)
	}
	if actual := countBlocks(t, filesystem.CrashClone(vfs.CrashCloneCfg{})); actual != expectedCount {
		t.Fatalf("%d block IDs after the failure, expected %d", actual, expectedCount)
	}
}

func TestDescribeReportsTruncatedTableAsCorrupt(t *testing.T) {
	filesystem := createDatabase(t)
	require.NoError(t, errors.Join(Describe(filesystem, testDirectory, io.Discard), filesystem.MkdirAll("other", durable.DirectoryMode)))
	if err := Describe(filesystem, "other", io.Discard); err == nil || errors.Is(err, manifest.ErrCorrupt) {
		t.Errorf("a directory without a journal: error %v, expected one other than corruption", err)
	}
	names, err := filesystem.List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		if path := testDirectory + "/" + name; strings.HasSuffix(name, ".sst") {
			require.NoError(t, durable.WriteFile(filesystem, path, readFile(t, filesystem, path)[:100]))
		}
	}
	if err := Describe(filesystem, testDirectory, io.Discard); !errors.Is(err, manifest.ErrCorrupt) {
		t.Errorf("truncated tables: error %v, expected corruption", err)
	}
}
