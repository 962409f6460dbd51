package schema

import (
	"cmp"
	"maps"
	"slices"
)

// Restored is the origin of a table that RESTORE has created. It needs cluster format version 4.
type Restored struct {
	// LineageUUID is the UUID of the first table from which this one descends through backups.
	LineageUUID string `json:"lineage_uuid"`
	// Version is that of the backup, or of an archive that the restore has repeated. The restored inserts keep their versions, and the table
	// begins above it.
	Version uint64 `json:"version"`
	// SourceUUID, SourceName and SourceVersion are those of the backed-up table. They and the following fields need cluster format version 5.
	SourceUUID    string `json:"source_uuid,omitempty"`
	SourceName    string `json:"source_name,omitempty"` // With its database.
	SourceVersion uint64 `json:"source_version,omitempty"`
	// EarlierSources has the tables from which the backed-up one descends through backups, oldest first.
	EarlierSources []RestoredSource `json:"earlier_sources,omitempty"`
	// Deletes has the DELETE statements that have followed the backup.
	Deletes     []RestoredDeletes   `json:"deletes,omitempty"`
	DeleteState RestoredDeleteState `json:"delete_state,omitempty"`
	// AppliedDeletes has the DELETE statements of other tables of the lineage whose rows the backup lacked or the restore has removed.
	AppliedDeletes DeleteSet `json:"applied_deletes,omitempty"`
	// RecordLoss is set only for the source of a restored view.
	RecordLoss *RecordLoss `json:"record_loss,omitempty"`
	// DroppedPartitionIDs is set for the same tables. It has the partitions that the earlier tables had dropped by name under their views, sorted.
	DroppedPartitionIDs []string `json:"dropped_partition_ids,omitempty"`
}

// RestoredSource is a table at the time of its backup. It needs cluster format version 5.
type RestoredSource struct {
	UUID    string `json:"uuid"`
	Name    string `json:"name"` // With its database.
	Version uint64 `json:"version"`
}

// ListSources returns EarlierSources and the backed-up table, if that is known. r can be nil.
func (r *Restored) ListSources() []RestoredSource {
	if r == nil || r.SourceUUID == "" {
		return nil
	}
	return append(slices.Clip(r.EarlierSources), RestoredSource{UUID: r.SourceUUID, Name: r.SourceName, Version: r.GetSourceVersion()})
}

// GetDroppedPartitionIDs returns that field, or nil if r is nil.
func (r *Restored) GetDroppedPartitionIDs() []string {
	if r == nil {
		return nil
	}
	return r.DroppedPartitionIDs
}

// HasSourceName reports whether one of ListSources had name, which includes its database.
func (r *Restored) HasSourceName(name string) bool {
	return slices.ContainsFunc(r.ListSources(), func(source RestoredSource) bool { return source.Name == name })
}

// RecordLoss says that shards of a backed-up table had lost the records of removed inserts that its views keep. It needs cluster format version 5.
type RecordLoss struct {
	Shards []int `json:"shards"`
	// PartitionIDs has the dropped partitions to which those inserts can belong, sorted.
	PartitionIDs []string `json:"partition_ids,omitempty"`
}

// FindRestoredLoss returns Restored.RecordLoss if that has shard, and otherwise nil.
func (t *Table) FindRestoredLoss(shard int) *RecordLoss {
	if t.Restored == nil || t.Restored.RecordLoss == nil || !slices.Contains(t.Restored.RecordLoss.Shards, shard) {
		return nil
	}
	return t.Restored.RecordLoss
}

// DeleteSet has DELETE statements by the UUID of their table. Its ranges are ascending and not adjacent, so only a gap makes it grow.
type DeleteSet map[string][]DeleteRange

// DeleteRange has the statements of a table that follow the one at the version After, up to that at Last. After is 0 from the first.
type DeleteRange struct {
	After uint64 `json:"after,omitempty"`
	Last  uint64 `json:"last"`
}

