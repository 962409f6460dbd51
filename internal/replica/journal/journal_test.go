package journal

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/manifest/manifesttest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	testDirectory = "/journal"
	testTable     = "8d2f1c1e-52b7-4c0a-9d35-6f1f0c7e4a10"
)

// openGroup returns the test table's journal and its content. The caller closes the store.
func openGroup(t *testing.T, filesystem vfs.FS) (*Store, *Group, *replication.Journal) {
	t.Helper()
	store, err := Open(Config{FS: filesystem, Directory: testDirectory, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(error) {}})
	require.NoError(t, err)
	group, err := store.GetGroup(testTable)
	require.NoError(t, err)
	loaded, err := group.Load()
	require.NoError(t, err)
	return store, group, loaded
}

// writeSample stores a snapshot at index 5, the entries after index 3, and the block IDs of all inserts.
func writeSample(t *testing.T, group *Group) {
	t.Helper()
	entries := manifesttest.CreateEntries()
	write := &replication.JournalWrite{
		State:    replication.DurableState{Promised: entries[6].Position.Epoch, Applied: 6, ReadFloor: 2},
		Snapshot: manifesttest.ApplyEntries(entries[:5]).Encode(), TrimThrough: 3, KeepThrough: 3, Entries: entries[3:],
	}
	for _, entry := range entries {
		write.Blocks = append(write.Blocks, entry.GetBlockWrites(manifest.InsertClock{})...)
	}
	require.NoError(t, group.Write(write))
}

func syncStore(store *Store) {
	synced := make(chan struct{})
	store.RequestSync(func() { close(synced) })
	<-synced
}

func TestKeysMatchGoldenFile(t *testing.T) {
	store, group, _ := openGroup(t, vfs.NewMem())
	defer store.Close()
	writeSample(t, group)
	var text strings.Builder
	require.NoError(t, scanRange(store.db, nil, nil, func(key, value []byte) error {
		_, err := fmt.Fprintf(&text, "%x %x\n", key, value)
		return err
	}))
	manifesttest.CheckGolden(t, "keys.version2.golden", text.String())
}

func TestVersion1JournalLoads(t *testing.T) {
	store, group, _ := openGroup(t, vfs.NewMem())
	defer store.Close()
	keys, values := manifesttest.ReadGolden(t, "keys.golden")
	for index, text := range keys {
		key, err := hex.DecodeString(text)
		require.NoError(t, errors.Join(err, store.db.Set(key, values[index], nil)))
	}
	loaded, err := group.Load()
	require.NoError(t, err)
	expected := manifesttest.CreateEntries()
	if last := loaded.Entries[len(loaded.Entries)-1].Position; last != expected[len(expected)-1].Position {
		t.Errorf("the journal ends at %s, expected %s", last, expected[len(expected)-1].Position)
	}
	writes, err := group.FindBlockWrites(schema.BlockID{4})
	if err != nil || !reflect.DeepEqual(writes, expected[3].GetBlockWrites(manifest.InsertClock{})) {
		t.Errorf("block writes %+v and error %v, expected those of entry 4", writes, err)
	}
}

func TestRepeatedTransferAddsNoRecord(t *testing.T) {
	store, group, _ := openGroup(t, vfs.NewMem())
	defer store.Close()
	writeSample(t, group)
	repeated := manifesttest.CreateEntries()[3].GetBlockWrites(manifest.InsertClock{})
	require.NoError(t, group.AddBlockWrites(repeated))
	if writes, err := group.FindBlockWrites(repeated[0].ID); err != nil || len(writes) != 1 {
		t.Fatalf("block writes %+v, error %v; expected one", writes, err)
	}
}

func TestSyncedCutAndTrimSurviveCrash(t *testing.T) {
	filesystem, entries := vfs.NewCrashableMem(), manifesttest.CreateEntries()
	store, group, _ := openGroup(t, filesystem)
	defer store.Close()
	writeSample(t, group)
	replacement := &manifest.Entry{}
	replacement.AssignPosition(entries[6].Head(), entries[6].Position.Epoch+1)
	require.NoError(t, group.Write(&replication.JournalWrite{State: replication.DurableState{Applied: 7}, TrimThrough: 5, KeepThrough: 7, Entries: []*manifest.Entry{replacement}}))
	syncStore(store)

	reopened, group, loaded := openGroup(t, filesystem.CrashClone(vfs.CrashCloneCfg{}))
	defer reopened.Close()
	if len(loaded.Entries) != 3 || loaded.Entries[0].Head() != entries[5].Head() || loaded.Entries[2].Head() != replacement.Head() || loaded.State.Applied != 7 {
		t.Fatalf("state %+v with %d entries, expected entries 6, 7 and the replacement", loaded.State, len(loaded.Entries))
	}
	if writes, err := group.FindBlockWrites(schema.BlockID{4}); err != nil || len(writes) != 1 || writes[0].Position != entries[3].Position {
		t.Fatalf("block writes %+v, error %v; expected one at %s", writes, err, entries[3].Position)
	}
}

