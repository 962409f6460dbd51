package manifest

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// BlockIdentity describes the client insert behind a block ID. Types that embed it use the keys from 10.
type BlockIdentity struct {
	ContentHash schema.ContentHash `cbor:"1,keyasint"`
	// PartitionCount is the number of partitions in which the insert has rows.
	PartitionCount uint32 `cbor:"2,keyasint"`
	// PartitionSetHash is the HashPartitionSet of those partitions, or 0 for an insert of format version 1.
	PartitionSetHash uint32 `cbor:"3,keyasint,omitempty"`
	// Generation tells apart the inserts that have the same block ID, and are further apart than its Window.
	Generation uint32 `cbor:"4,keyasint,omitempty"`
	// HasAlias says that ContentHash is a second block ID of the insert, by which it is known under other table
	// definitions. Both derive from the content.
	HasAlias bool              `cbor:"5,keyasint,omitempty"`
	Keys     schema.InsertKeys `cbor:"6,keyasint,omitzero"`
	// HasAssignmentHash says that PartitionSetHash instead covers which row is in which partition, because another attempt can
	// distribute the rows differently over the same partitions.
	HasAssignmentHash bool `cbor:"7,keyasint,omitempty"`
	// Stream has the offsets of a batch of a stream. Only such a block can be logged with a PartitionCount of 0.
	Stream schema.StreamRange `cbor:"8,keyasint,omitzero"`
}

// HasContentOf reports whether two inserts with one block ID have the same values, or the same input.
func (b BlockIdentity) HasContentOf(other BlockIdentity) bool {
	return b.hasHashOf(other) && !b.Keys.HasOtherDigests(other.Keys)
}

// MayHaveContentOf reports whether HasContentOf is false only because the digests have different seeds.
func (b BlockIdentity) MayHaveContentOf(other BlockIdentity) bool {
	return b.hasHashOf(other) && b.Keys.HasOtherSeed(other.Keys)
}

func (b BlockIdentity) hasHashOf(other BlockIdentity) bool {
	return b.ContentHash.HasValuesOf(other.ContentHash) || b.ContentHash.HasInputOf(other.ContentHash) || b.HasAlias || other.HasAlias
}

// HasMovedFrom reports whether a default such as now() can have put a row in another partition than written has it in.
// Keeping rows of both attempts could double some.
func (b BlockIdentity) HasMovedFrom(written BlockIdentity) bool {
	return written.PartitionCount != b.PartitionCount || written.HasAssignmentHash != b.HasAssignmentHash ||
		written.PartitionSetHash != b.PartitionSetHash && written.PartitionSetHash != 0 && b.PartitionSetHash != 0
}

// HashPartitionSet returns a nonzero hash of the IDs, whatever their order. A queued insert has the hash that it gets in its home.
func HashPartitionSet(partitionIDs []string) uint32 {
	var sum uint32
	for _, id := range partitionIDs {
		sum += uint32(xxh3.HashString(GetTargetPartition(id)))
	}
	return max(sum, 1)
}

