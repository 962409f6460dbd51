package replication

import (
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/registry"
)

// Actions is the output of a Group. The caller performs the fields in this order.
type Actions struct {
	// Files are renames and removals. Files.Salvage must be durable before Journal is written.
	Files   inventory.Actions
	Journal *JournalWrite
	// SyncFiles asks to make all renames so far durable, in the background, and then to call HandleFilesSynced.
	SyncFiles bool
	// Registry is answered with HandleRegistryResult.
	Registry *RegistryRequest
	Messages []Envelope
	Replies  []Reply
	// CheckFiles asks to report every file that no longer exists, and then to call HandleFilesChecked.
	CheckFiles bool
	// FetchSnapshot is answered with HandleSnapshot.
	FetchSnapshot *SnapshotRequest
	// IndexFiles is answered with HandleFilesIndexed.
	IndexFiles *IndexRequest
	// ConfirmTable, if not 0, asks for the table of a catalog that has every statement committed so far. It is
	// answered with HandleTableConfirmed.
	ConfirmTable manifest.Epoch
	// Started describes an epoch change that this replica has completed.
	Started *EpochReport
	Events  []string // For the operator's log.
}

// Envelope is a message and its destination.
type Envelope struct {
	To      int
	Message Message
}

// RegistryRequest is one attempt at a transaction.
type RegistryRequest struct {
	ID          uint64
	Attempt     int // From 0.
	Transaction *registry.Transaction
}

// SnapshotRequest asks to copy the manifest of replica From, and to add to the block ID index every
// record of that replica that this replica can lack. Known is the applied position of this replica: see
// Manifest.GetSharedIndex.
type SnapshotRequest struct {
	From  int
	Epoch manifest.Epoch
	Known manifest.Position
}

// Snapshot answers a SnapshotRequest.
type Snapshot struct {
	Manifest  *manifest.Manifest
	Unindexed IndexRange // Of the sender, before its records were read.
	// Entries follow Manifest up to the sender's epoch start, if that is not committed yet. Without them, the installation
	// would move the receiver's journal backward, and a crash would leave what looks like an old disk.
	Entries []*manifest.Entry
}

// IndexRequest asks to add the GetBlockWrite of each insert of the replica's Files to the block ID index.
type IndexRequest struct {
	Files []inventory.File
	Clock manifest.InsertClock
	Epoch manifest.Epoch // Becomes BlockWrite.IndexedIn.
	// NeedsRepeated asks for Inspection.Repeated, which takes a scan of the whole index.
	NeedsRepeated bool
}

// GetBlockWrite returns the record of block, an insert of file.
func (r *IndexRequest) GetBlockWrite(file inventory.File, block manifest.Block) manifest.BlockWrite {
	return manifest.BlockWrite{
		ID: block.ID, BlockIdentity: block.BlockIdentity, Partitions: []string{file.Partition},
		MinIndex: file.Min, Position: file.Position(), Clock: r.Clock, IndexedIn: r.Epoch,
	}
}

// EpochReport describes an epoch change.
type EpochReport struct {
	Epoch            manifest.Epoch
	Decision         Decision
	IsCommanded      bool
	TransactionCount int
	DurationMillis   int64
}