// RestoredDeletes names the records of the deletes of one table and cluster. Their conditions stay in the backup destination.
//
// A restore applies them to the rows of the backup. They can also have removed rows of later inserts, which loaders send again, and the
// table cannot tell such an insert from a new one. So it stores no matching row until the operator has decided.
type RestoredDeletes struct {
	Destination string     `json:"destination"`
	TableUUID   string     `json:"table_uuid"`
	ClusterID   string     `json:"cluster_id,omitempty"`
	Versions    []uint64   `json:"versions"`
	ColumnIDs   []ColumnID `json:"column_ids,omitempty"` // The columns that their conditions read.
}

// RestoredDeleteState says how a table treats the inserted rows that match its RestoredDeletes.
type RestoredDeleteState string

// The states.
const (
	DeletesEnforced  RestoredDeleteState = ""          // Such an insert is refused, unless it is a duplicate.
	DeletesSuspended RestoredDeleteState = "suspended" // It is stored, and the deletes are still to be repeated.
	DeletesEnded     RestoredDeleteState = "ended"     // They have been repeated or forgotten.
)

// ListOpenDeletes returns the RestoredDeletes that have not ended.
func (t *Table) ListOpenDeletes() []RestoredDeletes {
	if t.Restored == nil || t.Restored.DeleteState == DeletesEnded {
		return nil
	}
	return t.Restored.Deletes
}

// EnforcesRestoredDeletes reports whether t, which can be nil, refuses the rows that match its RestoredDeletes.
func (t *Table) EnforcesRestoredDeletes() bool {
	return t != nil && len(t.ListOpenDeletes()) > 0 && t.Restored.DeleteState == DeletesEnforced
}

// HasSuspendedDeletes reports whether t can store rows that its RestoredDeletes have yet to remove.
func (t *Table) HasSuspendedDeletes() bool {
	return len(t.ListOpenDeletes()) > 0 && t.Restored.DeleteState == DeletesSuspended
}

// Add returns the union of s, which it does not modify, and a range of the table with tableUUID.
func (s DeleteSet) Add(tableUUID string, added DeleteRange) DeleteSet {
	if added.Last <= added.After {
		return s
	}
	ranges := append(slices.Clone(s[tableUUID]), added)
	slices.SortFunc(ranges, func(a, b DeleteRange) int { return cmp.Compare(a.After, b.After) })
	merged := ranges[:1]
	for _, next := range ranges[1:] {
		if last := &merged[len(merged)-1]; next.After <= last.Last {
			last.Last = max(last.Last, next.Last)
		} else {
			merged = append(merged, next)
		}
	}
	union := DeleteSet{}
	maps.Copy(union, s)
	union[tableUUID] = merged
	return union
}

// GetSourceVersion returns the version of the backed-up table. Before cluster format version 5, no restore has repeated an archive.
func (r *Restored) GetSourceVersion() uint64 { return cmp.Or(r.SourceVersion, r.Version) }

// FindUnappliedDelete returns the version of a statement in required, of the table with tableUUID, that neither the backup nor the restore
// has applied, or 0. SourceVersion orders only the deletes of the backed-up table, because each restored table counts on from its own backup.
func (r *Restored) FindUnappliedDelete(tableUUID string, required DeleteRange) uint64 {
	applied := r.AppliedDeletes
	for _, source := range r.EarlierSources {
		if source.UUID == tableUUID {
			applied = applied.Add(tableUUID, DeleteRange{Last: source.Version})
		}
	}
	if r.SourceUUID == tableUUID || r.SourceUUID == "" {
		applied = applied.Add(tableUUID, DeleteRange{Last: r.GetSourceVersion()})
		// A clone has another history of that table, whose versions can lie within a range.
		if required.Last > r.GetSourceVersion() && !slices.ContainsFunc(r.Deletes, func(d RestoredDeletes) bool {
			return d.TableUUID == tableUUID && slices.Contains(d.Versions, required.Last)
		}) {
			return required.Last
		}
	}
	version := required.Last
	for _, covered := range applied[tableUUID] {
		if covered.After < required.Last && required.Last <= covered.Last {
			version = covered.After
		}
	}
	if version <= required.After {
		return 0
	}
	return version
}

// GetLineageUUID returns the UUID that the table shares with all tables that are restored from it.
func (t *Table) GetLineageUUID() string {
	if t.Restored != nil {
		return t.Restored.LineageUUID
	}
	return t.UUID
}
