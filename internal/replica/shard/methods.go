package shard

import (
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/protocol/replication"
	"lodestone.example/lodestone.git/internal/replica/peer"
)

// The calls that any node makes to a replica. Package replica handles them.
var (
	SubmitMethod  = peer.NewMethod[SubmitRequest, replication.Reply]("group.submit")
	StatusMethod  = peer.NewMethod[StatusRequest, []GroupStatus]("group.status")
	RestoreMethod = peer.NewMethod[RestoreRequest, RestoreResponse]("group.restore")
	// StageMethod is followed by the bytes of each part. The handler returns once they are durable.
	StageMethod = peer.NewStreamMethod[StageRequest]("group.stage")
	// UnstageMethod durably deletes the files of a StageMethod call whose ticket was not, and will not be, logged.
	UnstageMethod = peer.NewStreamMethod[StageRequest]("group.unstage")
)

// SubmitRequest is a request to the receiver's replica of Table.
type SubmitRequest struct {
	Table   string              `cbor:"1,keyasint"`
	Request replication.Request `cbor:"2,keyasint"`
}

// StageRequest announces the parts of one insert.
type StageRequest struct {
	Table  string             `cbor:"1,keyasint"`
	Ticket manifest.Ticket    `cbor:"2,keyasint"`
	Parts  []manifest.NewPart `cbor:"3,keyasint"`
	// BlockIDs holds, for each part, the ID of one of its inserts.
	BlockIDs []schema.BlockID `cbor:"4,keyasint"`
	// IsDelivery says that the parts leave an insert queue or are an archive, and so can use the space of merges. A node that ignores it only refuses them sooner.
	IsDelivery bool `cbor:"80,keyasint,omitempty"`
}

// StatusRequest selects groups of one node.
type StatusRequest struct {
	Table              string // Empty means every group.
	WithRegistryDigest bool   // Read the registry of each group.
	MergePartition     string // If not empty, only the merges of this partition are described.
}

// GroupStatus describes one replica of one group.
type GroupStatus struct {
	Group      manifest.GroupID `json:"group"`
	Node       string           `json:"node"`
	State      string           `json:"state"`
	IsLeader   bool             `json:"is_leader"`
	IsReadOnly bool             `json:"is_readonly"`
	IsInSync   bool             `json:"is_in_sync"`
	Leader     string           `json:"leader"`
	Reason     string           `json:"reason"` // Why it is read-only.
	WaitingFor []string         `json:"waiting_for"`

	RegistryPath   string `json:"registry_path"`
	RegistryDigest string `json:"registry_digest"` // Empty if not requested, or if the registry is not complete.
	RegistryError  string `json:"registry_error"`
	MergeError     string `json:"merge_error"`     // Of a pending merge that has failed repeatedly.
	SalvageError   string `json:"salvage_error"`   // Of the last attempt.
	DiskError      string `json:"disk_error"`      // The journal is stalled or unreadable.
	StampProblem   string `json:"stamp_problem"`   // Set only by Host.CheckStamps.
	StorageError   string `json:"storage_error"`   // Why it cannot store an insert. Set only by Host.CheckStorage.
	PartReadError  string `json:"part_read_error"` // A read of a part of any table hangs, or has failed recently.
	// PartLimitError is the refusal of a leader for a partition or a table that has too many parts.
	PartLimitError string `json:"part_limit_error"`
	// WorkFailures has the other background work that fails. Nodes of format 4 omit and ignore it.
	WorkFailures []WorkFailure `json:"work_failures,omitempty"`
	// Only a leader sets these. MisplacedOffsets describes some of stream.Shard.ListMisplaced.
	HasStreams       bool                `json:"has_streams,omitempty"`
	StreamPause      manifest.PauseCause `json:"stream_pause,omitempty"`
	MisplacedOffsets string              `json:"misplaced_offsets,omitempty"`
	DoubledOffsets   string              `json:"doubled_offsets,omitempty"` // Some of stream.ListUnresolved.
	// Queues and Rejected describe the insert queue, which the other counts omit.
	Queues   []QueueStatus   `json:"queues,omitempty"`
	Rejected manifest.Amount `json:"rejected,omitzero"`

	Version             uint64 `json:"version"`
	LastIndex           uint64 `json:"last_index"`
	AppliedIndex        uint64 `json:"applied_index"`
	LeaderIndex         uint64 `json:"leader_index"`
	ActiveReplicaCount  int    `json:"active_replica_count"`
	PartCount           int    `json:"part_count"`
	MaxPartsInPartition int    `json:"max_parts_in_partition"`
	UnmergedPartCount   int    `json:"unmerged_part_count"` // See inventory.Totals.
	AreMergesBehind     bool   `json:"are_merges_behind"`   // UnmergedPartCount is so high that a leader slows every insert down.
	MissingPartCount    int    `json:"missing_part_count"`
	PendingMergeCount   int    `json:"pending_merge_count"`
	MergeFailureCount   int    `json:"merge_failure_count"` // The failed retries of the pending merges.
	SalvageCount        int    `json:"salvage_count"`
	RowCount            uint64 `json:"row_count"`
	HeldRowCount        uint64 `json:"held_row_count"` // Those of RowCount that are in its active parts.
	SizeBytes           uint64 `json:"size_bytes"`     // Of the expected parts as they were inserted.
	MissingBytes        uint64 `json:"missing_bytes"`
	FetchedBytes        uint64 `json:"fetched_bytes"` // Since the process started.
	InsertedRowCount    uint64 `json:"inserted_row_count"`
	// UnresolvedSalvageCount is the number of files that salvage holds, because the table may lack their saved rows.
	UnresolvedSalvageCount int `json:"unresolved_salvage_count"`
	// LacksHeldInserts says that such a file can have rows that a forced restore has given up. Users then see the replica as not in sync.
	LacksHeldInserts bool `json:"lacks_held_inserts,omitempty"`
	// Delay is how long the replica has not been in sync.
	Delay time.Duration `json:"delay_ns"`
}

