package node

import (
	"fmt"
	"os"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"lodestone.example/lodestone.git/internal/config"
	"lodestone.example/lodestone.git/internal/foundation/cores"
	"lodestone.example/lodestone.git/internal/protocol/replication"
)

const (
	// floodMemoryMiB holds a flood and 30,000 parts.
	floodMemoryMiB = 2048
	// Twice writeCacheBytesPerCore saved no more CPU time (journal/unreleased/page-cache.md).
	writeCacheBytesPerCore = 128 << 20
	// A part takes about 1.3 KiB. Inserts are throttled at a third of the limit, where the parts have an eighth of the memory.
	unmergedPartsPerMiB = 300
)

// resolveMemoryMiB returns limits.memory_mib, or its default for the machine or container of the node.
func resolveMemoryMiB(cluster *config.Config, nodeName string) (int, error) {
	if cluster.Limits.MemoryMiB != 0 {
		return cluster.Limits.MemoryMiB, nil
	}
	machineBytes, err := memlimit.FromSystem()
	if err != nil {
		return 0, fmt.Errorf("read the memory of the machine, because limits.memory_mib is not set: %w", err)
	}
	if limitBytes, err := memlimit.FromCgroup(); err == nil { // It fails if there is no limit.
		machineBytes = min(machineBytes, limitBytes)
	}
	return computeDefaultMemoryMiB(int(machineBytes>>20), cluster.Nodes, nodeName), nil
}

// computeDefaultMemoryMiB leaves half of a large machine to the page cache, and divides the rest among the nodes of its host.
func computeDefaultMemoryMiB(machineMiB int, nodes []config.Node, nodeName string) int {
	var ownHost string
	nodeCounts := map[string]int{}
	for _, member := range nodes {
		nodeCounts[member.Host]++
		if member.Name == nodeName {
			ownHost = member.Host
		}
	}
	return max(machineMiB/2/max(nodeCounts[ownHost], 1), min(machineMiB/4*3, floodMemoryMiB))
}

// memoryBudget divides limits.memory_mib.
type memoryBudget struct {
	queryBytes, ingestBytes, partCacheBytes, mergeBytes, journalCacheBytes int64
	conditionBytes                                                         int64 // Of unfinished deletes.
	peerInputBytes                                                         int64 // That other nodes have sent for inserts, and no handler has read.
	writeCacheBytes                                                        int64 // Outside the Go heap.
	// runtimeBytes is the soft limit of the Go runtime. The rest is left for the write cache, the executable and sockets.
	runtimeBytes int64
	// maxUnmergedParts is replication.Limits.MaxUnmergedParts.
	maxUnmergedParts int
}

func divideMemory(totalMiB int) memoryBudget {
	totalBytes := int64(totalMiB) << 20
	writeCacheBytes := min(totalBytes/8, int64(cores.Count())*writeCacheBytesPerCore)
	return memoryBudget{
		queryBytes:        totalBytes / 3,
		ingestBytes:       totalBytes / 8, // Inserts wait above this, and are refused at twice as much.
		partCacheBytes:    totalBytes / 10,
		mergeBytes:        totalBytes / 4,
		conditionBytes:    totalBytes / 8,
		journalCacheBytes: totalBytes / 16, // Without cgo, Pebble allocates it on the heap of the Go runtime.
		peerInputBytes:    totalBytes / 16,
		runtimeBytes:      totalBytes/8*7 - writeCacheBytes,
		writeCacheBytes:   writeCacheBytes,
		maxUnmergedParts:  min(totalMiB*unmergedPartsPerMiB, replication.DefaultMaxUnmergedParts),
	}
}

// tuneCollector sets the soft limit, unless GOMEMLIMIT is set. GOGC keeps its default, because rarer
// collections saved no measurable CPU time (journal/garbage-collector.md).
func (b memoryBudget) tuneCollector() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(b.runtimeBytes)
	}
}
