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
	// Registry is answered with HandleRegistryResult.
	Registry *RegistryRequest
	Messages []Envelope
	Replies  []Reply
	// CheckFiles asks to report every file that no longer exists, and then to call HandleFilesChecked.
	CheckFiles bool
	// FetchSnapshot is answered with HandleSnapshot.
	FetchSnapshot *SnapshotRequest
	// RebuildIndex is answered with HandleIndexRebuilt.
	RebuildIndex *IndexRequest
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
// record of that replica that this replica can lack. Known is the applied position of this replica: if the
// history of From contains it, the records up to it can be left out.
type SnapshotRequest struct {
	From  int
	Epoch manifest.Epoch
	Known manifest.Position
}

// IndexRequest asks to add to the block ID index the inserts of the given files, which each replica
// reads from its own disk. A file's inserts are recorded at File.Position.
type IndexRequest struct {
	Epoch manifest.Epoch
	Files [replicaCount][]inventory.File
	// Rebuilt, if not nil, asks for its ListRepeatedParts of every block ID afterwards. It is read-only.
	Rebuilt *manifest.Manifest
}

// EpochReport describes an epoch change.
type EpochReport struct {
	Epoch            manifest.Epoch
	Decision         Decision
	IsCommanded      bool
	TransactionCount int
	DurationMillis   int64
}