// A journal without its block IDs would let a retried insert count twice.
func TestJournalWithoutOneFileIsWholeOrEmpty(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	store, group, _ := openGroup(t, filesystem)
	defer store.Close()
	writeSample(t, group)
	require.NoError(t, store.db.Flush())
	entries := manifesttest.CreateEntries()
	require.NoError(t, group.Write(&replication.JournalWrite{
		State: replication.DurableState{Applied: 11}, Snapshot: manifesttest.ApplyEntries(entries).Encode(), TrimThrough: 11, KeepThrough: 11,
	}))
	syncStore(store)
	names, err := filesystem.CrashClone(vfs.CrashCloneCfg{}).List(testDirectory)
	require.NoError(t, err)
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			damaged := filesystem.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, damaged.Remove(damaged.PathJoin(testDirectory, name)))
			reopened, group, loaded := openGroup(t, damaged)
			defer reopened.Close()
			if writes, err := group.FindBlockWrites(schema.BlockID{4}); err != nil || loaded != nil && len(writes) != 1 {
				t.Fatalf("the journal loads with %d block writes, error %v; expected one", len(writes), err)
			}
		})
	}
}

func TestJournalMarkedCorruptIsReplacedOnce(t *testing.T) {
	filesystem := vfs.NewCrashableMem()
	store, group, _ := openGroup(t, filesystem)
	defer store.Close()
	writeSample(t, group)
	syncStore(store)
	store.markCorrupt(errors.New("checksum mismatch"))

	filesystem = filesystem.CrashClone(vfs.CrashCloneCfg{})
	replaced, group, loaded := openGroup(t, filesystem)
	defer replaced.Close()
	if loaded != nil {
		t.Fatal("the journal that was found corrupt is in use after a power loss")
	}
	writeSample(t, group)
	syncStore(replaced)
	reopened, _, loaded := openGroup(t, filesystem.CrashClone(vfs.CrashCloneCfg{}))
	defer reopened.Close()
	if loaded == nil {
		t.Fatal("the replacement was discarded after a second power loss")
	}
}

func TestUnknownFormatIsNotCorruption(t *testing.T) {
	for _, section := range []byte{stateSection, snapshotSection, entrySection, 'x'} {
		store, group, _ := openGroup(t, vfs.NewMem())
		writeSample(t, group)
		key := group.getIndexedKey(section, 100)
		if section == stateSection {
			key = group.getKey(groupKind, section)
		}
		require.NoError(t, store.db.Set(key, manifest.EncodeValue(map[int]int{99: 1}), nil))
		if _, err := group.Load(); !errors.Is(err, manifest.ErrUnknownVersion) || errors.Is(err, manifest.ErrCorrupt) {
			t.Errorf("section %q: error %v, expected only ErrUnknownVersion", section, err)
		}
		require.NoError(t, store.Close())
	}
}

// FuzzDecodeJournal also starts a replica on whatever the loader accepts.
func FuzzDecodeJournal(f *testing.F) {
	entries := manifesttest.CreateEntries()
	chunks, getBody := manifesttest.ApplyEntries(entries[:5]).Encode(), manifesttest.GetBody
	for _, entry := range entries[3:7] {
		for _, chunk := range chunks[1:] {
			f.Add(getBody(manifest.EncodeValue(replication.DurableState{Applied: entry.Position.Index})), getBody(chunks[0]), getBody(chunk), getBody(entry.Bytes()))
		}
	}
	f.Fuzz(func(t *testing.T, state, summary, chunk, entry []byte) {
		wrap := manifesttest.WrapBody
		manifesttest.LimitAllocation(t, len(state)+len(summary)+len(chunk)+len(entry), func() {
			loaded, err := decodeJournal(wrap(state), [][]byte{wrap(summary), wrap(chunk)}, [][]byte{wrap(entry)})
			if err == nil {
				replication.New(replication.Config{Limits: replication.DefaultLimits}, replication.Disk{Journal: loaded}, replication.Clock{}).TakeActions()
			} else if !errors.Is(err, manifest.ErrCorrupt) {
				t.Fatalf("error %v, expected ErrCorrupt", err)
			}
		})
	})
}

func FuzzDecodeBlockWrites(f *testing.F) {
	f.Add([]byte{}, manifesttest.GetBody(manifest.EncodeValue(manifest.BlockWrite{Partitions: []string{"a", "b"}})))
	f.Add(bytes.Repeat([]byte{0xff}, 9), []byte{0x83})
	f.Fuzz(func(t *testing.T, prefix, body []byte) {
		record := manifesttest.WrapBody(body)
		value := append(binary.AppendUvarint(bytes.Clone(prefix), uint64(len(record))), record...)
		manifesttest.LimitAllocation(t, len(value), func() {
			if writes, err := decodeBlockWrites(schema.BlockID{}, value); err == nil && len(writes) == 0 {
				t.Fatal("a record decodes to no block write")
			}
		})
	})
}

func TestPrefixScansVisitEachBlockIDOnce(t *testing.T) {
	store, group, _ := openGroup(t, vfs.NewMem())
	defer store.Close()
	expected := []byte{0, 1, 254, 255}
	for _, firstByte := range expected {
		addBlock(t, group, firstByte)
	}
	var actual []byte
	for firstByte := range 256 {
		require.NoError(t, group.ScanBlockPrefix(byte(firstByte), func([]manifest.BlockWrite) error {
			actual = append(actual, byte(firstByte))
			return nil
		}))
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("prefixes with a block ID: %v, expected %v", actual, expected)
	}
}
