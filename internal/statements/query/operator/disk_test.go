package operator

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/require"
)

func openTestDisk(t *testing.T, directory string) (*Disk, *Memory) {
	disk, err := OpenDisk(directory, func() int64 { return 1 << 30 })
	require.NoError(t, err)
	node := NewMemory(nil, "the node", 1<<20)
	node.SetDisk(disk)
	return disk, node
}

func TestTemporaryFileDetectsCorruption(t *testing.T) {
	_, node := openTestDisk(t, t.TempDir())
	defer node.Release()
	extent, err := node.NewTemporaryFile().Append([]byte("states"))
	require.NoError(t, err)
	_, err = extent.file.WriteAt([]byte("S"), extent.offset)
	require.NoError(t, err)
	if data, err := extent.Read(); !errcode.Is(err, errcode.ChecksumDoesntMatch) {
		t.Errorf("data %q, error %v; expected a checksum mismatch", data, err)
	}
}

func TestTemporaryFilesOutliveNeitherCrashNorQuery(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "query-1"), nil, 0o600))
	disk, node := openTestDisk(t, directory)
	query := NewMemory(node, "", 0)
	worker := NewMemory(query, "", 0)
	_, err := worker.NewTemporaryFile().Append([]byte("states"))
	require.NoError(t, err)
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil {
		t.Errorf("entries %v, error %v; expected none", entries, err)
	}
	query.Release()
	_, lateError := worker.NewTemporaryFile().Append([]byte("states"))
	require.NoError(t, worker.NewReservation().Resize(100))
	if usedBytes, _ := disk.GetUsage(); usedBytes != 0 || node.GetUsedBytes() != 0 || lateError == nil {
		t.Errorf("%d bytes of files, %d of memory, error %v; expected none and a refused write", usedBytes, node.GetUsedBytes(), lateError)
	}
}

// OTHER-986. The limit of descriptors applies to the whole process, so the test replaces the call that needs one.
func TestDescriptorShortageOfTemporaryFileIsRetryable(t *testing.T) {
	_, node := openTestDisk(t, t.TempDir())
	defer node.Release()
	for cause, isRetryable := range map[syscall.Errno]bool{syscall.EMFILE: true, syscall.ENFILE: true, syscall.EACCES: false} {
		file := node.NewTemporaryFile()
		file.create = func() error { return &os.PathError{Op: "open", Path: "query-1", Err: cause} }
		if _, err := file.Append([]byte("states")); err == nil || errcode.IsRetryable(err) != isRetryable {
			t.Errorf("%v gives the error %v with code %d, expected isRetryable = %t", cause, err, errcode.Get(err), isRetryable)
		}
	}
}

// CRASH-945.
func TestFailedUnlinkOfTemporaryFileIsRepeated(t *testing.T) {
	directory := t.TempDir()
	disk, node := openTestDisk(t, directory)
	defer node.Release()
	disk.removeFile = func(string) error { return syscall.EIO }
	disk.RepeatRemoval = func(_ string, remove func(context.Context) error) {
		disk.removeFile = os.RemoveAll
		require.NoError(t, remove(t.Context()))
	}
	_, appendError := node.NewTemporaryFile().Append([]byte("states"))
	if entries, err := os.ReadDir(directory); len(entries) > 0 || err != nil || appendError == nil {
		t.Errorf("entries %v with the error %v, and the write has the error %v; expected no entry and a failed write", entries, err, appendError)
	}
}
