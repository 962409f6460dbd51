package schema

// Restored is the origin of a table that RESTORE has created. It needs cluster format version 4.
type Restored struct {
	// LineageUUID is the UUID of the first table from which this one descends through backups.
	LineageUUID string `json:"lineage_uuid"`
	// Version is that of the backup. The restored inserts keep their versions, and the table begins above it.
	Version uint64 `json:"version"`
}

// GetLineageUUID returns the UUID that the table shares with all tables that are restored from it.
func (t *Table) GetLineageUUID() string {
	if t.Restored != nil {
		return t.Restored.LineageUUID
	}
	return t.UUID
}