// Block is a client insert that is offered to a group.
type Block struct {
	BlockIdentity
	ID schema.BlockID `cbor:"10,keyasint"`
	// Window, if not zero, lets deduplication choose the generation.
	Window Window `cbor:"11,keyasint,omitzero"`
	// IsPositional says that other columns can assign the input differently. Rows that only its alias finds are then a conflict.
	IsPositional bool `cbor:"12,keyasint,omitempty"`
	// IsReplayed marks rows of a salvage or a backup that can have been acknowledged before. The leader gets it only with the commit.
	IsReplayed bool `cbor:"-"`
	// IsReloaded marks dropped rows from a backup. They keep the window that they had, and an equal insert after it is a conflict.
	IsReloaded bool       `cbor:"13,keyasint,omitempty"`
	OriginRule OriginRule `cbor:"18,keyasint,omitempty"`
	// ExtendsFence marks rows that are written where only a lookup from before the fence finds them. See window.IsFenceInWindow.
	ExtendsFence bool `cbor:"19,keyasint,omitempty"`
	// StatementID, if not zero, identifies the attempts that fail before their rows are known. See RefusalPeriod.
	StatementID schema.BlockID `cbor:"25,keyasint,omitzero"`
	// SourceSeconds, if not 0, is an upper bound of the InsertClock.Seconds at which a client sent a replayed block.
	SourceSeconds uint32 `cbor:"44,keyasint,omitempty"`
	// SourcePartition has the rows of a renumbered block without an origin ID, whose generation differs by partition.
	SourcePartition string `cbor:"60,keyasint,omitempty"`
	// SourceIndex, if not 0, is the last block number of a file that has a replayed block without an origin ID.
	SourceIndex uint64 `cbor:"61,keyasint,omitempty"`
	// TokenID, if not zero, limits a lookup to the inserts of which an attempt had that insert_fallback_token.
	TokenID schema.BlockID `cbor:"30,keyasint,omitzero"`
	// BeforeFenceVersion, if not 0, limits a lookup to the inserts from before the fence of that table version. It finds nothing if
	// Manifest.FindFenceCount does not know that fence. It needs cluster format version 5.
	BeforeFenceVersion uint64 `cbor:"126,keyasint,omitempty"`
	// IsTokenLookup says that the block finds only attempts with its own insert_fallback_token, so it is no new, equal insert.
	IsTokenLookup bool `cbor:"110,keyasint,omitempty"`
	// IsFromFile marks a batch of a stream that a salvage or a backup offers. SourcePosition is that of such a file, or zero.
	IsFromFile     bool     `cbor:"70,keyasint,omitempty"`
	SourcePosition Position `cbor:"71,keyasint,omitzero"`
	// CheckedPosition, if not zero, is one at which the offsets of such a batch were consumed, and had no rows. See stream.OffsetCheck.
	CheckedPosition Position `cbor:"73,keyasint,omitzero"`
	// IsPartial says that those files lack partitions of the batch which no drop has removed. The leader gets it only with the commit.
	IsPartial bool `cbor:"-"`
	// FollowsStart marks a producer's batch that begins above the start of its stream, so that it must not be the first to be logged.
	FollowsStart bool `cbor:"125,keyasint,omitempty"`
	// SourceEndOffset, if not 0, is the end of the stream at its source. The leader keeps it in memory, as a measure of the lag.
	SourceEndOffset uint64 `cbor:"72,keyasint,omitempty"`
}

// OriginRule says what a replayed block does if an equal insert with another schema.InsertKeys.OriginID has its generation.
type OriginRule uint8

// The origin rules.
const (
	IgnoreOrigin      OriginRule = iota // The block is a duplicate: a retry on the other branch of a fork has inherited no origin.
	RefuseOtherOrigin                   // The block is a conflict.
	KeepBothOrigins                     // The block is renumbered.
	// RefuseUnknownRetry is RefuseOtherOrigin for a block that a forced restore can have lost, so that its retry has another origin.
	// If a drop has freed the generations since, every equal insert of a client is a conflict.
	RefuseUnknownRetry
)

// HasContentID reports whether the insert has no token, so that a distinct one can have its block ID.
func (b Block) HasContentID() bool {
	return b.Keys.OriginID != 0 || b.HasAlias || b.ID == schema.MakeContentID(b.ContentHash)
}

// ListIDs returns the block ID, and for a block with an alias also that, and its request ID and origin block ID, if any.
func (b Block) ListIDs() []schema.BlockID {
	ids := []schema.BlockID{b.ID}
	if b.HasAlias {
		ids = append(ids, schema.BlockID(b.ContentHash))
	}
	if b.HasAlias && b.Keys.RequestID != (schema.BlockID{}) {
		ids = append(ids, b.Keys.RequestID)
	}
	if b.hasOriginBlockID() {
		ids = append(ids, MakeOriginBlockID(b.Keys.OriginID))
	}
	return ids
}

