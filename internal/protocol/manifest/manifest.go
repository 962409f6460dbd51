package manifest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/foundation/topology"
)

// Part is an expected part. Its identity is logical: any files that cover [Min, Max] of the partition
// with the same sums of rows and attempt IDs hold the same rows.
type Part struct {
	Min          uint64 `cbor:"1,keyasint"`
	Max          uint64 `cbor:"2,keyasint"`
	Level        uint32 `cbor:"3,keyasint"`
	RowCount     uint64 `cbor:"4,keyasint"`
	AttemptIDSum uint64 `cbor:"5,keyasint"` // The wrapping sum of the attempt IDs of the inserts covered.
	SizeBytes    uint64 `cbor:"6,keyasint"` // For a merged part, the sum over its sources.
	UnixTime     int64  `cbor:"7,keyasint"` // When it was logged.
}

// GetName returns the part's name in ClickHouse's notation.
func (p Part) GetName(partition string) string {
	return fmt.Sprintf("%s_%d_%d_%d", partition, p.Min, p.Max, p.Level)
}

// Tombstone states that the inserts with block numbers in [Min, Max] were removed from a partition.
type Tombstone struct {
	_        struct{} `cbor:",toarray"`
	Min, Max uint64
	// Voided marks rows that were declared lost, not dropped: a replica that has some salvages them.
	Voided bool
	// IsExpired marks rows that the TTL has dropped. See partitionSection.ExpiredTombstones.
	IsExpired bool `cbor:"-"`
}

// Partition is the state of one partition.
type Partition struct {
	ID         string
	Parts      []Part      // Sorted and disjoint.
	Tombstones []Tombstone // Sorted by Min.
	// DetachedThrough hides the parts up to this block number from reads, merges and drops. Replicas keep them.
	DetachedThrough uint64
	MergesStopped   bool
}

// FindParts returns the index range of the parts that overlap [minBlock, maxBlock].
func (p *Partition) FindParts(minBlock, maxBlock uint64) (start, end int) {
	start = sort.Search(len(p.Parts), func(index int) bool { return p.Parts[index].Max >= minBlock })
	end = sort.Search(len(p.Parts), func(index int) bool { return p.Parts[index].Min > maxBlock })
	return start, max(start, end)
}

// GetAttachedParts returns the parts that reads see.
func (p *Partition) GetAttachedParts() []Part {
	if p.DetachedThrough == 0 {
		return p.Parts
	}
	start, _ := p.FindParts(p.DetachedThrough+1, p.DetachedThrough+1)
	return p.Parts[start:]
}

// FindTombstone returns a tombstone that contains [minBlock, maxBlock]. A drop takes precedence over a void,
// and one by DDL over one by the TTL.
func (p *Partition) FindTombstone(minBlock, maxBlock uint64) (result Tombstone, found bool) {
	for _, tombstone := range p.Tombstones {
		if tombstone.Min <= minBlock && maxBlock <= tombstone.Max && (!result.IsExpired || !tombstone.Voided) {
			if result, found = tombstone, true; !tombstone.Voided && !tombstone.IsExpired {
				break
			}
		}
	}
	return result, found
}

// Manifest is the state of a group after the entries up to Head.
type Manifest struct {
	Summary
	Epochs     []Position // The first position of each epoch in the history, ascending.
	Definition []byte     // The JSON of the schema.Table. It is replaced, not modified.
	Partitions map[string]*Partition
	// Consumed holds the offsets that the entries have consumed, by stream. Drops and voids never shrink it after the inspection of a history from part files.
	Consumed map[string]schema.OffsetSet
	// PartialBatches holds, by stream and sorted, the batches within Consumed that producers have to send again.
	PartialBatches map[string][]PartialBatch
	// EndTags holds the schema.StreamRange.Tag of the highest consumed offset of each stream, unless it is 0.
	EndTags map[string]uint32
	// UnadoptedRanges holds what a history from part files had voided when it took Consumed from the other files.
	UnadoptedRanges []Range
}

