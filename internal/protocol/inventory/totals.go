package inventory

import "lodestone.example/lodestone.git/internal/protocol/manifest"

// Totals describes partitions other than those of pending inserts.
type Totals struct {
	FileCount           int    // Of served files.
	RowCount, SizeBytes uint64 // Of the attached parts of the manifest.
}

// GetTotals returns the totals of all partitions, and the most served files in one.
func (v *Inventory) GetTotals() (totals Totals, maxFileCount int) {
	for fileCount := range v.partitionsByFileCount {
		maxFileCount = max(maxFileCount, fileCount)
	}
	return v.totals, maxFileCount
}

// updateTotals replaces the share of local, which has just been reconciled with expected.
func (v *Inventory) updateTotals(local *partition, expected *manifest.Partition) {
	if manifest.IsPendingPartition(expected.ID) {
		return
	}
	previous, current := local.totals, Totals{FileCount: len(local.served)}
	for _, part := range expected.GetAttachedParts() {
		current.RowCount, current.SizeBytes = current.RowCount+part.RowCount, current.SizeBytes+part.SizeBytes
	}
	local.totals = current
	v.totals.FileCount += current.FileCount - previous.FileCount
	v.totals.RowCount += current.RowCount - previous.RowCount
	v.totals.SizeBytes += current.SizeBytes - previous.SizeBytes
	v.countPartition(previous.FileCount, -1)
	v.countPartition(current.FileCount, 1)
}

func (v *Inventory) countPartition(fileCount, change int) {
	if partitionCount := v.partitionsByFileCount[fileCount] + change; partitionCount > 0 && fileCount > 0 {
		v.partitionsByFileCount[fileCount] = partitionCount
	} else {
		delete(v.partitionsByFileCount, fileCount)
	}
}
