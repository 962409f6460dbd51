package schema

// Growth records that a table got more shards. Package growth has the rules.
type Growth struct {
	// Version is the first table version with the added shards.
	Version uint64 `json:"version"`
	// PreviousShardCount is the shard count before Version.
	PreviousShardCount int `json:"previous_shard_count"`
}

// GetOriginalShardCount returns the shard count at the creation of the table. It selects the shard of an ID from
// the content, and the first shard of a stream, for ever.
func (t *Table) GetOriginalShardCount() int {
	if len(t.Growths) == 0 {
		return t.ShardCount
	}
	return t.Growths[0].PreviousShardCount
}
