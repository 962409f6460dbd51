package operator

import (
	"runtime"
	"runtime/debug"
	"testing"

	"lodestone.example/lodestone.git/internal/foundation/require"
)

// The runtime is below its limit, and would collect only after the allocation has exceeded it.
func TestGarbageIsCollectedBeforeLargeAllocation(t *testing.T) {
	const garbageBytes, allocatedBytes = 128 << 20, 64 << 20
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	runtime.GC()
	liveBytes := measureHeap()
	debug.SetMemoryLimit(liveBytes + garbageBytes + allocatedBytes*3/4)
	runtime.KeepAlive(make([]byte, garbageBytes))
	require.NoError(t, NewMemory(nil, "", 0).NewReservation().Reserve(allocatedBytes))
	if actualBytes := measureHeap(); actualBytes >= liveBytes+garbageBytes/2 {
		t.Errorf("the heap has %d bytes, expected %d and none of the garbage", actualBytes, liveBytes)
	}
}
