package schema

// InsertQueueSetting is the table setting that disables the insert queue with the value 0.
const InsertQueueSetting = "insert_queue"

// HasInsertQueue reports whether an insert with a token can wait in another shard than its home. Only a table that was created at
// cluster format version 4 qualifies: its tokens have no identities of earlier releases, which only the home could look up.
func (t *Table) HasInsertQueue() bool {
	return t.Deduplication.DigestKeyID != 0 && t.ShardCount > 1 && t.Settings[InsertQueueSetting] != "0"
}
