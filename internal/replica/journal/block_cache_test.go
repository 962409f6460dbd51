package journal

import (
	"encoding/binary"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

func openMemoryGroup(t *testing.T, filesystem vfs.FS) *Group {
	store, err := Open(Config{FS: filesystem, Directory: "/journal", Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { t.Error(err) }})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	g, err := store.GetGroup("8d2f1c1e-52b7-4c0a-9d35-6f1f0c7e4a10")
	require.NoError(t, err)
	return g
}

func makeRecords(id schema.BlockID, index uint64) []manifest.BlockWrite {
	return []manifest.BlockWrite{{ID: id, Position: manifest.Position{Index: index}, Partitions: []string{"all"}}}
}

func TestCachedIndexHasEachRecordOnce(t *testing.T) {
	g, id := openMemoryGroup(t, vfs.NewMem()), schema.BlockID{1}
	index := g.GetCachedIndex()
	checkRecordCount := func(description string, expectedCount int) {
		t.Helper()
		for _, reader := range []replication.BlockIndex{index, g} {
			if writes, err := reader.FindBlockWrites(id); err != nil || len(writes) != expectedCount {
				t.Errorf("%s: %T returns %d records and error %v, expected %d records", description, reader, len(writes), err, expectedCount)
			}
		}
	}
	evictAll := func() {
		ids := make([]schema.BlockID, cachedBlockCount)
		for number := range ids {
			binary.BigEndian.PutUint64(ids[number][8:], uint64(number))
		}
		g.blockGeneration.Add(1)
		index.Prefetch(ids)()
	}
	checkRecordCount("at first", 0)
	commit := g.PrepareWrite(&replication.JournalWrite{Blocks: makeRecords(id, 1)})
	checkRecordCount("before the commit", 1)
	evictAll()
	checkRecordCount("before the commit, after the eviction", 1)
	require.NoError(t, commit())
	checkRecordCount("after the commit", 1)
	require.NoError(t, g.AddBlockWrites(makeRecords(id, 2)))
	checkRecordCount("after a transfer", 2)
	evictAll()
	if blockCount := len(g.store.blockCache.blocks); blockCount != cachedBlockCount {
		t.Errorf("the cache has %d IDs, expected %d", blockCount, cachedBlockCount)
	}
	checkRecordCount("after the eviction", 2)
}

func TestDeleteBlockKeepsIDWithNewRecord(t *testing.T) {
	g, id := openMemoryGroup(t, vfs.NewMem()), schema.BlockID{1}
	scanned := append(makeRecords(id, 1), makeRecords(id, 2)...)
	require.NoError(t, g.AddBlockWrites(scanned))
	for scannedCount, expectedCount := range []int{2, 0} {
		require.NoError(t, g.DeleteBlock(scanned[:scannedCount+1]))
		if writes, err := g.FindBlockWrites(id); err != nil || len(writes) != expectedCount {
			t.Errorf("%d records and error %v after the deletion of %d, expected %d", len(writes), err, scannedCount+1, expectedCount)
		}
	}
}

// HANG-40. The state machine calls FindBlockWrites under the mutex of its group.
func TestExpectedFailureLookupWithoutPrefetchWaitsForStalledDisk(t *testing.T) {
	var isStalled atomic.Bool
	resumed := make(chan struct{})
	g := openMemoryGroup(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && strings.HasSuffix(operation.Path, ".sst") {
			<-resumed
		}
		return nil
	})))
	defer close(resumed)
	index, prefetchedID, otherID := g.GetCachedIndex(), schema.BlockID{1}, schema.BlockID{2}
	require.NoError(t, g.AddBlockWrites(append(makeRecords(prefetchedID, 1), makeRecords(otherID, 2)...)))
	defer index.Prefetch([]schema.BlockID{prefetchedID})()
	require.NoError(t, g.store.db.Flush())
	isStalled.Store(true)
	startTime := time.Now()
	if _, err := index.FindBlockWrites(otherID); err == nil || time.Since(startTime) < lookupTimeout {
		t.Errorf("the lookup has returned %v after %v, expected an error after the wait of the known issue", err, time.Since(startTime))
	}
	if writes, err := index.FindBlockWrites(prefetchedID); err != nil || len(writes) != 1 {
		t.Errorf("the prefetched ID has %d records and error %v, expected 1 record", len(writes), err)
	}
}
