package backup

import (
	"fmt"
	"maps"
	"slices"
)

// A table and all tables that were restored from it form a lineage. Each records its deletes in the destinations of their backups, and a
// restore applies those that have followed the backup.
//
// A clone has the UUIDs and the versions of its original, and any cluster can restore a backup. So a record belongs to the history of one
// cluster, and only its condition tells two deletes apart.

const (
	// UnknownClusterID stands for the cluster of a record from before cluster format version 5.
	UnknownClusterID = "unknown"
	// conditionIDLength is the number of hexadecimal digits that a DeleteID keeps of a schema.Delete.ConditionID, which is a salted hash.
	conditionIDLength = 16
)

// DeleteID identifies a DELETE within a lineage.
type DeleteID struct {
	TableUUID string `json:"table_uuid"`
	Version   uint64 `json:"version"`
	// ConditionID is absent from the keys and the records of cluster format version 4.
	ConditionID string `json:"condition_id,omitempty"`
}

// MakeDeleteID takes a whole schema.Delete.ConditionID, or the empty string.
func MakeDeleteID(tableUUID string, version uint64, conditionID string) DeleteID {
	return DeleteID{tableUUID, version, conditionID[:min(len(conditionID), conditionIDLength)]}
}

func (id DeleteID) getShortForm() string { return fmt.Sprintf("%s.%d", id.ConditionID, id.Version) }

// Delete is what the rules need of a recorded DELETE.
type Delete struct {
	DeleteID
	// PreviousVersion and PreviousConditionID are those of the table's previous DELETE, or zero.
	PreviousVersion     uint64 `json:"previous_version,omitempty"`
	PreviousConditionID string `json:"previous_condition_id,omitempty"`
	// TableName is the qualified name that the table had.
	TableName string `json:"table_name"`
	// ClusterID and IsFromClone describe the cluster that has written the record, from cluster format version 5.
	ClusterID   string `json:"cluster_id,omitempty"`
	IsFromClone bool   `json:"is_from_clone,omitempty"`
}

// Horizon says which deletes precede the backup of one table.
type Horizon struct {
	TableUUID string `json:"table_uuid"`
	TableName string `json:"table_name"`
	// Versions has, by table UUID, the last version that precedes the backup.
	Versions map[string]uint64 `json:"versions"`
	// ClusterID is that of the cluster which has made the backup, and EarlierDeletes has the sorted short forms of the deletes with a
	// ConditionID that precede it. Both need cluster format version 5.
	ClusterID      string   `json:"cluster_id,omitempty"`
	EarlierDeletes []string `json:"earlier_deletes,omitempty"`
}

// NewHorizon returns the horizon of a backup of a table at version. earlier has the deletes that the destination had before the backup read
// a row, and those of the catalog that has version. clusterID is empty before cluster format version 5.
func NewHorizon(clusterID, tableUUID, tableName string, version uint64, earlier []DeleteID) Horizon {
	h := Horizon{TableUUID: tableUUID, TableName: tableName, Versions: map[string]uint64{}, ClusterID: clusterID}
	for _, id := range earlier {
		if clusterID == "" || id.ConditionID == "" {
			h.Versions[id.TableUUID] = max(h.Versions[id.TableUUID], id.Version)
		} else {
			h.EarlierDeletes = append(h.EarlierDeletes, id.getShortForm())
		}
	}
	h.Versions[tableUUID], h.EarlierDeletes = version, slices.Compact(slices.Sorted(slices.Values(h.EarlierDeletes)))
	return h
}

// Precedes reports whether the backup is older than a delete.
func (h Horizon) Precedes(id DeleteID) bool {
	if _, isEarlier := slices.BinarySearch(h.EarlierDeletes, id.getShortForm()); isEarlier {
		return false
	}
	// The version of the backed-up table says nothing about another history of that table.
	isListedIfEarlier := h.ClusterID != "" && id.ConditionID != "" && id.TableUUID == h.TableUUID
	return isListedIfEarlier || id.Version > h.Versions[id.TableUUID]
}

// IsOwnHistory reports whether d is from the table and the cluster of the backup, as far as both name one. h orders those exactly.
func (h Horizon) IsOwnHistory(d Delete) bool {
	return d.TableUUID == h.TableUUID && (h.ClusterID == "" || d.ClusterID == "" || d.ClusterID == h.ClusterID)
}

