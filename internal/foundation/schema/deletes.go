package schema

// Delete removes the rows that satisfy a condition from the inserts with a lower table version. It needs cluster format version 4.
// Package protocol/deletion has its rules.
type Delete struct {
	Version uint64 `json:"version"`
	// ReissuedVersion is the table version of the last forced generation that found the delete unfinished, or 0. It needs cluster format
	// version 5. A file that an abandoned generation has written can have an applied version above Version, and still have the rows.
	ReissuedVersion uint64 `json:"reissued_version,omitempty"`
	// IsRepeated says that REPEAT RESTORED DELETES has run the delete of another table. It needs cluster format version 5.
	IsRepeated bool `json:"is_repeated,omitempty"`
	// IsReopened says that a forced generation has reissued the delete after its end, so its condition can be erased.
	IsReopened  bool   `json:"is_reopened,omitempty"`
	PartitionID string `json:"partition_id,omitempty"` // Empty means all partitions.
	// ConditionID names the file that holds the condition of a DELETE, so that the catalog has none of its values. It is empty with Expiry.
	ConditionID string     `json:"condition_id,omitempty"`
	Expiry      *Expiry    `json:"expiry,omitempty"`
	ColumnIDs   []ColumnID `json:"column_ids,omitempty"` // The columns that the condition reads.
	UnixTime    int64      `json:"unix_time"`            // Of the statement. With Expiry, the rows have expired at this time.
}

// GetRequiredVersion returns the lowest applied version that proves that a file lacks the rows of d. It does not fall from one delete to the next.
func (d Delete) GetRequiredVersion() uint64 { return max(d.Version, d.ReissuedVersion) }

// Expiry is the condition of a Delete that the TTL has started.
type Expiry struct {
	TTL             string `json:"ttl"`
	FunctionVersion int    `json:"function_version"`
	// EndVersion, if not 0, spares the inserts from this version on, because a materialized view derives its rows from them.
	EndVersion uint64 `json:"end_version,omitempty"`
	// DetachVersions spares the rows that were detached.
	DetachVersions DetachVersions `json:"detach_versions,omitempty"`
}

// DetachVersions has, by partition ID, the table version below which its inserts are detached. The empty ID stands for all others.
type DetachVersions map[string]uint64

// Get returns the version of a partition, which is 0 unless its last detach has no attach after it.
func (v DetachVersions) Get(partitionID string) uint64 {
	if version, isListed := v[partitionID]; isListed {
		return version
	}
	return v[""]
}

// Deletes is the state of the deletes of a table.
type Deletes struct {
	// FinishedVersion is the required version of the last delete that every replica has applied to its files, or 0.
	FinishedVersion uint64 `json:"finished_version,omitempty"`
	// Pending holds the later ones, by ascending version.
	Pending []Delete `json:"pending,omitempty"`
}

// GetLastVersion returns the required version of the last delete, or 0.
func (d Deletes) GetLastVersion() uint64 {
	if len(d.Pending) == 0 {
		return d.FinishedVersion
	}
	return d.Pending[len(d.Pending)-1].GetRequiredVersion()
}

// HasEnded reports whether every replica has once applied deleted, which is one of the deletes of the table.
func (d Deletes) HasEnded(deleted Delete) bool {
	return deleted.Version <= d.FinishedVersion || deleted.IsReopened
}

// GetEndedVersion returns the required version of the last delete for which HasEnded holds, or 0.
func (d Deletes) GetEndedVersion() uint64 {
	if len(d.Pending) > 0 && d.Pending[0].IsReopened { // The reopened ones come first, and have one required version.
		return d.Pending[0].GetRequiredVersion()
	}
	return d.FinishedVersion
}

// MayHaveDeletedRows reports whether a part can store fewer rows than were inserted. A forced generation can have given up a delete, and
// a backup can have followed or preceded one.
func (t *Table) MayHaveDeletedRows() bool {
	return t.Deletes.GetLastVersion() != 0 || len(t.SkippedColumnIDs) > 0 || t.Restored != nil
}