// BlockWrite records that the entry at Position wrote rows of a block ID to Partitions.
//
// The block ID index is a set of such records and only grows. Whether a record counts is decided against
// the manifest, so a drop, a fork or an interrupted transfer needs no change to the index.
type BlockWrite struct {
	BlockIdentity
	ID             schema.BlockID `cbor:"10,keyasint,omitzero"`
	Position       Position       `cbor:"11,keyasint"`
	Partitions     []string       `cbor:"12,keyasint"`
	TicketSequence uint64         `cbor:"13,keyasint,omitempty"` // 0 if the record was read from a part file.
	// MinIndex is set if the record was read from a part file. The entry is then anywhere from it to Position.
	MinIndex uint64      `cbor:"14,keyasint,omitempty"`
	Clock    InsertClock `cbor:"15,keyasint"`
	// IndexedIn is the epoch in which the record was read from a part file. It is 0 for the record of an entry, and
	// for one that was stored before this field existed.
	IndexedIn Epoch `cbor:"16,keyasint,omitempty"`
	// IsCounted marks the record of a CountedInsert, whose entry has written no rows.
	IsCounted bool `cbor:"110,keyasint,omitempty"`
	BlockOrigin
}

// isOlderThan reports whether the record is known to have been created before epoch.
func (w *BlockWrite) isOlderThan(epoch Epoch) bool {
	return w.TicketSequence != 0 && w.Position.Epoch < epoch || w.IndexedIn != 0 && w.IndexedIn < epoch
}

// GetRange returns the block numbers among which the rows of w in partition are.
func (w *BlockWrite) GetRange(partition string) Range {
	return Range{Partition: partition, Min: cmp.Or(w.MinIndex, w.Position.Index), Max: w.Position.Index}
}

// ListWrittenPartitions returns the partitions in which one of writes has rows, sorted.
func ListWrittenPartitions(writes []BlockWrite) (partitions []string) {
	for _, write := range writes {
		partitions = append(partitions, write.Partitions...)
	}
	slices.Sort(partitions)
	return slices.Compact(partitions)
}

// AppendBlockWrite appends write to writes, once for each of its block IDs. Each record names the other IDs.
func AppendBlockWrite(writes []BlockWrite, write BlockWrite) []BlockWrite {
	if !write.HasAlias {
		return append(writes, write)
	}
	alias := write
	alias.ID, alias.ContentHash = schema.BlockID(write.ContentHash), schema.ContentHash(write.ID)
	if request := write; write.Keys.RequestID != (schema.BlockID{}) {
		request.ID, request.Keys.RequestID = write.Keys.RequestID, write.ID
		writes = append(writes, request)
	}
	if origin := write; write.hasOriginBlockID() {
		origin.ID = MakeOriginBlockID(write.Keys.OriginID)
		writes = append(writes, origin)
	}
	return append(writes, write, alias)
}

// GetBlockWrites returns the records that the entry adds to the block ID index.
func (e *Entry) GetBlockWrites(clock InsertClock) []BlockWrite {
	if e.Insert == nil {
		return e.getCountedWrites(clock)
	}
	writes := make([]BlockWrite, 0, len(e.Insert.Blocks))
	for _, block := range e.Insert.Blocks {
		if len(block.Parts) == 0 {
			continue
		}
		partitions := make([]string, len(block.Parts))
		for offset, partIndex := range block.Parts {
			partitions[offset] = e.Insert.Parts[partIndex].Partition
		}
		writes = AppendBlockWrite(writes, BlockWrite{
			ID: block.ID, BlockIdentity: block.BlockIdentity, Position: e.Position, Partitions: partitions,
			Clock: clock, TicketSequence: e.Insert.TicketSequence, BlockOrigin: block.BlockOrigin,
		})
	}
	return writes
}

// Match holds those records about the IDs of a block that belong to its insert.
type Match struct {
	Refusal      VerdictKind // ConflictBlock or AmbiguousBlock, in which case the other fields are zero. Otherwise 0.
	HasOtherSeed bool        // See Verdict. It accompanies a Refusal.
	Generation   uint32      // See Verdict.
	OriginID     uint64
	Live         []BlockWrite // Without the partitions whose rows are removed.
	Attempts     []BlockWrite // As they are indexed, whatever became of their rows.
}

