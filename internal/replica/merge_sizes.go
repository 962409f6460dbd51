package replica

import (
	"maps"
	"sync"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
)

// mergeSizes remembers the merges that have outgrown their estimate and then found no space, as after ADD COLUMN with a computed
// default. The next attempt reserves more than the last one wrote, so it is refused at once instead of filling the disk again.
type mergeSizes struct {
	mutex        sync.Mutex
	tableVersion uint64 // Another definition gives other sizes.
	byTarget     map[inventory.File]uint64
}

// mergeGrowthDivisor makes the reservations of repeated attempts grow geometrically, to at most 1.25 times the real size.
const mergeGrowthDivisor = 4

func includesRange(outer, inner inventory.File) bool {
	return outer.Partition == inner.Partition && outer.Min <= inner.Min && inner.Max <= outer.Max
}

// getReservedBytes returns the space that job needs before it starts.
func (m *mergeSizes) getReservedBytes(job *inventory.Merge, tableVersion uint64) uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	sizeBytes := job.SizeBytes
	for target, writtenBytes := range m.byTarget {
		if m.tableVersion == tableVersion && includesRange(job.Target, target) {
			sizeBytes = max(sizeBytes, writtenBytes+writtenBytes/mergeGrowthDivisor)
		}
	}
	return sizeBytes
}

// record takes the size at which the output of target was refused, or 0 if it is complete.
func (m *mergeSizes) record(target inventory.File, tableVersion, refusedBytes uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.byTarget, func(other inventory.File, _ uint64) bool {
		return m.tableVersion != tableVersion || includesRange(target, other)
	})
	if m.tableVersion = tableVersion; refusedBytes == 0 {
		return
	}
	if m.byTarget == nil {
		m.byTarget = map[inventory.File]uint64{}
	}
	m.byTarget[target] = refusedBytes
}
