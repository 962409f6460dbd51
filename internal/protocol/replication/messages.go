package replication

import (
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
	_           struct{}          `cbor:",toarray"`
	Start       manifest.Position // Of the leader's epoch_start.
	Reported    manifest.EpochStart
	Previous    manifest.Position // Of the entry before Entries.
	Entries     [][]byte
	Last        uint64
	CommitIndex uint64
	// Confirmed is the follower's process, if the registry has confirmed the leader since it learned of that process.
	Confirmed manifest.ProcessID
	// ReadIndexRound numbers the rounds in which the leader confirms its position for reads.
	ReadIndexRound uint64
	// CheckRound numbers the requests to compare the inventory with the disk.
	CheckRound            uint64
	NeedsReport           bool
	NeedsSnapshot         bool // The log no longer connects to the follower's journal.
	IsRegistryUnreachable bool // The leader cannot reach the registry, so another replica may take over.
}

// Report is a replica's state.
type Report struct {
	_        struct{} `cbor:",toarray"`
	Process  manifest.ProcessID
	Sequence uint64 // Orders the reports of a process.
	DiskID   uint64
	State    State
	Promised manifest.Epoch
	Last     manifest.Position
	Applied  manifest.Position
	HasFiles bool
	// Gaps holds the block ranges up to Last whose rows the replica lacks. It can overstate them.
	Gaps         []manifest.Range
	UnixTime     int64
	SalvageCount int

	// The answer to the appends of Epoch.
	Epoch          manifest.Epoch
	Match          uint64 // The journal durably equals the leader's log up to this index.
	IsRejected     bool   // A append did not connect to the journal.
	ReadIndexRound uint64
	CheckRound     uint64
	// IsFetchingSnapshot says that a transfer of the manifest is running, and that none has failed in Epoch.
	IsFetchingSnapshot bool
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
}

// Prepare asks for the promise of a claimed epoch. A candidate repeats it until it leads.
type Prepare struct {
	Epoch      manifest.Epoch
	Processes  [replicaCount]manifest.ProcessID // Those that answered the pre-vote.
	NeedsFiles bool
}

// Promise answers a Prepare once the promise is durable.
type Promise struct {
	Epoch  manifest.Epoch
	Report Report
	Files  []inventory.File
}

// Resign says that the sender neither leads nor campaigns any more.
type Resign struct {
	// Successor is the replica that should campaign at once, or -1.
	Successor int
}

// RestoreCommand is an operator's request to restore the group.
type RestoreCommand struct {
	AssumeLost manifest.ReplicaSet
	FromParts  bool
}
