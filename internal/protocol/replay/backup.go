package replay

import (
	"fmt"
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// BackupInspection is what one replica knows before the load of a backup. A replica that loads nothing describes only its shard.
type BackupInspection struct {
	HasBackup bool
	HasList   bool   // The backup lists its parts, so it is known to be complete.
	RowCount  uint64 // Of all partitions of the backup.
	// GrownShardCount is the shard count of the table at the FREEZE, or 0 if the table had not grown.
	GrownShardCount int `cbor:",omitempty"`
	// Contents has the requested partitions of the backup, by ID.
	Contents map[string]PartitionContent
	// LackingIDs are the requested partitions to which the load would return rows.
	LackingIDs []string
	// OccupiedIDs are the partitions of the shard that have an insert which the requested part of the backup lacks.
	OccupiedIDs []string
	// HasRows is false if the shard is empty, apart from what a load of this backup has returned since the last DDL.
	HasRows bool
}

// PartitionContent identifies the rows of a partition, however they are merged.
type PartitionContent struct{ RowCount, AttemptIDSum uint64 }

// CheckBackupIsComplete takes the copies of each shard that loads one. expectedRowCount is nil unless the statement gives it.
func CheckBackupIsComplete(shards [][]BackupInspection, expectedRowCount *uint64) error {
	var minimumRowCount, maximumRowCount uint64
	for _, copies := range shards {
		var rowCounts []uint64
		for _, inspection := range copies {
			if !inspection.HasList && expectedRowCount == nil {
				return errcode.New(errcode.NoSuchDataPart, "the backup lacks backup.json, as an interrupted copy does: copy it again. If a release that wrote "+
					"no such file froze it, give the row count that it had then, with SETTINGS backup_row_count")
			}
			rowCounts = append(rowCounts, inspection.RowCount)
		}
		minimumRowCount, maximumRowCount = minimumRowCount+slices.Min(rowCounts), maximumRowCount+slices.Max(rowCounts)
	}
	for _, rowCount := range []uint64{minimumRowCount, maximumRowCount} {
		if expectedRowCount != nil && rowCount != *expectedRowCount {
			return errcode.New(errcode.NoSuchDataPart, "the backup has %d rows, and backup_row_count is %d: copy it again", rowCount, *expectedRowCount)
		}
	}
	return nil
}

// CheckBackupCopiesAgree takes the copies of each shard that loads one. Copies from before and after a drop or a rewrite
// would each add their rows.
func CheckBackupCopiesAgree(shards [][]BackupInspection) error {
	var differingIDs []string
	for _, copies := range shards {
		for _, inspection := range copies {
			for id, content := range inspection.Contents {
				if slices.ContainsFunc(copies, func(other BackupInspection) bool { return other.Contents[id] != content }) {
					differingIDs = append(differingIDs, id)
				}
			}
		}
	}
	if differingIDs == nil {
		return nil
	}
	return errcode.New(errcode.BadArguments, "nothing was loaded, because the nodes of one shard have copies of the backup that differ in the partition IDs %s. "+
		"Keep the copy in shadow/ on only one node of each shard, or name only other partitions", FormatPartitionIDs(differingIDs))
}

// CheckBackupHasPartitions takes the copies of all shards. It refuses a named partition that none has, which would load nothing.
func CheckBackupHasPartitions(copies []BackupInspection, partitionIDs []string) error {
	absentIDs := slices.DeleteFunc(slices.Clone(partitionIDs), func(id string) bool {
		return slices.ContainsFunc(copies, func(inspection BackupInspection) bool { return inspection.Contents[id].RowCount > 0 })
	})
	if len(absentIDs) == 0 {
		return nil
	}
	return errcode.New(errcode.NoSuchDataPart, "nothing was loaded, because the backup has no rows in the partition IDs %s", FormatPartitionIDs(absentIDs))
}

// CheckBackupTarget takes inspections of all shards. It refuses a load that could undo a deliberate drop, because the table has
// rows and the statement names no partition, and one that could double rewritten rows, because their partition has others.
func CheckBackupTarget(inspections []BackupInspection, namesPartitions bool) error {
	var lackingIDs, mixedIDs []string
	isOccupied, hasRows := map[string]bool{}, false
	for _, inspection := range inspections {
		lackingIDs, hasRows = append(lackingIDs, inspection.LackingIDs...), hasRows || inspection.HasRows
		for _, id := range inspection.OccupiedIDs {
			isOccupied[id] = true
		}
	}
	for _, id := range lackingIDs {
		if isOccupied[id] {
			mixedIDs = append(mixedIDs, id)
		}
	}
	switch {
	case mixedIDs != nil:
		return errcode.New(errcode.BadArguments, "nothing was loaded, because partitions of the backup have other rows now, which may replace its rows. "+
			"Name only the other partitions with ATTACH BACKUP 'name' PARTITION ID 'id', or add the backup's rows to the present ones with "+
			"SETTINGS allow_non_empty_tables = 1. Rows that another shard has loaded count as other rows, except with ON CLUSTER. Their IDs: %s",
			FormatPartitionIDs(mixedIDs))
	case lackingIDs != nil && hasRows && !namesPartitions:
		return errcode.New(errcode.BadArguments, "nothing was loaded, because the table has rows, and the partitions that it lacks may have been erased on purpose. "+
			"Name those to return with ATTACH BACKUP 'name' PARTITION ID 'id', PARTITION ID 'id'. Their IDs: %s", FormatPartitionIDs(lackingIDs))
	}
	return nil
}

// FormatPartitionIDs lists the distinct ids for an error message.
func FormatPartitionIDs(ids []string) string {
	return fmt.Sprintf("'%.2000s'", strings.Join(slices.Compact(slices.Sorted(slices.Values(ids))), "', '"))
}
