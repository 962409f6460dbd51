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
}

// HasContentOf reports whether two inserts with one block ID have the same values, or the same input.
func (b BlockIdentity) HasContentOf(other BlockIdentity) bool {
	hasEqualHash := b.ContentHash.HasValuesOf(other.ContentHash) || b.ContentHash.HasInputOf(other.ContentHash) || b.HasAlias || other.HasAlias
	return hasEqualHash && !b.Keys.HasOtherDigests(other.Keys)
}

// hasMovedFrom reports whether a default such as now() can have put a row in another partition than written has it in.
// Keeping rows of both attempts could double some.
func (b BlockIdentity) hasMovedFrom(written BlockIdentity) bool {
	return written.PartitionCount != b.PartitionCount || written.HasAssignmentHash != b.HasAssignmentHash ||
		written.PartitionSetHash != b.PartitionSetHash && written.PartitionSetHash != 0 && b.PartitionSetHash != 0
}

// HashPartitionSet returns a nonzero hash of the IDs, whatever their order.
func HashPartitionSet(partitionIDs []string) uint32 {
	var sum uint32
	for _, id := range partitionIDs {
		sum += uint32(xxh3.HashString(id))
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
	// IsReloaded marks dropped rows from a backup. They keep the window that they had, and an equal insert after it is a conflict.
	IsReloaded bool       `cbor:"13,keyasint,omitempty"`
	OriginRule OriginRule `cbor:"18,keyasint,omitempty"`
	// ExtendsFence marks rows that are written where only a lookup from before the fence finds them. See Manifest.IsFenceInWindow.
	ExtendsFence bool `cbor:"19,keyasint,omitempty"`
	// StatementID, if not zero, identifies the attempts that fail before their rows are known. See RefusalPeriod.
	StatementID schema.BlockID `cbor:"25,keyasint,omitzero"`
	// SourceSeconds, if not 0, is an upper bound of the InsertClock.Seconds at which a client sent a replayed block.
	SourceSeconds uint32 `cbor:"44,keyasint,omitempty"`
	// SourcePartition has the rows of a renumbered block without an origin ID, whose generation differs by partition.
	SourcePartition string `cbor:"60,keyasint,omitempty"`
	// SourceIndex, if not 0, is the last block number of a file that has a replayed block without an origin ID.
	SourceIndex uint64 `cbor:"61,keyasint,omitempty"`
	// ExpiredVersion, if not 0, is a table version by which the TTL had dropped the rows of a reloaded block.
	ExpiredVersion uint64 `cbor:"43,keyasint,omitempty"`
	// TokenID, if not zero, limits a lookup to the inserts of which an attempt had that insert_fallback_token.
	TokenID schema.BlockID `cbor:"30,keyasint,omitzero"`
}

// MakeRequestID returns the block ID of the attempts with one insert_fallback_token and one input. The result is stored.
func MakeRequestID(tokenID, inputID schema.BlockID) schema.BlockID {
	return xxh3.Hash128(slices.Concat(tokenID[:], inputID[:])).Bytes()
}

// selectTokenWrites returns the records of the inserts that b.TokenID selects. An attempt without a hash of its input
// has the request ID as its alias.
func (b Block) selectTokenWrites(indexed, pending []BlockWrite) (selectedIndexed, selectedPending []BlockWrite) {
	hasToken := map[uint64]bool{} // By origin.
	for _, write := range slices.Concat(indexed, pending) {
		aliasID := schema.BlockID(write.ContentHash)
		if write.ID == b.ID && (write.Keys.RequestID == MakeRequestID(b.TokenID, aliasID) || aliasID == MakeRequestID(b.TokenID, b.ID)) {
			hasToken[write.Keys.OriginID] = true
		}
	}
	lacksToken := func(write BlockWrite) bool { return !hasToken[write.Keys.OriginID] }
	return slices.DeleteFunc(slices.Clone(indexed), lacksToken), slices.DeleteFunc(slices.Clone(pending), lacksToken)
}

// ListIDs returns the block ID, and for a block with an alias also that and its request ID, if any.
func (b Block) ListIDs() []schema.BlockID {
	ids := []schema.BlockID{b.ID}
	if b.HasAlias {
		ids = append(ids, schema.BlockID(b.ContentHash))
	}
	if b.HasAlias && b.Keys.RequestID != (schema.BlockID{}) {
		ids = append(ids, b.Keys.RequestID)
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
	BlockOrigin
}

// isOlderThan reports whether the record is known to have been created before epoch.
func (w *BlockWrite) isOlderThan(epoch Epoch) bool {
	return w.TicketSequence != 0 && w.Position.Epoch < epoch || w.IndexedIn != 0 && w.IndexedIn < epoch
}

func (w *BlockWrite) getRange(partition string) Range {
	return Range{Partition: partition, Min: cmp.Or(w.MinIndex, w.Position.Index), Max: w.Position.Index}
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
	return append(writes, write, alias)
}

// GetBlockWrites returns the records that the entry adds to the block ID index.
func (e *Entry) GetBlockWrites(clock InsertClock) []BlockWrite {
	if e.Insert == nil {
		return nil
	}
	writes := make([]BlockWrite, 0, len(e.Insert.Blocks))
	for _, block := range e.Insert.Blocks {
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

// VerdictKind says what an insert of a block ID has to do.
type VerdictKind uint8

// The verdict kinds.
const (
	NewBlock       VerdictKind = iota // No rows of the ID exist.
	PartialBlock                      // The rows of some partitions were dropped, voided or not recovered.
	DuplicateBlock                    // All rows exist.
	ConflictBlock                     // The ID exists with other values.
	MovedBlock                        // Like PartialBlock, but the rows now fall into other partitions, so the absent ones are unknown.
	AmbiguousBlock                    // Like NewBlock, but the insert can be a retry. See RefusalPeriod.
)

// Verdict is the result of deduplication for one block ID.
type Verdict struct {
	Kind            VerdictKind `cbor:"1,keyasint,omitempty"`
	SavedPartitions []string    `cbor:"2,keyasint,omitempty"` // For PartialBlock: the partitions that must not be written again, sorted.
	Generation      uint32      `cbor:"3,keyasint,omitempty"` // Under which new rows are written.
	// DetachedPartition, if not empty, has existing rows of the insert that reads do not see.
	DetachedPartition string `cbor:"4,keyasint,omitempty"`
	// ExpiredPartitions are those absent partitions whose rows the TTL has dropped, sorted.
	ExpiredPartitions []string `cbor:"5,keyasint,omitempty"`
	OriginID          uint64   `cbor:"9,keyasint,omitempty"` // With which new rows are written.
	// HasMovedExpiredRows says that the block can have the rows of ExpiredPartitions in other partitions.
	HasMovedExpiredRows bool `cbor:"10,keyasint,omitempty"`
}

// Equal reports whether both verdicts ask for the same writes.
func (v Verdict) Equal(other Verdict) bool {
	return v.Kind == other.Kind && v.Generation == other.Generation && v.OriginID == other.OriginID && v.DetachedPartition == other.DetachedPartition &&
		slices.Equal(v.SavedPartitions, other.SavedPartitions) && slices.Equal(v.ExpiredPartitions, other.ExpiredPartitions) &&
		v.HasMovedExpiredRows == other.HasMovedExpiredRows
}

// Deduplicate is DeduplicateAt for the clock of the last entry.
func (m *Manifest) Deduplicate(block Block, indexed, pending []BlockWrite) (Verdict, []Range) {
	return m.DeduplicateAt(m.InsertClock.Seconds, block, indexed, pending)
}

// DeduplicateAt classifies block at InsertClock.Seconds nowSeconds. indexed holds the index's records for its IDs and for
// their aliases, and pending those of entries after m.Head. It also returns where the existing rows are.
func (m *Manifest) DeduplicateAt(nowSeconds uint64, block Block, indexed, pending []BlockWrite) (Verdict, []Range) {
	if block.TokenID != (schema.BlockID{}) {
		indexed, pending = block.selectTokenWrites(indexed, pending)
	}
	writes, now := append(m.listLiveWrites(indexed), pending...), m.getClock(nowSeconds)
	for index, write := range writes {
		if write.IsReloaded {
			writes[index].Clock = m.findDroppedClock(write, indexed)
		}
	}
	// Renumbered rows without an origin count as older than all others.
	writes = slices.DeleteFunc(writes, func(write BlockWrite) bool {
		return write.isRenumbered() && write.Keys.OriginID == 0 && !block.Window.includes(InsertClock{}, now)
	})
	if m.mayHaveUnknownRetry(block, indexed, writes) {
		block.OriginRule = RefuseUnknownRetry
	}
	verdict := Verdict{Generation: m.chooseGeneration(block, writes, now), OriginID: block.Keys.OriginID}
	hasWindow := block.Window != Window{}
	hasOwnOrigin := !hasWindow && slices.ContainsFunc(writes, block.isOriginOf)
	var existing []Range
	var saved []string
	var written BlockIdentity
	hasOwnID := false
	for _, write := range writes {
		if write.Generation != verdict.Generation && (hasWindow || !block.isOriginOf(write)) {
			continue
		}
		if !hasOwnOrigin && (!block.matchesWrite(write) || m.isOtherInsert(block, write, indexed)) {
			return Verdict{Kind: ConflictBlock}, nil
		}
		if m.mayHaveOtherClock(write, block.Window, indexed) {
			return Verdict{Kind: AmbiguousBlock}, nil
		}
		written, hasOwnID = write.BlockIdentity, hasOwnID || write.ID == block.ID
		for _, id := range write.Partitions {
			existing, saved = append(existing, write.getRange(id)), append(saved, id)
			if partition := m.Partitions[id]; partition != nil && write.Position.Index <= partition.DetachedThrough {
				verdict.DetachedPartition = id
			}
		}
	}
	slices.Sort(saved)
	saved = slices.Compact(saved)
	if hasWindow && len(saved) == 0 {
		originID, minGeneration := m.chooseOriginID(block, indexed, writes, now)
		verdict.OriginID, verdict.Generation = originID, max(verdict.Generation, minGeneration)
	} else if hasWindow {
		verdict.OriginID = written.Keys.OriginID
	}
	switch {
	case len(saved) < max(int(written.PartitionCount), 1) && hasRenumberedCopy(block, writes), len(saved) == 0 && mayHaveOtherAttempt(block, writes):
		return Verdict{Kind: ConflictBlock}, nil
	case len(saved) == 0 && (m.mayContinueRetries(block, indexed, writes, now) || m.mayRepeatReloadedRows(block, indexed, writes, now)):
		return Verdict{Kind: AmbiguousBlock}, nil
	case len(saved) == 0:
		verdict.Kind = NewBlock
	case block.IsPositional && !hasOwnID:
		return Verdict{Kind: ConflictBlock}, nil
	case len(saved) >= int(written.PartitionCount):
		verdict.Kind = DuplicateBlock
	case block.IsPositional && !block.HasAlias && !written.HasAlias && !block.ContentHash.HasValuesOf(written.ContentHash):
		return Verdict{Kind: ConflictBlock}, nil // The columns have changed, so these are not the absent rows.
	case block.hasMovedFrom(written):
		verdict.Kind = MovedBlock
	default:
		verdict.Kind, verdict.SavedPartitions = PartialBlock, saved
	}
	for _, write := range indexed {
		isRepeated := block.Window == Window{} && write.Generation == block.Generation || block.Window != Window{} && block.Window.includes(write.Clock, now)
		if isRepeated && write.HasContentOf(block.BlockIdentity) {
			absent := slices.DeleteFunc(m.listExpiredPartitions(write, now), func(id string) bool { return slices.Contains(saved, id) })
			verdict.ExpiredPartitions = append(verdict.ExpiredPartitions, absent...)
			verdict.HasMovedExpiredRows = verdict.HasMovedExpiredRows || len(absent) > 0 && block.hasMovedFrom(write.BlockIdentity)
		}
	}
	slices.Sort(verdict.ExpiredPartitions)
	verdict.ExpiredPartitions = slices.Compact(verdict.ExpiredPartitions)
	return verdict, existing
}

// chooseGeneration returns the newest generation of an ID of block if it is within its window, and otherwise an unused one.
func (m *Manifest) chooseGeneration(block Block, writes []BlockWrite, now InsertClock) (generation uint32) {
	if block.Window == (Window{}) {
		return chooseReplayedGeneration(block, writes)
	}
	slices.SortFunc(writes, func(a, b BlockWrite) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.Clock.Count, a.Clock.Count), cmp.Compare(b.Position.Index, a.Position.Index))
	})
	for _, id := range block.ListIDs() {
		// A drop frees the generations, so a reloaded one can be older than a lower one.
		index := slices.IndexFunc(writes, func(write BlockWrite) bool {
			isOrdered := !write.IsReloaded && !write.isRenumbered()
			return write.ID == id && block.matchesWrite(write) && (isOrdered || block.Window.includes(write.Clock, now))
		})
		if index >= 0 && (writes[index].Position.Index > m.Index() || block.Window.includes(writes[index].Clock, now)) {
			return writes[index].Generation
		}
	}
	for _, write := range writes {
		if !write.isRenumbered() { // A renumbered generation has no successor.
			return write.Generation + 1
		}
	}
	return 0
}

// expiredWindow is how long after an insert its retry is recognized although the TTL has dropped its rows.
var expiredWindow = Window{Seconds: 24 * 60 * 60}

// listExpiredPartitions returns the partitions in which the TTL has dropped the rows of write, within expiredWindow.
func (m *Manifest) listExpiredPartitions(write BlockWrite, now InsertClock) (expired []string) {
	if !m.Contains(write.Position) || write.isOlderThan(m.RebuiltIn) || !expiredWindow.includes(write.Clock, now) {
		return nil
	}
	for _, id := range write.Partitions {
		if tombstone, _ := m.findTombstone(id, write.Position.Index); tombstone.IsExpired {
			expired = append(expired, id)
		}
	}
	return expired
}

// listLiveWrites returns the records of this history, without the partitions whose rows are dropped or voided.
func (m *Manifest) listLiveWrites(indexed []BlockWrite) (live []BlockWrite) {
	for _, write := range indexed {
		write.Partitions = slices.DeleteFunc(slices.Clone(write.Partitions), func(id string) bool { return m.isRemoved(write.getRange(id)) })
		// A history from part files can lack the rows of an older entry, so only the records from its files count.
		if m.Contains(write.Position) && !write.isOlderThan(m.RebuiltIn) && len(write.Partitions) > 0 {
			live = append(live, write)
		}
	}
	return live
}

// isRemoved reports whether a tombstone contains rows, or no single part does. The range of a merged file can
// span the tombstone of other rows. Once a void has split it, the survivors get records of their own.
func (m *Manifest) isRemoved(rows Range) bool {
	partition := m.Partitions[rows.Partition]
	if partition == nil {
		return true
	}
	_, hasTombstone := partition.FindTombstone(rows.Min, rows.Max)
	start, end := partition.FindParts(rows.Max, rows.Max)
	return hasTombstone || start == end || partition.Parts[start].Min > rows.Min
}

// FindAttempt returns the position at which the history has logged the attempt with ticket. indexed holds the
// records about one of its block IDs.
func (m *Manifest) FindAttempt(ticket Ticket, indexed []BlockWrite) (Position, bool) {
	for _, write := range indexed {
		if write.Position.Epoch == ticket.Epoch && write.TicketSequence == ticket.Sequence && m.Contains(write.Position) {
			return write.Position, true
		}
	}
	return Position{}, false
}

// IsObsolete reports whether every row of the given records has been dropped, so that the index can delete them.
// The records of voided rows stay, because they identify a staged file that has those rows. So do those within their own
// window, or expiredWindow.
func (m *Manifest) IsObsolete(writes []BlockWrite) bool {
	for _, write := range writes {
		if window := write.getWindow(); window != (Window{}) && window.includes(write.Clock, m.InsertClock) || m.listExpiredPartitions(write, m.InsertClock) != nil {
			return false
		}
		for _, partition := range write.Partitions {
			if tombstone, found := m.findTombstone(partition, write.Position.Index); !found || tombstone.Voided || !m.Contains(write.Position) {
				return false
			}
		}
	}
	return true
}

// ListRepeatedParts takes the records about one block ID, and returns each part that has rows of it which a later part
// has too, or contradicts. Only a history from part files has such parts: they are from two branches of a fork.
func (m *Manifest) ListRepeatedParts(writes []BlockWrite) (repeated []Range) {
	if len(writes) < 2 {
		return nil
	}
	writes = m.listLiveWrites(writes)
	for _, write := range writes {
		for _, id := range write.Partitions {
			partition := cmp.Or(m.Partitions[id], &Partition{})
			start, end := partition.FindParts(write.Position.Index, write.Position.Index)
			if start < end && slices.ContainsFunc(writes, func(later BlockWrite) bool {
				isLater := cmp.Or(cmp.Compare(later.Position.Index, partition.Parts[start].Max), cmp.Compare(slices.Min(later.Partitions), id)) > 0
				return isLater && (later.Generation == write.Generation || later.Keys.HasOriginOf(write.Keys)) &&
					(slices.Contains(later.Partitions, id) || later.hasMovedFrom(write.BlockIdentity) || !later.HasContentOf(write.BlockIdentity))
			}) {
				repeated = append(repeated, Range{Partition: id, Min: partition.Parts[start].Min, Max: partition.Parts[start].Max})
			}
		}
	}
	return repeated
}

func (m *Manifest) findTombstone(partitionID string, index uint64) (Tombstone, bool) {
	if partition := m.Partitions[partitionID]; partition != nil {
		return partition.FindTombstone(index, index)
	}
	return Tombstone{}, false
}
