package history

import (
	"math"
	"slices"
)

// checkRestores compares the reports of the operator's commands with their dry runs, and with the rows that were lost.
func (c *checker) checkRestores() {
	for _, fault := range c.history.DataLossFaults {
		for _, restore := range fault.Restores {
			if !restore.agreesWithDryRun() {
				c.addViolation(DryRunAgrees, "in shard %d: %+v", fault.Shard, restore)
			}
			if fault.Kind == VoidMissing {
				c.checkVoidedRowCount(fault, restore)
			}
		}
	}
}

func (r TableRestore) agreesWithDryRun() bool {
	planned, actual := r.Planned, r.Actual
	if planned.AdoptedPosition != "" && actual.AdoptedPosition != "" && planned.AdoptedPosition != actual.AdoptedPosition {
		return false
	}
	// A drop or the TTL can remove missing parts between the two.
	canShrink := slices.ContainsFunc(planned.VoidedPartitions, func(partition uint32) bool { return partition >= permanentPartitionCount })
	return actual.VoidedRowCount == planned.VoidedRowCount || canShrink && actual.VoidedRowCount < planned.VoidedRowCount
}

// checkVoidedRowCount compares the report with the first complete read of the shard after it. The loss is known only
// within bounds if inserts had an unknown outcome, or were repeated before that read.
func (c *checker) checkVoidedRowCount(fault DataLossFault, restore TableRestore) {
	index := slices.IndexFunc(c.history.Reads, func(read Read) bool {
		return read.Start > restore.End && read.End < fault.End && read.Table == restore.Table && read.Shard == fault.Shard &&
			read.Outcome == Succeeded && !read.IsStale && read.FirstBatch == 0 && read.LastBatch == math.MaxUint32
	})
	if index < 0 {
		return
	}
	read := &c.history.Reads[index]
	isPresent := map[fragmentKey]bool{}
	for _, fragment := range read.Fragments {
		isPresent[fragmentKey{fragment.Batch, fragment.Partition}] = true
	}
	var minRowCount, maxRowCount uint64
	for id, batch := range c.history.Batches {
		index := slices.IndexFunc(batch.Fragments, func(fragment Fragment) bool { return fragment.Partition == fault.Partition })
		if index < 0 || batch.Table != restore.Table || !c.canBeInShard(batch.ID, fault.Shard) {
			continue
		}
		var isAtRisk, wasSaved, canBeRepeated bool
		for _, attempt := range c.attempts[id] {
			// Every replica was in sync at fault.Start, which has settled the earlier attempts.
			isAtRisk = isAtRisk || fault.isAtRisk(attempt.Operation) && attempt.End > fault.Start
			wasSaved = wasSaved || attempt.Outcome == Succeeded && attempt.End < fault.DamageTime && c.shards[id] == fault.Shard && !attempt.canBeQueued(batch)
			canBeRepeated = canBeRepeated || attempt.Outcome != Refused && (attempt.End > fault.CommandTime || attempt.canBeQueued(batch) && attempt.End > fault.Start) &&
				attempt.Start < read.End
		}
		isAbsent, rowCount := !isPresent[fragmentKey{batch.ID, fault.Partition}], uint64(batch.Fragments[index].RowCount)
		if isAtRisk && isAbsent && wasSaved {
			minRowCount += rowCount
		}
		if isAtRisk && (isAbsent || canBeRepeated) {
			maxRowCount += rowCount
		}
	}
	if reported := restore.Actual.VoidedRowCount; reported < minRowCount || reported > maxRowCount {
		c.addViolation(ReportIsTrue, "%d rows were reported, and %d to %d are lost in %s", reported, minRowCount, maxRowCount, describeRead(read))
	}
}
