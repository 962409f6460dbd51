package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// memoryBudget divides limits.memory_mib.
type memoryBudget struct {
	queryBytes, ingestBytes, partCacheBytes int64
	// runtimeBytes is the soft limit of the Go runtime. The rest is left for the executable and sockets.
	runtimeBytes int64
	// garbageBytes is the least that the heap may grow between two collections.
	garbageBytes int64
}

func divideMemory(totalMiB int) memoryBudget {
	totalBytes := int64(totalMiB) << 20
	return memoryBudget{
		queryBytes:     totalBytes / 3,
		ingestBytes:    totalBytes / 8, // Inserts wait above this, and are refused at twice as much.
		partCacheBytes: totalBytes / 10,
		runtimeBytes:   totalBytes / 8 * 7,
		garbageBytes:   totalBytes / 12,
	}
}

// tuneCollector applies the budget, except where GOMEMLIMIT or GOGC is set.
func (b memoryBudget) tuneCollector() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.runtimeBytes)
	}
	if os.Getenv("GOGC") == "" {
		b.adjustCollector(100)
	}
}

// adjustCollector runs after each collection. With a fixed GOGC, a small live heap under heavy ingest is
// collected many times a second, or a large one grows to several times its size.
func (b memoryBudget) adjustCollector(currentPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	// Setting the percentage stops all goroutines, so small changes are skipped.
	if percent := b.computeGCPercent(int64(samples[0].Value.Uint64())); percent*4 > currentPercent*5 || percent*5 < currentPercent*4 {
		debug.SetGCPercent(percent)
		currentPercent = percent
	}
	runtime.AddCleanup(new(*byte), b.adjustCollector, currentPercent)
}

func (b memoryBudget) computeGCPercent(liveBytes int64) int {
	const minLiveBytes = 8 << 20
	return int(max(100, 100*b.garbageBytes/max(liveBytes, minLiveBytes)))
}
