package replica

import (
	"context"
	"maps"
	"sync"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/scheduler"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/replica/diskbudget"
	"lodestone.example/lodestone.git/internal/storage/merge"
	"lodestone.example/lodestone.git/internal/storage/part"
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

// reserveMergeSpace claims the size of sources. If that is not free for the rewrite of a delete, it claims the share of the remaining rows,
// because that rewrite can be what frees the disk. The reservation grows with the output if the share is too small.
func (g *group) reserveMergeSpace(
	ctx context.Context, job inventory.Merge, class scheduler.Class, sources []*part.File, options merge.Options,
) (*diskbudget.Reservation, error) {
	reserve := func() (*diskbudget.Reservation, error) {
		return g.host.budget.Reserve(g.mergeSizes.getReservedBytes(&job, options.Table.Version), false)
	}
	reservation, err := reserve()
	if err == nil || len(sources) != 1 || options.Deletes == nil || job.Target.DeleteVersion <= job.Sources[0].DeleteVersion {
		return reservation, err
	}
	storedRowCount, err := options.Deletes.CountStoredRows(sources[0])
	if err != nil {
		return nil, err
	}
	worker, remainingRowCount := scheduler.Default.NewTask(class, time.Now()).NewWorker(), storedRowCount
	err = options.Deletes.VisitDeletedRows(ctx, part.NewReader(options.Table, options.Defaults), sources[0],
		func() error { return worker.Acquire(ctx) }, func(uint64) bool { remainingRowCount--; return true })
	if worker.Release(); err != nil {
		return nil, err
	}
	job.SizeBytes = uint64(float64(job.SizeBytes) * float64(remainingRowCount) / float64(max(storedRowCount, 1)))
	return reserve()
}
