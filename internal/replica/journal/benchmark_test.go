package journal

import (
	"encoding/binary"
	"flag"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lodestone.example/lodestone.git/internal/foundation/require"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

var (
	indexedBlockCount = flag.Int("blocks", 1_000_000, "block IDs that BenchmarkIndexing adds")
	cacheMiB          = flag.Int64("cache-mib", 128, "size of the cache")
)

func generateRecord(random *rand.Rand, index uint64) manifest.BlockWrite {
	write := manifest.BlockWrite{Partitions: []string{"20270101"}, MinIndex: index, Position: manifest.Position{Epoch: 1 << 60, Index: index}}
	for _, half := range [][]byte{write.ID[:8], write.ID[8:], write.ContentHash[:8], write.ContentHash[8:]} {
		binary.BigEndian.PutUint64(half, random.Uint64())
	}
	return write
}

// BenchmarkIndexing adds random block IDs to one table, while another writes an entry in each millisecond. It then looks up new IDs.
func BenchmarkIndexing(b *testing.B) {
	const recordsPerFile, lookupCount = 10_000, 200_000
	for b.Loop() {
		store, err := Open(Config{
			FS: vfs.Default, Directory: b.TempDir(), CacheBytes: *cacheMiB << 20, Logger: slog.New(slog.DiscardHandler), OnFatalError: func(err error) { b.Error(err) },
		})
		require.NoError(b, err)
		indexed, other := &Group{store: store, table: [16]byte{1}}, &Group{store: store, table: [16]byte{2}}
		var isDone atomic.Bool
		var writer sync.WaitGroup
		writer.Go(func() {
			random, longest, slowCount := rand.New(rand.NewPCG(2, 0)), time.Duration(0), 0
			for ; !isDone.Load(); time.Sleep(time.Millisecond) {
				start := time.Now()
				if err := other.Write(&replication.JournalWrite{Blocks: []manifest.BlockWrite{generateRecord(random, 1)}}); err != nil {
					b.Error(err)
				}
				if longest = max(longest, time.Since(start)); time.Since(start) > time.Second {
					slowCount++
				}
			}
			b.ReportMetric(float64(longest.Milliseconds()), "longest-write-ms")
			b.ReportMetric(float64(slowCount), "writes-over-1s")
		})
		loader, random, start := indexed.NewBlockLoader(), rand.New(rand.NewPCG(1, 0)), time.Now()
		for index := 0; index < *indexedBlockCount; index += recordsPerFile {
			writes := make([]manifest.BlockWrite, recordsPerFile)
			for offset := range writes {
				writes[offset] = generateRecord(random, uint64(index+offset))
			}
			require.NoError(b, loader.Add(writes))
		}
		require.NoError(b, loader.Flush())
		b.ReportMetric(time.Since(start).Seconds(), "indexing-s")
		isDone.Store(true)
		writer.Wait()
		missCount := store.db.Metrics().BlockCache.Misses
		start = time.Now()
		for range lookupCount {
			_, err := indexed.FindBlockWrites(generateRecord(random, 1).ID)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(time.Since(start).Microseconds())/lookupCount, "us/lookup")
		metrics := store.db.Metrics()
		b.ReportMetric(float64(metrics.BlockCache.Misses-missCount)/lookupCount, "misses/lookup")
		b.ReportMetric(float64(metrics.Total().TableBytesCompacted>>20), "compacted-MiB")
		require.NoError(b, store.Close())
	}
}