// WorkFailure describes background work of a replica that keeps failing, or that has skipped rows.
type WorkFailure struct {
	Description string `json:"description"`
	Action      string `json:"action"`
	IsNotice    bool   `json:"is_notice,omitempty"` // It does not lower the health.
	// BlocksCatchUp says that the replica cannot get in sync while the work fails.
	BlocksCatchUp bool `json:"blocks_catch_up,omitempty"`
}

// IsRecovering reports whether the replica is in the state replication.Recovering.
func (s GroupStatus) IsRecovering() bool { return s.State == replication.Recovering.String() }

// RestoreOptions are the choices of an operator.
type RestoreOptions struct {
	DryRun        bool
	FromParts     bool
	VoidMissing   bool
	AbandonDDL    bool     // Only the catalog reads it.
	AssumeLost    []string // Node names. Those of other shards are ignored.
	AdoptRegistry bool     `cbor:",omitzero"` // See replication.RestoreCommand.
	KeptHistory   string   `cbor:",omitzero"` // A node name, or empty. See replication.RestoreCommand.
	// KeptCatalog, if not empty, accompanies AbandonDDL and names the node whose copy prevails after a divergence.
	KeptCatalog string `cbor:"-"`
	// Unproven decides about the rows of RestoreReport.Unproven.
	Unproven inventory.Choice `cbor:",omitzero"`
	// NotifiedShard is the shard whose nodes need the catalog for this restore, or 0 for all. Only the catalog reads it.
	NotifiedShard int `cbor:"-"`
}

// RestoreRequest runs a restore at the receiver's replica of Table.
type RestoreRequest struct {
	Table     string
	Options   RestoreOptions
	CommandID uint64           // Random, and equal in all requests of one command.
	Elapsed   time.Duration    // Since the command began.
	Voided    []inventory.Loss // From the last redirect.
}

// RestoreResponse has a report, or names the replica to ask instead. With Code, the restore is not complete.
type RestoreResponse struct {
	Redirect string
	Report   *RestoreReport
	Code     errcode.Code
	Message  string
	Voided   []inventory.Loss // With Redirect: what the command has given up so far.
}

// RestoreReport says what a restore of one group found and did.
type RestoreReport struct {
	Group            manifest.GroupID `json:"group"`
	Time             time.Time        `json:"time"`
	Duration         time.Duration    `json:"duration_ns"`
	Leader           string           `json:"leader"`
	Republished      bool             `json:"republished"` // In a dry run: whether it would be.
	Automatic        bool             `json:"automatic"`
	DryRun           bool             `json:"dry_run"`
	RegistryProblem  string           `json:"registry_problem"`
	AdoptedFrom      string           `json:"adopted_from"`
	AdoptedPosition  string           `json:"adopted_position"`
	PartCount        int              `json:"part_count"`
	RowCount         uint64           `json:"row_count"`
	TransactionCount int              `json:"transaction_count"`
	FetchedBytes     uint64           `json:"fetched_bytes"`
	WaitingFor       []string         `json:"waiting_for"`
	MissingParts     []string         `json:"missing_parts"`
	VoidedParts      []string         `json:"voided_parts"`
	// MissingRowCount counts the rows of MissingParts that no reachable replica has, and VoidedRowCount those given up.
	MissingRowCount uint64   `json:"missing_row_count"`
	VoidedRowCount  uint64   `json:"voided_row_count"`
	Warnings        []string `json:"warnings"`
	DetachedCount   int      `json:"detached_count"`
	SalvageCount    int      `json:"salvage_count"`
	RegistryDigest  string   `json:"registry_digest"`
	// IsUpperBound says that a dry run may have counted more in PartCount and RowCount than the restore would adopt and keep.
	IsUpperBound bool `json:"is_upper_bound,omitempty"`
	// AbandonedDDL says what the catalog gives up, or may give up.
	AbandonedDDL []string `json:"abandoned_ddl,omitempty"`
	// Unproven lists the rows for whose decision the shard waits. In a dry run it also lists those that the command would decide.
	Unproven []UnprovenRows `json:"unproven,omitempty" cbor:",omitempty"`
	// HeldFiles names the files that wait for `lodestone salvage`. In a dry run of FromParts it names those that can.
	HeldFiles    []string `json:"held_files,omitempty" cbor:",omitempty"`
	HeldRowCount uint64   `json:"held_row_count,omitempty" cbor:",omitempty"`
}

// UnprovenRows describes parts of one partition that a forced restore publishes only on an operator's decision.
type UnprovenRows struct {
	PartitionID string   `json:"partition_id"`
	Parts       []string `json:"parts"`
	RowCount    uint64   `json:"row_count"`
	Reason      string   `json:"reason"`
	Decision    string   `json:"decision"` // "keep", "omit" or "undecided".
}
