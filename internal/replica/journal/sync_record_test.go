package journal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// crashAfterSyncs returns a disk that has writtenBlockCount synced block IDs, only in the write-ahead log.
func crashAfterSyncs(t *testing.T) *vfs.MemFS {
	t.Helper()
	filesystem := vfs.NewCrashableMem()
	store, group, _ := openGroup(t, filesystem)
	for number := range byte(writtenBlockCount) {
		addBlock(t, group, number)
		syncStore(store)
	}
	crashed := filesystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	return crashed
}

func TestDamageInNewestLogLosesAllKeysOrNone(t *testing.T) {
	filesystem := crashAfterSyncs(t)
	path := slices.Max(listLogs(t, filesystem))
	data := readFile(t, filesystem, path)
	for offset := range data {
		flipped := slices.Clone(data)
		flipped[offset] ^= 1 << (offset % 8)
		for name, damaged := range map[string][]byte{"flipped bit": flipped, "truncation": data[:offset]} {
			if blockCount := countBlocksWithFile(t, filesystem, path, damaged); blockCount != 0 && blockCount != writtenBlockCount {
				t.Fatalf("%s at offset %d: %d block IDs, expected 0 or %d", name, offset, blockCount, writtenBlockCount)
			}
		}
	}
}

func TestTornWritesAfterSyncKeepKeys(t *testing.T) {
	filesystem := crashAfterSyncs(t)
	logPath := slices.Max(listLogs(t, filesystem))
	for path, data := range map[string][]byte{
		logPath: append(readFile(t, filesystem, logPath), 1, 2, 3),
		filesystem.PathJoin(testDirectory, syncRecordName): {1, 2, 3},
	} {
		if blockCount := countBlocksWithFile(t, filesystem, path, data); blockCount != writtenBlockCount {
			t.Errorf("torn write to %s: %d block IDs, expected %d", path, blockCount, writtenBlockCount)
		}
	}
}
