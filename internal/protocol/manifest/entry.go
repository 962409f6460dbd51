package manifest

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// SchemaRecord is the record of a table's group that holds the JSON of its schema.Table.
const SchemaRecord = "schema"

// Entry is one element of a log. It is immutable once sealed.
type Entry struct {
	Position     Position `cbor:"1,keyasint"`
	PreviousHash Hash     `cbor:"2,keyasint"`
	UnixTime     int64    `cbor:"3,keyasint"` // The leader's clock. Only merge selection uses it.
	// Progress is what the leader last knew of each replica. A later leader takes its merge barriers from it.
	Progress [topology.ReplicaCount]Progress `cbor:"4,keyasint"`

	// At most one of the following is set. An entry without any confirms the leader, or only raises Expire.
	EpochStart *EpochStart `cbor:"5,keyasint,omitempty"`
	Insert     *Insert     `cbor:"6,keyasint,omitempty"`
	Merge      *Range      `cbor:"7,keyasint,omitempty"`
	Drop       []Range     `cbor:"8,keyasint,omitempty"` // Parts whose TTL has passed.
	Void       []Range     `cbor:"9,keyasint,omitempty"` // Parts that an operator declared lost.
	Change     *Change     `cbor:"10,keyasint,omitempty"`

	// Expire states that no ticket of this epoch with a lower sequence will be logged after this entry.
	Expire uint64 `cbor:"11,keyasint,omitempty"`
	// HasDuplicate states that the entry acknowledges an insert whose rows the group had already.
	HasDuplicate bool `cbor:"12,keyasint,omitempty"`

	data []byte
	hash Hash
}

// Progress describes what one replica has.
type Progress struct {
	_         struct{} `cbor:",toarray"`
	Held      uint64   // It holds all rows up to this index.
	Journaled uint64
}

// EpochStart is the first entry of an epoch.
type EpochStart struct {
	_ struct{} `cbor:",toarray"`
	// Processes lists the process that reported for each replica, or 0.
	Processes   [topology.ReplicaCount]ProcessID
	AssumedLost ReplicaSet
}

// Admits reports whether the entry lets process, which runs replica, leave the recovering state.
func (s *EpochStart) Admits(replica int, process ProcessID) bool {
	for index, reporter := range s.Processes {
		if reporter == 0 && !s.AssumedLost.Has(index) {
			return false
		}
	}
	return s.Processes[replica] == process
}

// Insert adds one part to each partition that it writes. The index of the entry is the parts' block number.
type Insert struct {
	_      struct{} `cbor:",toarray"`
	Parts  []NewPart
	Blocks []InsertedBlock
	// TicketSequence identifies, within the epoch of the entry, the attempt that staged the parts.
	TicketSequence uint64
}

// NewPart describes a staged part.
type NewPart struct {
	_            struct{} `cbor:",toarray"`
	Partition    string
	RowCount     uint64
	AttemptIDSum uint64
	SizeBytes    uint64
}

// InsertedBlock is one client insert within an Insert.
type InsertedBlock struct {
	_           struct{} `cbor:",toarray"`
	ID          schema.BlockID
	ContentHash schema.ContentHash
	Parts       []int // Indexes into Insert.Parts.
	// PartitionCount exceeds the length of Parts if other partitions of the insert are saved already, or lost.
	PartitionCount uint32
}

// Range is an inclusive range of block numbers within one partition.
type Range struct {
	_         struct{} `cbor:",toarray"`
	Partition string
	Min, Max  uint64
}

// Overlaps reports whether r shares a block number with [minBlock, maxBlock] of partition.
func (r Range) Overlaps(partition string, minBlock, maxBlock uint64) bool {
	return r.Partition == partition && r.Min <= maxBlock && minBlock <= r.Max
}

// Operation is what a Change does to partitions.
type Operation uint8

// The operations. Their numbers are stored.
const (
	NoOperation Operation = iota
	DropPartition
	DetachPartition
	AttachPartition
	StopMerges
	StartMerges
)

