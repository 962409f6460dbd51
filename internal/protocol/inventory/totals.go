package inventory

import "lodestone.example/lodestone.git/internal/protocol/manifest"

// settledPartCount is the number of inserted parts that a partition can keep without debt. Merges can leave a few between large parts.
const settledPartCount = 4

// Totals describes the served files and the expected parts of a partition, or of all.
type Totals struct {
	FileCount int
	// UnmergedCount is the number of served files that are as they were inserted, and that merges can still remove.
	UnmergedCount       int
	HeldRowCount        uint64 // Of the served files that are attached.
	RowCount, SizeBytes uint64 // Of the expected parts that are attached.
	attachedCount       int
	// Queued and Rejected are the attached parts of the insert queue, which the other fields omit.
	Queued, Rejected manifest.Amount
}

func replaceAmount(total *manifest.Amount, previous, next manifest.Amount) {
	total.PartCount += next.PartCount - previous.PartCount
	total.RowCount += next.RowCount - previous.RowCount
	total.SizeBytes += next.SizeBytes - previous.SizeBytes
}

// getContribution returns what the partition id, which has the totals t, adds to those of all partitions.
func (t Totals) getContribution(id string) Totals {
	amount := manifest.Amount{PartCount: t.attachedCount, RowCount: t.RowCount, SizeBytes: t.SizeBytes}
	switch {
	case manifest.IsRejectedPartition(id):
		return Totals{Rejected: amount}
	case manifest.IsQueuePartition(id):
		return Totals{Queued: amount}
	}
	return t
}

func (t *Totals) replace(previous, next Totals) {
	replaceAmount(&t.Queued, previous.Queued, next.Queued)
	replaceAmount(&t.Rejected, previous.Rejected, next.Rejected)
	t.attachedCount += next.attachedCount - previous.attachedCount
	t.FileCount += next.FileCount - previous.FileCount
	t.UnmergedCount += next.UnmergedCount - previous.UnmergedCount
	t.HeldRowCount += next.HeldRowCount - previous.HeldRowCount
	t.RowCount += next.RowCount - previous.RowCount
	t.SizeBytes += next.SizeBytes - previous.SizeBytes
}

// GetTotals returns the totals of all partitions.
func (v *Inventory) GetTotals() Totals { return v.totals }

// GetPartitionTotals returns the totals of one partition.
func (v *Inventory) GetPartitionTotals(id string) Totals {
	if local := v.partitions[id]; local != nil {
		return local.totals
	}
	return Totals{}
}

// GetLargestFileCount returns the most served files of any partition.
func (v *Inventory) GetLargestFileCount() (fileCount int) {
	for count := range v.partitionsByFileCount {
		fileCount = max(fileCount, count)
	}
	return fileCount
}

// ListFragmented returns the IDs of the partitions that have several attached parts, and whose merges are not stopped, in order.
// It is valid until the next change of the inventory.
func (v *Inventory) ListFragmented() []string { return v.fragmented.list() }

// computeTotals also sets local.insertedCount.
func computeTotals(expected *manifest.Partition, local *partition) Totals {
	totals := Totals{FileCount: len(local.served), attachedCount: len(expected.GetAttachedParts())}
	local.insertedCount = 0
	for _, file := range local.served {
		if file.Max > expected.DetachedThrough {
			totals.HeldRowCount += file.RowCount
			if file.Min == file.Max {
				local.insertedCount++
			}
		}
	}
	for _, part := range expected.GetAttachedParts() {
		totals.RowCount, totals.SizeBytes = totals.RowCount+part.RowCount, totals.SizeBytes+part.SizeBytes
	}
	return totals
}

// recordResults updates what the inventory derives from local, after a change of its files or its expected parts.
func (v *Inventory) recordResults(state *manifest.Manifest, expected *manifest.Partition, local *partition, totals Totals) {
	mayMerge := !state.MergesStopped && !expected.MergesStopped && !manifest.IsQueuePartition(expected.ID)
	if totals.UnmergedCount = 0; mayMerge && local.insertedCount > settledPartCount {
		totals.UnmergedCount = max(min(local.insertedCount, local.countMergeable(expected))-settledPartCount, 0)
	}
	previous, next := local.totals.getContribution(expected.ID), totals.getContribution(expected.ID)
	if previousCount := previous.FileCount; previousCount > 0 {
		if v.partitionsByFileCount[previousCount]--; v.partitionsByFileCount[previousCount] == 0 {
			delete(v.partitionsByFileCount, previousCount)
		}
	}
	if next.FileCount > 0 {
		v.partitionsByFileCount[next.FileCount]++
	}
	if (local.totals.FileCount > 0) != (totals.FileCount > 0) {
		v.populated.setMember(expected.ID, totals.FileCount > 0)
		v.populatedList = nil
	}
	v.totals.replace(previous, next)
	v.version++
	local.totals, local.version, local.expectedCount, local.detachedThrough = totals, v.version, len(expected.Parts), expected.DetachedThrough
	if isFragmented := mayMerge && len(expected.GetAttachedParts()) > 1; isFragmented != local.isFragmented {
		local.isFragmented = isFragmented
		v.fragmented.setMember(expected.ID, isFragmented)
	}
	v.staging.setMember(expected.ID, len(local.staged) > 0)
}
