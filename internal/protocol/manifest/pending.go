package manifest

import "strings"

// A pending insert is logged and durable, but neither deduplicated nor visible. Its parts are in a pending partition,
// which is replicated, dropped, detached and salvaged with the partition that it stands for, and never read or merged.

// pendingPrefix is in no partition ID of a table, and sorts after all of them.
const pendingPrefix = "~"

// GetPendingPartition returns the ID of the partition that holds the pending inserts into partitionID.
func GetPendingPartition(partitionID string) string { return pendingPrefix + partitionID }

// IsPendingPartition reports whether id is a result of GetPendingPartition.
func IsPendingPartition(id string) bool { return strings.HasPrefix(id, pendingPrefix) }

// GetTargetPartition is the inverse of GetPendingPartition. It returns any other ID unchanged.
func GetTargetPartition(id string) string { return strings.TrimPrefix(id, pendingPrefix) }

// PendingTotals describes the parts of the pending inserts that are not detached.
type PendingTotals struct {
	PartCount      int
	RowCount       uint64
	OldestUnixTime int64 // 0 without parts.
}

// CountPending examines every partition.
func (m *Manifest) CountPending() (totals PendingTotals) {
	for id, partition := range m.Partitions {
		if !IsPendingPartition(id) {
			continue
		}
		for _, part := range partition.GetAttachedParts() {
			if totals.PartCount == 0 || part.UnixTime < totals.OldestUnixTime {
				totals.OldestUnixTime = part.UnixTime
			}
			totals.PartCount, totals.RowCount = totals.PartCount+1, totals.RowCount+part.RowCount
		}
	}
	return totals
}
