package journal

import (
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

// No flush ends while the other group writes. The records are several times the size of the memory tables.
func TestLoaderLeavesMemoryTablesToOtherGroups(t *testing.T) {
	const recordCount = 300_000
	var isArmed atomic.Bool
	flushStarted, resumed := make(chan struct{}), make(chan struct{})
	reportFlush, resumeFlushes := sync.OnceFunc(func() { close(flushStarted) }), sync.OnceFunc(func() { close(resumed) })
	g := openMemoryGroup(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isArmed.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			reportFlush()
			<-resumed
		}
		return nil
	})))
	isArmed.Store(true)
	random, writes := rand.New(rand.NewPCG(1, 0)), make([]manifest.BlockWrite, recordCount)
	for index := range writes {
		writes[index] = generateRecord(random, uint64(index))
	}
	loaded := make(chan error, 1)
	go func() {
		loader := g.NewBlockLoader()
		loaded <- errors.Join(loader.Add(writes[1:]), loader.Add(writes[:1]), loader.Flush())
	}()
	<-flushStarted
	time.Sleep(2 * time.Second) // A loader that does not wait fills the memory tables.
	timer := time.AfterFunc(time.Minute, resumeFlushes)
	require.NoError(t, (&Group{store: g.store}).Write(&replication.JournalWrite{}))
	if !timer.Stop() {
		t.Error("the write has returned only after the flush")
	}
	resumeFlushes()
	require.NoError(t, <-loaded)
	blockCount := 0
	require.NoError(t, g.ScanBlockWrites(func([]manifest.BlockWrite) error { blockCount++; return nil }))
	if bufferedCount := g.store.bufferedRecordCount.Load(); blockCount != recordCount || bufferedCount != 0 {
		t.Errorf("%d block IDs and %d buffered records, expected %d and 0", blockCount, bufferedCount, recordCount)
	}
}

func TestLongWriteStallCountsAsStalledDisk(t *testing.T) {
	store := openMemoryGroup(t, vfs.NewMem()).store
	listener := store.getOptions().EventListener
	listener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: "L0 file count limit exceeded"})
	store.writeStall.Load().startedAt = time.Now().Add(-2 * writeStallTimeout)
	wasStalled := store.IsStalled()
	if listener.WriteStallEnd(); !wasStalled || store.IsStalled() {
		t.Errorf("IsStalled is %v during the write stall and %v after it, expected true and false", wasStalled, store.IsStalled())
	}
}
