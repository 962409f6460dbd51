package consensus

import (
	"cmp"
	"errors"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// ErrConflict means that a round has met another round, or an entry that it did not know. It can be repeated at once.
var ErrConflict = errors.New("another node is changing the catalog")

// Ballot orders rounds.
type Ballot struct {
	Counter uint64 `cbor:"1,keyasint"`
	Nonce   uint64 `cbor:"2,keyasint"` // Random.
}

func (b Ballot) compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Counter, other.Counter), cmp.Compare(b.Nonce, other.Nonce))
}

// Vote is the proposal of one round for the index after Base.
type Vote struct {
	Ballot Ballot `cbor:"1,keyasint"`
	Base   Head   `cbor:"2,keyasint"` // Committed.
	// Entry is the Data of an entry. If it is empty, the round has found that no lower ballot can commit one.
	Entry []byte `cbor:"3,keyasint,omitempty"`
}

func (v Vote) supersedes(other Vote) bool {
	return cmp.Or(cmp.Compare(v.Base.Index, other.Base.Index), v.Ballot.compare(other.Ballot)) > 0
}

// Record is the durable state of an acceptor.
type Record struct {
	Promised Ballot `cbor:"1,keyasint"`
	Vote     Vote   `cbor:"2,keyasint"`
	// HasCaughtUp says that some process on this disk has been verified. Until then the disk counts as empty.
	HasCaughtUp bool `cbor:"3,keyasint,omitempty"`
}

// Acceptor is the voting state of one process.
type Acceptor struct {
	Record    Record `cbor:"1,keyasint"`
	ProcessID uint64 `cbor:"2,keyasint"` // Random.
	// IsVerified says that a round has given this process whatever an empty or old disk can have lost.
	IsVerified bool `cbor:"3,keyasint,omitempty"`
}

// PrepareRequest asks for the promise to accept no other ballot below Ballot.
type PrepareRequest struct {
	Ballot Ballot `cbor:"1,keyasint"`
	// ProcessID and Promised are from the acceptor's report. A round collects all reports before it sends any request. So if
	// a disk loses its promise, the round that verifies the disk either sees that ballot or makes its other requests fail.
	ProcessID uint64 `cbor:"2,keyasint"`
	Promised  Ballot `cbor:"3,keyasint"`
	Source    string `cbor:"4,keyasint,omitempty"` // The node that runs the round.
}

// Prepare returns the state after request. Its Record must be durable before the reply.
func (a Acceptor) Prepare(request PrepareRequest) (Acceptor, error) {
	if request.ProcessID != a.ProcessID || request.Promised != a.Record.Promised {
		return a, ErrConflict
	}
	a.Record.Promised = request.Ballot
	return a, nil
}

// AcceptRequest asks the process that has promised Ballot to store Vote.
type AcceptRequest struct {
	Ballot      Ballot `cbor:"1,keyasint"`
	ProcessID   uint64 `cbor:"2,keyasint"`
	Vote        Vote   `cbor:"3,keyasint"`
	IsVerifying bool   `cbor:"4,keyasint,omitempty"`
	Source      string `cbor:"5,keyasint"` // A node that has Vote.Base.
}

// Accept returns the state after request. The history through Vote.Base, and then Record, must be durable before the reply.
func (a Acceptor) Accept(request AcceptRequest) (Acceptor, error) {
	if request.ProcessID != a.ProcessID || request.Ballot != a.Record.Promised {
		return a, ErrConflict
	}
	if request.Vote.supersedes(a.Record.Vote) {
		a.Record.Vote = request.Vote
	}
	if request.IsVerifying {
		a.IsVerified, a.Record.HasCaughtUp = true, true
	}
	return a, nil
}

// Report is what a node says about itself.
type Report struct {
	Node       string   `cbor:"1,keyasint"`
	Shard      int      `cbor:"2,keyasint"`
	Position   Position `cbor:"3,keyasint"`
	Acceptor   Acceptor `cbor:"4,keyasint"`
	ShardCount int      `cbor:"5,keyasint"`           // In its cluster file.
	HasTables  bool     `cbor:"6,keyasint,omitempty"` // Its disk held files of tables when the process started.
	// DivergedNodes lists the nodes whose copies it has found to have diverged from its own.
	DivergedNodes []string `cbor:"7,keyasint,omitempty"`
	InstallError  string   `cbor:"8,keyasint,omitempty"` // Why its disk or its groups lag behind the history.
	// Proposer is the node that has its promise, if that round can be unfinished. RunningBallot is that of the round which
	// the node itself runs. They only keep rounds from preempting each other: safety does not depend on them.
	Proposer      string `cbor:"9,keyasint,omitempty"`
	RunningBallot Ballot `cbor:"10,keyasint,omitzero"`
	// TicketNumber is its position in the queue of proposers, or 0. Safety does not depend on it either.
	TicketNumber int64 `cbor:"11,keyasint,omitempty"`
	// OmitsKnownEntry is set only in transit. It says that the vote has the entry which the request has named.
	OmitsKnownEntry bool `cbor:"12,keyasint,omitempty"`
	// StartedGroups have logged a new table, which the node waits for an entry to record.
	StartedGroups []manifest.GroupID `cbor:"13,keyasint,omitempty"`
	// IsIsolated says that the process has heard nobody for some time, and that none of its groups has had a leader since.
	// It can have missed a second process of a node, or a revert of etcd.
	IsIsolated bool `cbor:"130,keyasint,omitempty"`
}