// Summary holds the fields of a Manifest that have a bounded size.
type Summary struct {
	Head     Head                            `cbor:"1,keyasint"`
	Version  uint64                          `cbor:"2,keyasint"` // Of the last Change.
	Progress [topology.ReplicaCount]Progress `cbor:"3,keyasint"`
	// TicketFloor is the highest Expire value in the epoch of Head.
	TicketFloor   uint64 `cbor:"4,keyasint,omitempty"`
	MergesStopped bool   `cbor:"5,keyasint,omitempty"`
	// RebuiltIn is the epoch that derived the history from part files, or 0.
	RebuiltIn Epoch `cbor:"7,keyasint,omitempty"`
	// ForcedIn is the last epoch that assumed a replica lost, or 0.
	ForcedIn Epoch `cbor:"30,keyasint,omitempty"`
	Version1State
	FenceVersion uint64 `cbor:"10,keyasint,omitempty"` // See Table.
	Disks        Disks  `cbor:"11,keyasint"`
	// IsUncertain holds from an uncertain epoch start until a confirmed Change. Meanwhile the history can lack DDL
	// that has succeeded, so the group takes no insert or TTL drop, and confirms no read.
	IsUncertain  bool        `cbor:"12,keyasint,omitempty"`
	InsertClock  InsertClock `cbor:"13,keyasint"`
	InsertedAt   int64       `cbor:"14,keyasint,omitempty"` // The UnixTime of the last insert.
	VoidedAt     uint64      `cbor:"15,keyasint,omitempty"` // The index of the last void.
	GenerationID uint64      `cbor:"16,keyasint,omitempty"` // See Table.
	// WindowSeconds and WindowStartSeconds are the length and the InsertClock of the time window that began last.
	WindowSeconds      uint64 `cbor:"20,keyasint,omitempty"`
	WindowStartSeconds uint64 `cbor:"21,keyasint,omitempty"`
	// FenceSeconds and FenceCount are the InsertClock of the last fence that followed an insert. See window.IsFenceInWindow.
	FenceSeconds  uint64 `cbor:"22,keyasint,omitempty"`
	FenceCount    uint64 `cbor:"23,keyasint,omitempty"`
	HasEntryClock bool   `cbor:"24,keyasint,omitempty"` // An entry has had ClockSeconds.
	// Fences has the last of those that a Change with RecordsFence has logged. It is replaced, not modified.
	Fences []Fence `cbor:"150,keyasint,omitempty"`
	// RecordLossSeconds and RecordLossCount are the InsertClock of the last EpochStart with LacksRecords. An earlier insert
	// can be older than its record says.
	RecordLossSeconds uint64 `cbor:"60,keyasint,omitempty"`
	RecordLossCount   uint64 `cbor:"61,keyasint,omitempty"`
	// Refusals is replaced, not modified.
	Refusals    []RefusalPeriod `cbor:"25,keyasint,omitempty"`
	StreamPause StreamPause     `cbor:"70,keyasint,omitzero"` // The last one, which RESUME STREAMS can have ended.
	// HasAdoptedBatches says that a history from part files has found offsets in them. See UnadoptedRanges.
	HasAdoptedBatches bool `cbor:"71,keyasint,omitempty"`
	// ReconsumedAt is the index of the last batch whose offsets were consumed before, and ReassignedAt that of the last with IsReassigned.
	ReconsumedAt uint64 `cbor:"72,keyasint,omitempty"`
	ReassignedAt uint64 `cbor:"73,keyasint,omitempty"`

	Views ViewHistory `cbor:"100,keyasint,omitzero"`
	// DeletedAt is the index of the last change with DeleteRows or IndexParts.
	DeletedAt uint64 `cbor:"90,keyasint,omitempty"`
	// IndexedAt is the index of the change with IndexParts, or 0.
	IndexedAt uint64 `cbor:"110,keyasint,omitempty"`
	// ClosedTickets is the last one in the epoch of Head, until TicketFloor has passed it.
	ClosedTickets *ClosedTickets `cbor:"130,keyasint,omitempty"`
	// Salvage is the last one that was logged. See GetSalvageProgress.
	Salvage SalvageProgress `cbor:"140,keyasint,omitzero"`
	// Deliveries has the last of each shard. It is replaced, not modified.
	Deliveries []Delivery `cbor:"80,keyasint,omitempty"`
}

// New returns the manifest of an empty log.
func New() *Manifest {
	return &Manifest{Partitions: map[string]*Partition{}}
}

// Index returns the index of the last entry applied.
func (m *Manifest) Index() uint64 { return m.Head.Position.Index }

// GetEpoch returns the epoch of the entry at index, which is at most m.Index().
func (m *Manifest) GetEpoch(index uint64) Epoch {
	count := sort.Search(len(m.Epochs), func(i int) bool { return m.Epochs[i].Index > index })
	if count == 0 {
		return 0
	}
	return m.Epochs[count-1].Epoch
}

// CountEpochsAfter returns the number of epochs in the history that have followed epoch.
func (m *Manifest) CountEpochsAfter(epoch Epoch) int {
	return len(m.Epochs) - sort.Search(len(m.Epochs), func(i int) bool { return m.Epochs[i].Epoch > epoch })
}

// Contains reports whether the entry at position is among those applied.
func (m *Manifest) Contains(position Position) bool {
	return position.Index <= m.Index() && m.GetEpoch(position.Index) == position.Epoch
}

// Excludes reports whether position is on another branch: no extension of this history contains it.
func (m *Manifest) Excludes(position Position) bool {
	if position.Index <= m.Index() {
		return !m.Contains(position)
	}
	return position.Epoch < m.Head.Position.Epoch
}

// IsExpired reports whether no later entry can log the parts staged under ticket.
func (m *Manifest) IsExpired(ticket Ticket) bool {
	epoch := m.Head.Position.Epoch
	return ticket.Epoch < epoch || ticket.Epoch == epoch && (ticket.Sequence < m.TicketFloor || m.ClosedTickets.contains(ticket.Sequence))
}

// GetReindexIndex returns the index of the last entry that made the replicas read block IDs from part files, or 0.
func (m *Manifest) GetReindexIndex() uint64 { return max(m.VoidedAt, m.IndexedAt) }

// GetSharedIndex returns the index up to which a replica that has applied known needs no records of this
// history's block ID index. After a void or IndexParts, the records of earlier parts are read from their files again.
// A history from part files shares no records with the journals from before it.
func (m *Manifest) GetSharedIndex(known Position) uint64 {
	if !m.Contains(known) || known.Index < m.GetReindexIndex() || known.Epoch < m.RebuiltIn {
		return 0
	}
	return known.Index
}

// ListPartitions returns the partitions in order of ID.
func (m *Manifest) ListPartitions() []*Partition {
	return slices.SortedFunc(maps.Values(m.Partitions), func(a, b *Partition) int { return cmp.Compare(a.ID, b.ID) })
}

// CountParts returns the number of expected parts and their rows, without detached ones.
func (m *Manifest) CountParts() (partCount int, rowCount uint64) {
	for _, partition := range m.Partitions {
		for _, part := range partition.GetAttachedParts() {
			partCount++
			rowCount += part.RowCount
		}
	}
	return partCount, rowCount
}

// EnsurePartition returns the partition with the given ID, and creates it if it is absent.
func (m *Manifest) EnsurePartition(id string) *Partition {
	partition := m.Partitions[id]
	if partition == nil {
		partition = &Partition{ID: id}
		m.Partitions[id] = partition
	}
	return partition
}