// VerdictKind says what an insert of a block ID has to do.
type VerdictKind uint8

// The verdict kinds.
const (
	NewBlock       VerdictKind = iota // No rows of the ID exist.
	PartialBlock                      // The rows of some partitions were dropped, voided or not recovered.
	DuplicateBlock                    // All rows exist.
	ConflictBlock                     // The ID exists with other values.
	MovedBlock                        // Like PartialBlock, but the rows now fall into other partitions, so the absent ones are unknown.
	AmbiguousBlock                    // The insert has no token, and can be a retry or a new, equal insert.
	RefusedRange                      // The insert is a batch of a stream, and Verdict.Range says why it is not written.
)

// Verdict is the result of deduplication for one block ID.
type Verdict struct {
	Kind            VerdictKind `cbor:"1,keyasint,omitempty"`
	SavedPartitions []string    `cbor:"2,keyasint,omitempty"` // For PartialBlock: the partitions that must not be written again, sorted.
	Generation      uint32      `cbor:"3,keyasint,omitempty"` // Under which new rows are written.
	// DetachedPartition, if not empty, has existing rows of the insert that reads do not see.
	DetachedPartition string `cbor:"4,keyasint,omitempty"`
	// OtherDetachedPartitions have such rows too. A leader of 81409328 omits them.
	OtherDetachedPartitions []string `cbor:"124,keyasint,omitempty"`
	// ExpiredPartitions are those absent partitions whose rows the TTL has dropped, sorted.
	ExpiredPartitions []string `cbor:"5,keyasint,omitempty"`
	OriginID          uint64   `cbor:"9,keyasint,omitempty"` // With which new rows are written.
	// HasMovedExpiredRows says that the block can have the rows of ExpiredPartitions in other partitions.
	HasMovedExpiredRows bool         `cbor:"10,keyasint,omitempty"`
	Range               RangeRefusal `cbor:"11,keyasint,omitzero"`
	// HasOtherSeed accompanies a ConflictBlock that an attempt with the DigestSeed of the record can turn into a match.
	HasOtherSeed bool `cbor:"12,keyasint,omitempty"`
	// CountedPartitions are those absent partitions whose rows the views of the table keep, sorted. MayBeCounted says that the
	// views keep removed rows of which nothing tells whether, or in which partitions, the block has them.
	CountedPartitions []string `cbor:"100,keyasint,omitempty"`
	MayBeCounted      bool     `cbor:"101,keyasint,omitempty"`
	// HasLostRows accompanies an AmbiguousBlock or a RefusedRange if a forced restore has given up rows of the saved insert.
	HasLostRows bool `cbor:"120,keyasint,omitempty"`
	// MayBeForgotten says that the views can keep an earlier attempt of which the index has no record: if the block has rows in
	// ForgottenPartitions, or rows that the TTL covers. Only a reservation sets them, and Equal ignores them.
	MayBeForgotten      bool     `cbor:"121,keyasint,omitempty"`
	ForgottenPartitions []string `cbor:"122,keyasint,omitempty"`
	// PrecedesVoid says that a record of the block's own ID precedes the last void. Equal ignores it.
	PrecedesVoid bool `cbor:"123,keyasint,omitempty"`
}

// Equal reports whether both verdicts ask for the same writes.
func (v Verdict) Equal(other Verdict) bool {
	return v.Kind == other.Kind && v.Generation == other.Generation && v.OriginID == other.OriginID && v.DetachedPartition == other.DetachedPartition &&
		slices.Equal(v.OtherDetachedPartitions, other.OtherDetachedPartitions) &&
		slices.Equal(v.SavedPartitions, other.SavedPartitions) && slices.Equal(v.ExpiredPartitions, other.ExpiredPartitions) &&
		v.HasMovedExpiredRows == other.HasMovedExpiredRows && v.Range == other.Range && v.HasOtherSeed == other.HasOtherSeed &&
		slices.Equal(v.CountedPartitions, other.CountedPartitions) && v.MayBeCounted == other.MayBeCounted && v.HasLostRows == other.HasLostRows
}
