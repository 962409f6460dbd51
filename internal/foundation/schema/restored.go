package schema

import (
	"maps"
	"slices"
)

// Restored is the origin of a table that RESTORE has created. It needs cluster format version 4.
type Restored struct {
	// LineageUUID is the UUID of the first table from which this one descends through backups.
	LineageUUID string `json:"lineage_uuid"`
	// Version is that of the backup. The restored inserts keep their versions, and the table begins above it.
	Version uint64 `json:"version"`
	// SourceUUID is that of the backed-up table. It and the following fields need cluster format version 5.
	SourceUUID string `json:"source_uuid,omitempty"`
	// Deletes has the DELETE statements that have followed the backup.
	Deletes     []RestoredDeletes   `json:"deletes,omitempty"`
	DeleteState RestoredDeleteState `json:"delete_state,omitempty"`
	// EarlierDeletes has, by the UUID of each table of the lineage, the version of the last DELETE whose rows the backup lacked.
	EarlierDeletes map[string]uint64 `json:"earlier_deletes,omitempty"`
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

// HasApplied reports whether the backup or the restore has applied the delete at version of the table with tableUUID.
// Version orders only the deletes of the backed-up table, because each restored table counts on from its own backup.
func (r *Restored) HasApplied(tableUUID string, version uint64) bool {
	if version <= r.Version && (r.SourceUUID == tableUUID || r.SourceUUID == "") || version == r.EarlierDeletes[tableUUID] {
		return true
	}
	return slices.ContainsFunc(r.Deletes, func(d RestoredDeletes) bool { return d.TableUUID == tableUUID && slices.Contains(d.Versions, version) })
}

// MapLastDeletes returns the Restored.EarlierDeletes for a backup of t. lastVersion is that of its own last DELETE, or 0.
func (t *Table) MapLastDeletes(lastVersion uint64) map[string]uint64 {
	versions := map[string]uint64{}
	if t.Restored != nil {
		maps.Copy(versions, t.Restored.EarlierDeletes)
		for _, d := range t.Restored.Deletes {
			versions[d.TableUUID] = slices.Max(append([]uint64{versions[d.TableUUID]}, d.Versions...))
		}
	}
	if lastVersion != 0 {
		versions[t.UUID] = lastVersion
	}
	if len(versions) == 0 {
		return nil
	}
	return versions
}

// GetLineageUUID returns the UUID that the table shares with all tables that are restored from it.
func (t *Table) GetLineageUUID() string {
	if t.Restored != nil {
		return t.Restored.LineageUUID
	}
	return t.UUID
}
