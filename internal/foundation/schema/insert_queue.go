package schema

// InsertQueueSetting is the table setting that enables the insert queue with the value 1.
const InsertQueueSetting = "insert_queue"

// QueueState says whether the shards of a table can have queued inserts. Inserts are queued only once every shard has logged a state
// other than QueueAbsent, and that state returns only after the last delivery.
type QueueState string

// The queue states. The last two need cluster format version 5.
const (
	// QueueUnrecorded is the state of cluster format version 4, whose nodes queue inserts unless InsertQueueSetting is 0.
	QueueUnrecorded QueueState = ""
	QueueAbsent     QueueState = "absent"
	QueuePresent    QueueState = "present"
)

// SupportsInsertQueue reports whether the table was created at cluster format version 4 or later. Its tokens then have no identities of
// earlier releases, which only the home could look up.
func (t *Table) SupportsInsertQueue() bool { return t.Deduplication.DigestKeyID != 0 }

// GetQueueState returns QueueAbsent or QueuePresent.
func (t *Table) GetQueueState() QueueState {
	switch {
	case !t.SupportsInsertQueue(), t.QueueState == QueueUnrecorded && t.Settings[InsertQueueSetting] == "0":
		return QueueAbsent
	case t.QueueState == QueueUnrecorded:
		return QueuePresent
	}
	return t.QueueState
}

// HasInsertQueue reports whether an acknowledged insert can be waiting in another shard than its home, so that reads and DDL must look for it.
func (t *Table) HasInsertQueue() bool { return t.ShardCount > 1 && t.GetQueueState() == QueuePresent }

// RequestsInsertQueue reports whether the table declares that no token is reused for other values. Only the home knows a token, so no
// other shard may acknowledge an insert without that declaration.
func (t *Table) RequestsInsertQueue() bool { return t.Settings[InsertQueueSetting] == "1" }
