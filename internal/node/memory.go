package node

import (
	"os"
	"runtime/debug"

	"lodestone.example/lodestone.git/internal/foundation/cores"
)

// Twice writeCacheBytesPerCore saved no more CPU time (journal/write-cache.md).
const writeCacheBytesPerCore = 128 << 20

// memoryBudget divides limits.memory_mib.
type memoryBudget struct {
	queryBytes, ingestBytes, partCacheBytes, mergeBytes, journalCacheBytes int64
	writeCacheBytes                                                        int64 // Outside the Go heap.
	// runtimeBytes is the soft limit of the Go runtime. The rest is left for the write cache, the executable and sockets.
	runtimeBytes int64
}

func divideMemory(totalMiB int) memoryBudget {
	totalBytes := int64(totalMiB) << 20
	writeCacheBytes := min(totalBytes/8, int64(cores.Count())*writeCacheBytesPerCore)
	return memoryBudget{
		queryBytes:        totalBytes / 3,
		ingestBytes:       totalBytes / 8, // Inserts wait above this, and are refused at twice as much.
		partCacheBytes:    totalBytes / 10,
		mergeBytes:        totalBytes / 4,
		journalCacheBytes: totalBytes / 16, // Without cgo, Pebble allocates it on the heap of the Go runtime.
		runtimeBytes:      totalBytes/8*7 - writeCacheBytes,
		writeCacheBytes:   writeCacheBytes,
	}
}

// tuneCollector sets the soft limit, unless GOMEMLIMIT is set. GOGC keeps its default, because rarer
// collections saved no measurable CPU time (journal/garbage-collector.md).
func (b memoryBudget) tuneCollector() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.runtimeBytes)
	}
}
