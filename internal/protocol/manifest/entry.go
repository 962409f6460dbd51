package manifest

import (
	"fmt"
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Entry is one element of a log. It is immutable once it has a position.
type Entry struct {
	Position     Position `cbor:"1,keyasint"`
	PreviousHash Hash     `cbor:"2,keyasint"`
	UnixTime     int64    `cbor:"3,keyasint"` // The leader's clock. Merge selection uses it.
	// Progress is what the leader last knew of each replica. A later leader takes its merge barriers from it.
	Progress [topology.ReplicaCount]Progress `cbor:"4,keyasint"`

	// At most one of the following is set. An entry without any confirms the leader, or only closes tickets.
	EpochStart *EpochStart `cbor:"5,keyasint,omitempty"`
	Insert     *Insert     `cbor:"6,keyasint,omitempty"`
	Merge      *Range      `cbor:"7,keyasint,omitempty"`
	Drop       []Range     `cbor:"8,keyasint,omitempty"` // Parts whose TTL has passed.
	Void       []Void      `cbor:"9,keyasint,omitempty"` // Parts that an operator declared lost.
	Change     *Change     `cbor:"10,keyasint,omitempty"`
	Dequeue    *Dequeue    `cbor:"80,keyasint,omitempty"`
	// Counted adds only records to the block ID index.
	Counted []CountedInsert `cbor:"110,keyasint,omitempty"`

	// Salvage replaces Summary.Salvage. It needs cluster format version 5.
	Salvage *SalvageProgress `cbor:"140,keyasint,omitempty"`

	// Expire states that no ticket of this epoch with a lower sequence will be logged after this entry.
	Expire uint64 `cbor:"11,keyasint,omitempty"`
	// ClosedTickets extends Expire.
	ClosedTickets *ClosedTickets `cbor:"130,keyasint,omitempty"`
	// ClockSeconds is InsertClock.Seconds at the proposal. It is 0 in an epoch start, and in an entry from before this field.
	ClockSeconds uint64 `cbor:"13,keyasint,omitempty"`
	// Refusal is added to Summary.Refusals.
	Refusal *RefusalPeriod `cbor:"14,keyasint,omitempty"`

	data     []byte
	hash     Hash
	version1 *version1Entry // The stored form, if it has format version 1.
}

// Progress describes what one replica has.
type Progress struct {
	_         struct{} `cbor:",toarray"`
	Held      uint64   // It holds all rows up to this index.
	Journaled uint64
}

// EpochStart is the first entry of an epoch.
type EpochStart struct {
	// Processes lists the process that reported for each replica, or 0.
	Processes   [topology.ReplicaCount]ProcessID `cbor:"1,keyasint"`
	AssumedLost ReplicaSet                       `cbor:"2,keyasint,omitempty"`
	Disks       Disks                            `cbor:"3,keyasint"`
	// IsUncertain says that fewer than two verified replicas reported, so that the history can lack committed entries.
	IsUncertain bool `cbor:"4,keyasint,omitempty"`
	// IsForced accompanies AssumedLost, and sets Summary.ForcedIn. Entries of earlier releases lack it, and keep their effect.
	IsForced bool `cbor:"10,keyasint,omitempty"`
	// LacksRecords says that the leader has to read block IDs from part files, which have none of dropped rows, or that
	// a forced restore can have lost committed entries.
	LacksRecords bool `cbor:"60,keyasint,omitempty"`
	// HasIndex excludes the first cause of LacksRecords. Only the source of a view sets it.
	HasIndex bool `cbor:"100,keyasint,omitempty"`
	// ForgottenVersion, if not 0, says that the leader has adopted the registry's checkpoint in place of every journal. It is the newest
	// table version that the leader knew. Only the source of a view sets it, from cluster format version 5.
	ForgottenVersion uint64 `cbor:"101,keyasint,omitempty"`
}

// Disks holds the ID of the disk with which each replica was last admitted, or 0.
type Disks [topology.ReplicaCount]uint64

// IsReplaced reports whether replica was last admitted with another disk than diskID.
func (d Disks) IsReplaced(replica int, diskID uint64) bool {
	return d[replica] != 0 && d[replica] != diskID
}

// Advance returns the disks after entries.
func (d Disks) Advance(entries []*Entry) Disks {
	for _, entry := range entries {
		if entry.EpochStart != nil {
			d = entry.EpochStart.Disks
		}
	}
	return d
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
	Parts  []NewPart       `cbor:"1,keyasint"`
	Blocks []InsertedBlock `cbor:"2,keyasint"`
	// TicketSequence identifies, within the epoch of the entry, the attempt that staged the parts.
	TicketSequence uint64 `cbor:"3,keyasint"`
	// AvailableSeconds, in an entry without ClockSeconds, is how long the leader had been taking writes without interruption.
	AvailableSeconds int64 `cbor:"4,keyasint,omitempty"`
}

// NewPart describes a staged part.
type NewPart struct {
	Partition    string `cbor:"1,keyasint"`
	RowCount     uint64 `cbor:"2,keyasint"`
	AttemptIDSum uint64 `cbor:"3,keyasint"`
	SizeBytes    uint64 `cbor:"4,keyasint"`
}

// InsertedBlock is one client insert within an Insert.
type InsertedBlock struct {
	BlockIdentity
	ID schema.BlockID `cbor:"10,keyasint"`
	// Parts holds indexes into Insert.Parts. They are fewer than PartitionCount if other partitions are saved already, or lost.
	Parts []int `cbor:"11,keyasint"`
	// IsPartial is that of the Block.
	IsPartial bool `cbor:"12,keyasint,omitempty"`
	// IsReassigned says that another batch can have consumed its offsets. See Block.CheckedPosition.
	IsReassigned bool `cbor:"13,keyasint,omitempty"`
	BlockOrigin
}

// Range is an inclusive range of block numbers within one partition. In a summary of gaps, an empty Partition
// stands for every partition.
type Range struct {
	_         struct{} `cbor:",toarray"`
	Partition string
	Min, Max  uint64
}

// Overlaps reports whether r shares a block number with [minBlock, maxBlock] of partition.
func (r Range) Overlaps(partition string, minBlock, maxBlock uint64) bool {
	return (r.Partition == partition || r.Partition == "") && r.Min <= maxBlock && minBlock <= r.Max
}

// Void gives up the rows of Range that Survivors lack.
type Void struct {
	Range     Range  `cbor:"1,keyasint"`           // Begins and ends with an expected part.
	Survivors []Part `cbor:"2,keyasint,omitempty"` // Sources of a pending merge, sorted and disjoint. They become expected parts.
}

func (v Void) isInvalid() bool {
	previousMax := v.Range.Min - 1
	for _, survivor := range v.Survivors {
		if survivor.Min <= previousMax || survivor.Max < survivor.Min || survivor.Max > v.Range.Max {
			return true
		}
		previousMax = survivor.Max
	}
	return false
}

// AssignPosition places the entry after previous, in epoch, and encodes it.
func (e *Entry) AssignPosition(previous Head, epoch Epoch) {
	e.Position = Position{Epoch: epoch, Index: previous.Position.Index + 1}
	e.PreviousHash = previous.Hash
	e.data = EncodeValue(e)
	e.hash = HashBytes(e.data)
}

// Bytes returns the stored form of an entry that has a position.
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
		if entry.Position.Index == 0 || entry.Insert != nil && !entry.Insert.IsValid() || slices.ContainsFunc(entry.Void, Void.isInvalid) {
			return nil, fmt.Errorf("%w: entry %s has an invalid structure", ErrCorrupt, entry.Position)
		}
		if entry.Change != nil && slices.ContainsFunc(entry.Change.Operations, func(o PartitionOperation) bool { return !o.Kind.IsKnown() }) {
			return nil, fmt.Errorf("%w: entry %s has an unknown partition operation", ErrUnknownVersion, entry.Position)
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

// IsValid reports whether the parts are in distinct partitions and each block refers to existing parts, or is a batch without rows.
func (i *Insert) IsValid() bool {
	partitions := make(map[string]bool, len(i.Parts))
	for _, part := range i.Parts {
		if partitions[part.Partition] || !IsValidPartitionID(part.Partition) {
			return false
		}
		partitions[part.Partition] = true
	}
	return !slices.ContainsFunc(i.Blocks, func(block InsertedBlock) bool {
		if len(block.Parts) == 0 {
			return block.Stream.IsZero() || block.PartitionCount != 0
		}
		return slices.Min(block.Parts) < 0 || slices.Max(block.Parts) >= len(i.Parts)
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

// TakeBatch returns the longest prefix of entries within maxBytes, and at least one entry.
func TakeBatch(entries []*Entry, maxBytes int) []*Entry {
	for count, entry := range entries {
		maxBytes -= len(entry.Bytes())
		if maxBytes < 0 && count > 0 {
			return entries[:count]
		}
	}
	return entries
}