// AddEarlierDelete returns h with a delete of another history that precedes the backup, although the backup has not seen it.
func (h Horizon) AddEarlierDelete(id DeleteID) Horizon {
	index, _ := slices.BinarySearch(h.EarlierDeletes, id.getShortForm())
	h.EarlierDeletes, h.Versions = slices.Insert(slices.Clone(h.EarlierDeletes), index, id.getShortForm()), maps.Clone(h.Versions)
	if id.TableUUID != h.TableUUID {
		h.Versions[id.TableUUID] = max(h.Versions[id.TableUUID], id.Version)
	}
	return h
}

// Covers reports whether d has followed the backup, and is about its rows. Another table of the lineage counts only if it has taken the name
// of the backed-up one, so that a delete in a copy removes no row of the original.
func (h Horizon) Covers(d Delete) bool {
	return h.Precedes(d.DeleteID) && (d.TableUUID == h.TableUUID || d.TableName == h.TableName)
}

// Restore is what a cluster knows when it restores one table.
type Restore struct {
	Horizon   Horizon
	ClusterID string
	// IsOrigin says that this cluster has made the backup.
	IsOrigin bool
	// OwnDeletes has the deletes of the lineage in the catalog of this cluster.
	OwnDeletes map[DeleteID]bool
	// ChosenClusterIDs, unless nil, lists the other clusters whose deletes the operator wants applied.
	ChosenClusterIDs []string
	// Recorded has the records of the destination that the backup precedes, each with a ConditionID.
	Recorded []Delete
	// Expected has deletes of which there is other evidence than a record in the destination.
	Expected []Delete
}

// OtherClustersError lists the clusters that have deleted rows of a backup, and can be test clusters or successors of its origin.
type OtherClustersError struct{ ClusterIDs []string }

func (e *OtherClustersError) Error() string {
	return fmt.Sprintf("since the backup, the clusters %q have deleted rows from their own copies of the table", e.ClusterIDs)
}

// SelectDeletes returns the indexes in r.Recorded of the deletes to apply: those of the backup's cluster, of this one, and of the chosen ones.
// It fails if one of those has no record, or if a third cluster can have succeeded that of the backup.
func (r Restore) SelectDeletes() (indexes []int, _ error) {
	originID, isRecorded := r.Horizon.ClusterID, map[DeleteID]bool{}
	for _, d := range slices.Concat(r.Recorded, r.Expected) {
		if originID == "" && d.TableUUID == r.Horizon.TableUUID && !d.IsFromClone {
			originID = d.ClusterID
		}
	}
	var undecidedIDs []string
	isApplied := func(d Delete) bool {
		if !r.Horizon.Covers(d) {
			return false
		}
		// The origin ignores other clusters. But a record without one can be from a history that its own catalog has lost.
		clusterID, isIgnored := d.ClusterID, r.IsOrigin
		switch {
		case r.OwnDeletes[d.DeleteID], clusterID == "" && !r.IsOrigin, clusterID != "" && (clusterID == originID || clusterID == r.ClusterID):
			return true
		case clusterID == "":
			clusterID, isIgnored = UnknownClusterID, d.TableUUID != r.Horizon.TableUUID
		}
		if r.ChosenClusterIDs == nil && !isIgnored {
			undecidedIDs = append(undecidedIDs, clusterID)
		}
		return slices.Contains(r.ChosenClusterIDs, clusterID)
	}
	var required []DeleteID
	isSelected := map[DeleteID]bool{}
	for index, d := range r.Recorded {
		isRecorded[d.DeleteID], isRecorded[DeleteID{TableUUID: d.TableUUID, Version: d.Version}] = true, true
		if isApplied(d) && !isSelected[d.DeleteID] { // A clone records the unfinished deletes of its original again.
			isSelected[d.DeleteID], indexes = true, append(indexes, index)
			if d.PreviousVersion != 0 {
				required = append(required, DeleteID{d.TableUUID, d.PreviousVersion, d.PreviousConditionID})
			}
		}
	}
	for _, d := range r.Expected {
		if !isRecorded[d.DeleteID] && isApplied(d) {
			required = append(required, d.DeleteID)
		}
	}
	for _, id := range required {
		if r.Horizon.Precedes(id) && !isRecorded[id] {
			return nil, fmt.Errorf("the destination lacks the record of the DELETE at version %d of the table with UUID %s", id.Version, id.TableUUID)
		}
	}
	if undecidedIDs != nil {
		return nil, &OtherClustersError{slices.Compact(slices.Sorted(slices.Values(undecidedIDs)))}
	}
	return indexes, nil
}
