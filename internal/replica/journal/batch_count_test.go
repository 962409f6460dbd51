package journal

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/durable"
	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

const writtenBlockCount = 3

func addBlock(t *testing.T, group *Group, number byte) {
	t.Helper()
	require.NoError(t, group.commitBlockWrites([]manifest.BlockWrite{{ID: schema.BlockID{number}, Partitions: []string{"all"}}}, []int32{0}))
}

// createDatabase writes writtenBlockCount block IDs: the last to the write-ahead log, and each other to a table file.
func createDatabase(t *testing.T) *vfs.MemFS {
	t.Helper()
	filesystem := vfs.NewCrashableMem()
	store, group, _ := openGroup(t, filesystem)
	for number := range byte(writtenBlockCount) {
		require.NoError(t, store.db.Flush())
		addBlock(t, group, number)
	}
	require.NoError(t, store.Close())
	removeFlushedLogs(t, filesystem)
	return filesystem
}

// removeFlushedLogs deletes the logs that Pebble keeps for reuse, which would replace the table files.
func removeFlushedLogs(t *testing.T, filesystem vfs.FS) {
	t.Helper()
	logs := listLogs(t, filesystem)
	for _, path := range logs[:len(logs)-1] {
		require.NoError(t, filesystem.Remove(path))
	}
	require.NoError(t, durable.SyncParent(filesystem, logs[0]))
}

func listLogs(t *testing.T, filesystem vfs.FS) (paths []string) {
	t.Helper()
	names, err := filesystem.List(testDirectory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".log") {
			paths = append(paths, filesystem.PathJoin(testDirectory, name))
		}
	}
	return paths
}

func countBlocks(t *testing.T, filesystem vfs.FS) (blockCount int) {
	t.Helper()
	store, group, _ := openGroup(t, filesystem)
	require.NoError(t, group.ScanBlockWrites(func([]manifest.BlockWrite) error { blockCount++; return nil }))
	require.NoError(t, store.Close())
	return blockCount
}

func readFileList(t *testing.T, filesystem vfs.FS) (path string, data []byte) {
	t.Helper()
	description, err := pebble.Peek(testDirectory, filesystem)
	require.NoError(t, err)
	return description.ManifestFilename, readFile(t, filesystem, description.ManifestFilename)
}

func readFile(t *testing.T, filesystem vfs.FS, path string) []byte {
	t.Helper()
	file, err := filesystem.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

// countBlocksWithFile opens a copy of original in which the file at path holds data.
func countBlocksWithFile(t *testing.T, original *vfs.MemFS, path string, data []byte) int {
	t.Helper()
	filesystem := original.CrashClone(vfs.CrashCloneCfg{})
	file, err := filesystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return countBlocks(t, filesystem)
}

func TestFlippedBitInFileListLosesAllKeysOrNone(t *testing.T) {
	filesystem := createDatabase(t)
	path, data := readFileList(t, filesystem)
	for bit := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if blockCount := countBlocksWithFile(t, filesystem, path, damaged); blockCount != 0 && blockCount != writtenBlockCount {
			t.Fatalf("bit %d: %d block IDs, expected 0 or %d", bit, blockCount, writtenBlockCount)
		}
	}
}

func TestTruncatedFileListLosesAllKeysOrNone(t *testing.T) {
	filesystem := createDatabase(t)
	for restartCount := range 2 {
		path, data := readFileList(t, filesystem)
		for length := range data {
			if blockCount := countBlocksWithFile(t, filesystem, path, data[:length]); blockCount != 0 && blockCount != writtenBlockCount {
				t.Fatalf("%d restarts, %d of %d bytes: %d block IDs, expected 0 or %d", restartCount, length, len(data), blockCount, writtenBlockCount)
			}
		}
		countBlocks(t, filesystem) // After a start without writes, every block ID is in a table file.
		removeFlushedLogs(t, filesystem)
	}
}

func TestTornEndOfFileListKeepsKeys(t *testing.T) {
	filesystem := createDatabase(t)
	path, data := readFileList(t, filesystem)
	for _, tail := range [][]byte{nil, {1, 2, 3}, {1, 2, 3, 4, 50, 0, 1, 9, 9, 9}, make([]byte, 100)} {
		if blockCount := countBlocksWithFile(t, filesystem, path, slices.Concat(data, tail)); blockCount != writtenBlockCount {
			t.Errorf("tail %v: %d block IDs, expected %d", tail, blockCount, writtenBlockCount)
		}
	}
}

// blockedFlushFS delays the creation of table files until release is closed.
type blockedFlushFS struct {
	vfs.FS
	release chan struct{}
}

func (b blockedFlushFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(path, ".sst") {
		<-b.release
	}
	return b.FS.Create(path, category)
}

func TestMissingEarlierLogLosesAllKeys(t *testing.T) {
	filesystem, release := vfs.NewCrashableMem(), make(chan struct{})
	store, group, _ := openGroup(t, blockedFlushFS{filesystem, release})
	defer store.Close()
	defer close(release)
	addBlock(t, group, 0)
	_, err := store.db.AsyncFlush()
	require.NoError(t, err)
	addBlock(t, group, 1)
	syncStore(store)
	if blockCount := countBlocks(t, filesystem.CrashClone(vfs.CrashCloneCfg{})); blockCount != 2 {
		t.Fatalf("%d block IDs with both logs, expected 2", blockCount)
	}
	damaged := filesystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, damaged.Remove(listLogs(t, damaged)[0]))
	if blockCount := countBlocks(t, damaged); blockCount != 0 {
		t.Fatalf("%d block IDs without the first log, expected an empty journal", blockCount)
	}
}