func (o Operation) String() string {
	return [...]string{"no operation", "DROP", "DETACH", "ATTACH", "STOP MERGES", "START MERGES", "unknown operation"}[min(o, StartMerges+1)]
}

// Change is one DDL operation. It applies only to a manifest at PreviousVersion.
type Change struct {
	PreviousVersion uint64            `cbor:"1,keyasint"`
	Version         uint64            `cbor:"2,keyasint"`
	Puts            map[string][]byte `cbor:"3,keyasint,omitempty"`
	Deletes         []string          `cbor:"4,keyasint,omitempty"`
	Operation       Operation         `cbor:"5,keyasint,omitempty"`
	Partition       string            `cbor:"6,keyasint,omitempty"` // Empty means every partition.
	// Missed lists the operations between the two versions, which the group has logged before and lost.
	// They are repeated before Operation if Manifest.CanRepeatMissed.
	Missed []MissedOperation `cbor:"7,keyasint,omitempty"`
}

// MissedOperation is a drop, detach or attach of an abandoned branch.
type MissedOperation struct {
	_         struct{} `cbor:",toarray"`
	Operation Operation
	Partition string // Empty means every partition.
	Version   uint64 // At least the time of its statement in Unix milliseconds.
}

// AssignPosition places the entry after previous, in epoch, and encodes it.
func (e *Entry) AssignPosition(previous Head, epoch Epoch) {
	e.Position = Position{Epoch: epoch, Index: previous.Position.Index + 1}
	e.PreviousHash = previous.Hash
	e.data = EncodeValue(e)
	e.hash = HashBytes(e.data)
}

// Bytes returns the stored form of a sealed or decoded entry.
func (e *Entry) Bytes() []byte { return e.data }

// Head returns the head of a log that ends with the entry.
func (e *Entry) Head() Head { return Head{Position: e.Position, Hash: e.hash} }

// Follows reports whether the entry directly follows head.
func (e *Entry) Follows(head Head) bool {
	return e.Position.Index == head.Position.Index+1 && e.PreviousHash == head.Hash
}

// DecodeEntries decodes consecutive entries, checks their hash chain and retains values.
func DecodeEntries(values [][]byte) ([]*Entry, error) {
	entries := make([]*Entry, len(values))
	for index, data := range values {
		entry := &Entry{data: data, hash: HashBytes(data)}
		if err := DecodeValue(data, entry); err != nil {
			return nil, fmt.Errorf("decode log entry: %w", err)
		}
		if index > 0 && !entry.Follows(entries[index-1].Head()) {
			return nil, fmt.Errorf("%w: entry %s does not follow entry %s", ErrCorrupt, entry.Position, entries[index-1].Position)
		}
		if entry.Position.Index == 0 || entry.Insert != nil && !entry.Insert.IsValid() {
			return nil, fmt.Errorf("%w: entry %s has an invalid structure", ErrCorrupt, entry.Position)
		}
		entries[index] = entry
	}
	return entries, nil
}

// EncodeEntries returns the stored form of each entry.
func EncodeEntries(entries []*Entry) [][]byte {
	values := make([][]byte, len(entries))
	for index, entry := range entries {
		values[index] = entry.data
	}
	return values
}

// IsValid reports whether the parts are in distinct partitions and each block refers to existing parts.
func (i *Insert) IsValid() bool {
	partitions := make(map[string]bool, len(i.Parts))
	for _, part := range i.Parts {
		if partitions[part.Partition] || !IsValidPartitionID(part.Partition) {
			return false
		}
		partitions[part.Partition] = true
	}
	return !slices.ContainsFunc(i.Blocks, func(block InsertedBlock) bool {
		return len(block.Parts) == 0 || slices.Min(block.Parts) < 0 || slices.Max(block.Parts) >= len(i.Parts)
	})
}

// IsValidPartitionID reports whether id can be part of a file name.
func IsValidPartitionID(id string) bool {
	for _, character := range []byte(id) {
		if (character < '0' || character > '9') && (character < 'a' || character > 'z') && character != '-' {
			return false
		}
	}
	return id != "" && len(id) <= 128
}
