package schema

import "slices"

// Replacements is the state of REPLACE PARTITION in a table. It needs cluster format version 4.
//
// A replacement has the table version of its first catalog entry. Each shard then inserts its rows of the source into a partition
// of their own, the copy, which no read includes. A second entry either shows the copy and drops all other rows of the partition, or
// drops the copy. It raises FenceVersion, so that no insert into the copy follows it. journal/replace-partition.md has the alternatives.
type Replacements struct {
	Pending []PendingReplacement `json:"pending,omitempty"`
	// Shown has one range for each generation of the catalog with a finished replacement. Only abandoned DDL has begun one between them.
	Shown []ReplacementRange `json:"shown,omitempty"`
}

// PendingReplacement is a replacement between its two entries.
type PendingReplacement struct {
	ID            string `json:"id"` // Random.
	Version       uint64 `json:"version"`
	PartitionID   string `json:"partition_id"`
	SourceUUID    string `json:"source_uuid"`
	SourceVersion uint64 `json:"source_version"`
	// GenerationID and SourceGenerationID are the last of each table's forced generations, or 0.
	GenerationID       uint64 `json:"generation_id,omitempty"`
	SourceGenerationID uint64 `json:"source_generation_id,omitempty"`
	// EndUnixTime is when the statement times out. Any node can then cancel the replacement.
	EndUnixTime int64 `json:"end_unix_time"`
}

// ReplacementRange is the versions from First to Last.
type ReplacementRange struct {
	First        uint64 `json:"first"`
	Last         uint64 `json:"last"`
	GenerationID uint64 `json:"generation_id,omitempty"`
}

// FindPending returns the pending replacement with id, or nil.
func (r *Replacements) FindPending(id string) *PendingReplacement {
	if index := slices.IndexFunc(r.Pending, func(pending PendingReplacement) bool { return pending.ID == id }); index >= 0 {
		return &r.Pending[index]
	}
	return nil
}

// IsHidden reports whether reads omit the copy of the replacement at version. 0 stands for a partition that is no copy.
func (r *Replacements) IsHidden(version uint64) bool {
	return version != 0 && (slices.ContainsFunc(r.Pending, func(pending PendingReplacement) bool { return pending.Version == version }) ||
		!slices.ContainsFunc(r.Shown, func(shown ReplacementRange) bool { return shown.First <= version && version <= shown.Last }))
}
