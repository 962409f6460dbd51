package replication

import (
	"time"

	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// State says how far a replica's journal can be trusted.
type State uint8

// The states.
const (
	// Recovering: the journal was absent or corrupt. The replica neither votes, acknowledges nor answers reads.
	Recovering State = iota
	// Unverified: the journal looks whole, but the process has just started, so the disk could be an old copy.
	Unverified
	// Verified: the replica has journaled up to the head of a leader that the registry confirmed after
	// this process started.
	Verified
)

func (s State) String() string {
	return [...]string{"recovering", "unverified", "verified"}[min(s, Verified)]
}

// Message is one message between the replicas of a group. Exactly one pointer is set. It is immutable.
type Message struct {
	From    int                `cbor:"1,keyasint"`
	Process manifest.ProcessID `cbor:"2,keyasint"`
	Append  *Append            `cbor:"3,keyasint,omitempty"`
	Report  *Report            `cbor:"4,keyasint,omitempty"`
	PreVote *PreVote           `cbor:"5,keyasint,omitempty"`
	Vote    *Vote              `cbor:"6,keyasint,omitempty"`
	Prepare *Prepare           `cbor:"7,keyasint,omitempty"`
	Promise *Promise           `cbor:"8,keyasint,omitempty"`
	Resign  *Resign            `cbor:"9,keyasint,omitempty"`
}

// Append carries entries that are in the registry, and the leader's state, to a follower.
type Append struct {
	Start       manifest.Position   `cbor:"1,keyasint,omitzero"` // Of the leader's epoch start.
	Reported    manifest.EpochStart `cbor:"2,keyasint,omitzero"`
	Previous    manifest.Position   `cbor:"3,keyasint,omitzero"` // Of the entry before Entries.
	Entries     [][]byte            `cbor:"4,keyasint,omitzero"`
	Last        uint64              `cbor:"5,keyasint,omitzero"`
	CommitIndex uint64              `cbor:"6,keyasint,omitzero"`
	// Confirmed is the follower's process, if the registry has confirmed the leader since it learned of that process.
	Confirmed manifest.ProcessID `cbor:"7,keyasint,omitzero"`
	// ReadIndexRound numbers the rounds in which the leader confirms its position for reads.
	ReadIndexRound uint64 `cbor:"8,keyasint,omitzero"`
	// CheckRound numbers the requests to compare the inventory with the disk.
	CheckRound            uint64 `cbor:"9,keyasint,omitzero"`
	NeedsReport           bool   `cbor:"10,keyasint,omitzero"`
	NeedsSnapshot         bool   `cbor:"11,keyasint,omitzero"` // The log no longer connects to the follower's journal.
	IsRegistryUnreachable bool   `cbor:"12,keyasint,omitzero"` // The leader cannot reach the registry, so another replica may take over.
	// Abandoned, if not zero, is a position that the follower has applied and the log lacks.
	Abandoned manifest.Position `cbor:"13,keyasint,omitzero"`
	// IsUnindexed says that the leader refuses inserts until it has read block IDs. Only the status uses it.
	IsUnindexed bool `cbor:"14,keyasint,omitzero"`
	// NeedsRegistryProbe asks for Report.HasRegistryAccess, because the leader is stalled or slow, or the follower is due to take over.
	NeedsRegistryProbe bool `cbor:"15,keyasint,omitzero"`
	// ConfirmedIsolation repeats the IsolatedAt of the follower's last Report.
	ConfirmedIsolation time.Duration `cbor:"130,keyasint,omitzero"`
}

// Report is a replica's state.
type Report struct {
	Process  manifest.ProcessID `cbor:"1,keyasint,omitzero"`
	Sequence uint64             `cbor:"2,keyasint,omitzero"` // Orders the reports of a process.
	DiskID   uint64             `cbor:"3,keyasint,omitzero"`
	State    State              `cbor:"4,keyasint,omitzero"`
	Promised manifest.Epoch     `cbor:"5,keyasint,omitzero"`
	Last     manifest.Position  `cbor:"6,keyasint,omitzero"`
	Applied  manifest.Position  `cbor:"7,keyasint,omitzero"`
	// HasFiles and Disks, which is that of the journal, are set only for an epoch change.
	HasFiles bool           `cbor:"8,keyasint,omitzero"`
	Disks    manifest.Disks `cbor:"9,keyasint,omitzero"`
	// Gaps holds the block ranges up to Last whose rows the replica lacks. It can overstate them. A Vote has none.
	Gaps         []manifest.Range `cbor:"10,keyasint,omitzero"`
	UnixTime     int64            `cbor:"11,keyasint,omitzero"`
	SalvageCount int              `cbor:"12,keyasint,omitzero"`
	// HasHeldFiles and MinHeldEpoch omit the files from after the last loss. IsSalvageAfterLoss says that SalvageCount has only such.
	HasHeldFiles       bool           `cbor:"120,keyasint,omitzero"`
	MinHeldEpoch       manifest.Epoch `cbor:"125,keyasint,omitzero"`
	IsSalvageAfterLoss bool           `cbor:"126,keyasint,omitzero"`
	// IsolatedAt is 0 unless the process has been isolated since a leader last reached it. See isolationState.detectedAt.
	IsolatedAt     time.Duration `cbor:"130,keyasint,omitzero"`
	MayLackProcess bool          `cbor:"131,keyasint,omitzero"` // See isolationState.

	// The answer to the appends of Epoch.
	Epoch          manifest.Epoch `cbor:"13,keyasint,omitzero"`
	Match          uint64         `cbor:"14,keyasint,omitzero"` // The journal durably equals the leader's log up to this index.
	IsRejected     bool           `cbor:"15,keyasint,omitzero"` // An Append did not connect to the journal.
	ReadIndexRound uint64         `cbor:"16,keyasint,omitzero"`
	CheckRound     uint64         `cbor:"17,keyasint,omitzero"`
	// IsFetchingSnapshot says that a transfer of the manifest is running, and that none has failed in Epoch.
	IsFetchingSnapshot bool `cbor:"18,keyasint,omitzero"`

	// NewestFile is the highest position of a part file. It is set only for an epoch change.
	NewestFile manifest.Position `cbor:"19,keyasint,omitzero"`
	FileCount  int               `cbor:"30,keyasint,omitzero"` // Set with NewestFile.
	// ForcedIn, set with NewestFile, is the last epoch in the journal that assumed a replica lost or adopted part files, or 0.
	ForcedIn manifest.Epoch `cbor:"41,keyasint,omitzero"`
	// HasInserts, set with ForcedIn, says that the history of the journal has had an insert.
	HasInserts bool `cbor:"42,keyasint,omitzero"`
	// ForcedAncestors, set with ForcedIn, holds the last epochs of the journal's history up to that one.
	ForcedAncestors []manifest.Epoch `cbor:"43,keyasint,omitzero"`
	// MinSalvageEpoch is a lower bound of the epochs of the files that SalvageCount counts.
	MinSalvageEpoch manifest.Epoch `cbor:"20,keyasint,omitzero"`
	// Impairment is the worst of the last impairmentLifetime.
	Impairment Impairment    `cbor:"21,keyasint,omitzero"`
	Table      TableProgress `cbor:"22,keyasint,omitzero"`
	// Unreachable holds the replicas whose heartbeats the node does not receive.
	Unreachable manifest.ReplicaSet `cbor:"23,keyasint,omitzero"`
	// HasRegistryAccess says that a probe has succeeded within registryProbeLifetime.
	HasRegistryAccess bool `cbor:"24,keyasint,omitzero"`
	// SchedulingDelay is that of Clock. SyncDuration is the usual one of the journal. In the answer to an Append, it is at least that of the running sync.
	SchedulingDelay time.Duration `cbor:"25,keyasint,omitzero"`
	SyncDuration    time.Duration `cbor:"26,keyasint,omitzero"`
}

// PreVote asks whether the receiver would take part in an epoch change. It changes no durable state.
type PreVote struct {
	Round uint64
}

// Vote answers a PreVote.
type Vote struct {
	Round     uint64
	HasLeader bool // The replica has a working leader or candidate other than the sender.
	Report    Report
	Command   *RestoreCommand // An operator's command that is pending at the replica.
	// IsLeaderElected is whether HasLeader refers to a leader, and not to a candidate.
	IsLeaderElected bool
	// RequestAge, if not 0, says that Command has ended that long ago, and that only its request remains.
	RequestAge time.Duration `cbor:",omitzero"`
	// VerificationAge, if not 0, is the time since the sender began the last read in which it, as the leader, found every key intact.
	VerificationAge time.Duration `cbor:",omitzero"`
}

// Prepare asks for the promise of a claimed epoch. A candidate repeats it until it leads.
type Prepare struct {
	Epoch      manifest.Epoch
	Processes  [replicaCount]manifest.ProcessID // Those that answered the pre-vote.
	NeedsFiles bool
}

// Promise answers a Prepare once the promise is durable. A recovering replica answers at once.
type Promise struct {
	Epoch  manifest.Epoch
	Report Report
	Files  []inventory.File
}

// Resign says that the sender neither leads nor campaigns any more.
type Resign struct {
	// Successor is the replica that should campaign at once, or -1.
	Successor int
	Epoch     manifest.Epoch // The one that the sender has led, or 0.
}

// RestoreCommand is an operator's request to restore the group.
type RestoreCommand struct {
	AssumeLost manifest.ReplicaSet
	FromParts  bool
	// VoidMissing lets FromParts adopt disks that have no part file.
	VoidMissing bool
	// AdoptRegistry accepts a registry with committed entries of an epoch that no journal has reached.
	AdoptRegistry bool `cbor:",omitzero"`
	// KeptHistory names a replica whose history prevails over that of another forced restore. AssumeLost cannot say that,
	// because a replica that an operator takes for lost can return with the later one while the command runs.
	KeptHistory manifest.ReplicaSet `cbor:",omitzero"`
	// Choice applies only while the replica at which the command is pending leads.
	Choice inventory.Choice `cbor:"-"`
	// IDs identifies the commands that were merged into this one. Only their reports depend on it.
	IDs []uint64
}
