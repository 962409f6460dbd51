package schema

import (
	"fmt"
	"slices"
)

// Rollup is a materialized view from a stored table. The definitions of its source and of its target have equal copies.
//
// An insert writes only the source. Its table version decides where its rows of the view are: below ArchivedVersion they are stored in
// the target, and from there a read of the target derives them from the source. An archive moves that boundary in three steps:
//
//  1. The catalog sets PendingVersion. A shard that has logged this commits no insert with a lower version.
//  2. Once all replicas of a shard hold those inserts, so that no fork can replay one under a new version, the shard inserts their
//     rows of the view into the target, under GetArchiveToken. Readers ignore that insert.
//  3. The catalog raises ArchivedVersion to PendingVersion.
//
// The source loses no insert before it is archived, and remembers the block IDs of those that it has lost. journal/materialized-views.md has the alternatives.
type Rollup struct {
	ViewUUID       string `json:"view_uuid"`
	ViewName       string `json:"view_name"`
	SourceUUID     string `json:"source_uuid"`
	SourceDatabase string `json:"source_database"`
	SourceName     string `json:"source_name"`
	TargetUUID     string `json:"target_uuid"`
	Query          string `json:"query"`
	// FunctionVersion is that of Query, or 0 for version 4.
	FunctionVersion int `json:"function_version,omitempty"`
	// CanFail says that a row can make Query fail, so that each insert must run it first. Only the copy of the source has it.
	CanFail bool `json:"can_fail,omitempty"`
	// These are versions of the source. FirstVersion is that of the view's creation, or 0 with POPULATE.
	FirstVersion    uint64 `json:"first_version,omitempty"`
	PopulateVersion uint64 `json:"populate_version,omitempty"` // That of the creation, with POPULATE.
	ArchivedVersion uint64 `json:"archived_version,omitempty"`
	PendingVersion  uint64 `json:"pending_version,omitempty"` // 0 between archives.
	// MayBeFinished says that a forced generation can have given up the end of the pending archive, and a drop after it.
	MayBeFinished bool `json:"may_be_finished,omitempty"`
}

// InsertRange selects inserts by their table versions.
type InsertRange struct {
	First, Start uint64
	End          uint64 // 0 means none.
	// Populate is a Rollup.PopulateVersion. Below it, the range also has the inserts that older views had counted before a replay.
	Populate uint64 `json:",omitempty"`
}

// Contains takes the version of an insert, and its version before a replay or 0. The replay of an insert from before the view
// does not add it, because a backfill can have done that.
func (r InsertRange) Contains(version, replacedVersion uint64) bool {
	return version >= r.Start && (r.End == 0 || version < r.End) && (replacedVersion == 0 || replacedVersion >= r.First)
}

// GetDerivedRange returns the inserts from which a read of the target derives rows.
func (r Rollup) GetDerivedRange() InsertRange {
	return InsertRange{First: r.FirstVersion, Start: r.ArchivedVersion, Populate: r.PopulateVersion}
}

// GetPendingRange returns the inserts of the pending archive.
func (r Rollup) GetPendingRange() InsertRange {
	return InsertRange{First: r.FirstVersion, Start: r.ArchivedVersion, End: r.PendingVersion, Populate: r.PopulateVersion}
}

// MaximumArchiveSlices bounds the inserts into which a shard divides one archive, because an insert has a limited number of partitions.
const MaximumArchiveSlices = 17

// GetArchiveToken returns the deduplication token of one insert of the pending archive. Tables store its hash, so it must never change.
func (r Rollup) GetArchiveToken(shard, slice int) string {
	return fmt.Sprintf("archive/%s/%d/%d/%d", r.ViewUUID, r.PendingVersion, shard, slice)
}

// Seal refuses the inserts into some partitions of a source from Version, so that a drop can follow their archive.
// In any other table it only keeps them out of the insert queue, so that a detach can follow their delivery.
type Seal struct {
	Version      uint64   `json:"version"`
	PartitionIDs []string `json:"partition_ids"` // The empty ID stands for all.
}

// Contains reports whether s, which can be nil, covers a partition.
func (s *Seal) Contains(partitionID string) bool {
	return s != nil && (slices.Contains(s.PartitionIDs, partitionID) || slices.Contains(s.PartitionIDs, ""))
}

// IsRollupSource reports whether a view reads the table. No table is both a source and a target.
func (t *Table) IsRollupSource() bool { return len(t.Rollups) > 0 && t.Rollups[0].SourceUUID == t.UUID }

// IsRollupTarget reports whether a view from a stored table writes to the table.
func (t *Table) IsRollupTarget() bool { return len(t.Rollups) > 0 && t.Rollups[0].TargetUUID == t.UUID }

// IsArchived reports whether every view of the source t has stored its rows for the inserts at version.
func (t *Table) IsArchived(version uint64) bool {
	return !slices.ContainsFunc(t.Rollups, func(r Rollup) bool { return r.SourceUUID == t.UUID && version >= r.ArchivedVersion })
}

// IsAbandonedArchive reports whether an insert at version into the target t can be an archive that the catalog has given up. The
// views derive its rows again, as far as their sources still have them.
func (t *Table) IsAbandonedArchive(version uint64) bool {
	return slices.ContainsFunc(t.AbandonedVersions, func(r InsertRange) bool { return r.Contains(version, 0) })
}

// MayBeArchive reports whether an insert at version into t can be an archive that is not pending.
func (t *Table) MayBeArchive(version uint64) bool {
	return t.IsRollupTarget() && version < t.RollupVersion || t.IsAbandonedArchive(version)
}

// GetPendingVersion returns the version of the source t at which the pending archive began, or 0.
func (t *Table) GetPendingVersion() (version uint64) {
	for _, rollup := range t.Rollups {
		version = max(version, rollup.PendingVersion)
	}
	return version
}
