package operator

import (
	"runtime"
	"runtime/metrics"
)

// minimumCheckedBytes is the size from which collectBeforeAllocation checks the heap.
const minimumCheckedBytes = 16 << 20

// collectBeforeAllocation runs a collection, and waits for it, if sizeBytes more would exceed the soft limit of the runtime.
//
// The runtime allocates first and collects afterwards. A buffer that grows could therefore be resident three times: its new
// copy, its present one, and the one before, which was still in use when the last collection ran.
func collectBeforeAllocation(sizeBytes int) {
	if sizeBytes < minimumCheckedBytes {
		return
	}
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	// An allocation reuses free pages, or returns as many to the system.
	usedBytes := samples[1].Value.Uint64() - samples[2].Value.Uint64() - samples[3].Value.Uint64()
	if usedBytes+uint64(sizeBytes) > samples[0].Value.Uint64() {
		runtime.GC()
	}
}
