// Package manifest defines the entries of a group's log and the state that they produce: the schema,
// the expected parts, the drop tombstones and the epoch history. It performs no I/O.
//
// Applying an entry never fails. An entry whose precondition no longer holds changes only the
// position, on every replica alike, so a leader can propose against state that is a few entries old.
package manifest

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// GroupID identifies one shard of one table.
type GroupID struct {
	Table string `json:"table_uuid"`
	Shard int    `json:"shard"`
}

func (g GroupID) String() string {
	return fmt.Sprintf("shard %d of table %s", g.Shard, g.Table)
}

// GetPreferredLeader returns the index of the replica that leads the group when all three are in sync.
func (g GroupID) GetPreferredLeader() int {
	return int((xxh3.HashString(g.Table)%topology.ReplicaCount + uint64(g.Shard)) % topology.ReplicaCount)
}

// Epoch is the term of one leader process: a counter (44 bits), a replica index (2 bits) and a random
// nonce (18 bits), ordered in that sequence. The zero value precedes every epoch.
type Epoch uint64

const (
	nonceBits    = 18
	counterShift = nonceBits + 2
	// maxClockCounter leaves half of the counter's range for increments after a wrong clock.
	maxClockCounter = 1 << (63 - counterShift)
)

// NextEpoch returns an epoch above highestSeen whose counter is at least wallClock in milliseconds.
func NextEpoch(highestSeen Epoch, wallClock time.Time, replica int, nonce uint64) Epoch {
	counter := max(uint64(highestSeen>>counterShift)+1, uint64(min(max(wallClock.UnixMilli(), 0), maxClockCounter)))
	return Epoch(counter<<counterShift | uint64(replica)<<nonceBits | nonce&(1<<nonceBits-1))
}

// GetCounter returns the counter of the epoch.
func (e Epoch) GetCounter() int64 { return int64(e >> counterShift) }

// GetReplica returns the index of the replica that leads the epoch.
func (e Epoch) GetReplica() int { return int(e%(1<<counterShift)>>nonceBits) % topology.ReplicaCount }

func (e Epoch) String() string { return fmt.Sprintf("%x", uint64(e)) }

// Position identifies an entry. A leader proposes at most one entry for a position, so two logs that
// share a position share everything before it. Indexes start at 1.
type Position struct {
	_     struct{} `cbor:",toarray"`
	Epoch Epoch
	Index uint64
}

// Compare orders positions by epoch, then index.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Epoch, other.Epoch), cmp.Compare(p.Index, other.Index))
}

func (p Position) String() string { return fmt.Sprintf("%s/%d", p.Epoch, p.Index) }

// Hash is a 128-bit XXH3 hash.
type Hash [16]byte

// HashBytes returns the hash of data.
func HashBytes(data []byte) Hash { return xxh3.Hash128(data).Bytes() }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Head is the end of a log: the position and the chain hash of its last entry. It is zero for an empty log.
type Head struct {
	_        struct{} `cbor:",toarray"`
	Position Position
	Hash     Hash
}

// ProcessID is a random, nonzero identifier of one run of a node.
type ProcessID uint64

// ReplicaSet is a set of replica indexes.
type ReplicaSet uint8

// AllReplicas contains every replica of a group.
const AllReplicas ReplicaSet = 1<<topology.ReplicaCount - 1

// With returns s with replica added.
func (s ReplicaSet) With(replica int) ReplicaSet { return s | 1<<replica }

// Has reports whether s contains replica.
func (s ReplicaSet) Has(replica int) bool { return s&(1<<replica) != 0 }

// Len returns the number of replicas in s.
func (s ReplicaSet) Len() int { return bits.OnesCount8(uint8(s)) }

// Ticket names one attempt to stage parts. The leader of Epoch issues it, and logs it at most once.
type Ticket struct {
	_        struct{} `cbor:",toarray"`
	Epoch    Epoch
	Sequence uint64
}
