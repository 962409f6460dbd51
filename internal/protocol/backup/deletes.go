package backup

import (
	"fmt"
	"slices"
)

// A table and all tables that were restored from it form a lineage. Each records its deletes in the destinations of their backups, and a
// restore applies those that have followed the backup.

// DeleteID identifies a DELETE within a lineage.
type DeleteID struct {
	TableUUID string `json:"table_uuid"`
	Version   uint64 `json:"version"`
}

// Delete is what the rules need of a recorded DELETE.
type Delete struct {
	DeleteID
	// PreviousVersion is that of the table's previous DELETE, or 0.
	PreviousVersion uint64 `json:"previous_version,omitempty"`
	// TableName is the qualified name that the table had.
	TableName string `json:"table_name"`
}

// Horizon says which deletes precede the backup of one table.
type Horizon struct {
	TableUUID string `json:"table_uuid"`
	TableName string `json:"table_name"`
	// Versions has, by table UUID, the last version that precedes the backup.
	Versions map[string]uint64 `json:"versions"`
}

// NewHorizon returns the horizon of a backup of a table at version. recorded has the deletes that the destination had before the backup read a row.
func NewHorizon(tableUUID, tableName string, version uint64, recorded []DeleteID) Horizon {
	versions := map[string]uint64{}
	for _, id := range recorded {
		versions[id.TableUUID] = max(versions[id.TableUUID], id.Version)
	}
	versions[tableUUID] = version
	return Horizon{TableUUID: tableUUID, TableName: tableName, Versions: versions}
}

// Precedes reports whether the backup is older than a delete.
func (h Horizon) Precedes(id DeleteID) bool { return id.Version > h.Versions[id.TableUUID] }

// IsApplied reports whether a restore applies d. Another table of the lineage counts only if it has taken the name of the backed-up
// one, so that a delete in a copy removes no row of the original.
func (h Horizon) IsApplied(d Delete) bool {
	return h.Precedes(d.DeleteID) && (d.TableUUID == h.TableUUID || d.TableName == h.TableName)
}

// CheckComplete fails if recorded, the deletes that the backup precedes, lacks one that another of them names, or one of known.
func (h Horizon) CheckComplete(recorded []Delete, known []DeleteID) error {
	expected, isRecorded := slices.Clone(known), map[DeleteID]bool{}
	for _, d := range recorded {
		if isRecorded[d.DeleteID] = true; h.IsApplied(d) {
			expected = append(expected, DeleteID{d.TableUUID, d.PreviousVersion})
		}
	}
	for _, id := range expected {
		if h.Precedes(id) && !isRecorded[id] {
			return fmt.Errorf("the destination lacks the record of the DELETE at version %d of the table with UUID %s", id.Version, id.TableUUID)
		}
	}
	return nil
}
