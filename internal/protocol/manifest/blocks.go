package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// BlockWrite records that the entry at Position wrote rows of a block ID to Partitions.
//
// The block ID index is a set of such records and only grows. Whether a record counts is decided against
// the manifest, so a drop, a fork or an interrupted transfer needs no change to the index.
type BlockWrite struct {
	_           struct{} `cbor:",toarray"`
	ID          schema.BlockID
	ContentHash schema.ContentHash
	Position    Position
	Partitions  []string
	// PartitionCount is the number of partitions in which the client insert has rows, written here or not.
	PartitionCount uint32
	TicketSequence uint64 // 0 if the record was taken from a part file.
}

// GetBlockWrites returns the records that the entry adds to the block ID index.
func (e *Entry) GetBlockWrites() []BlockWrite {
	if e.Insert == nil {
		return nil
	}
	writes := make([]BlockWrite, len(e.Insert.Blocks))
	for index, block := range e.Insert.Blocks {
		partitions := make([]string, len(block.Parts))
		for offset, partIndex := range block.Parts {
			partitions[offset] = e.Insert.Parts[partIndex].Partition
		}
		writes[index] = BlockWrite{
			ID: block.ID, ContentHash: block.ContentHash, Position: e.Position, Partitions: partitions,
			PartitionCount: block.PartitionCount, TicketSequence: e.Insert.TicketSequence,
		}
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
)

// Verdict is the result of deduplication for one block ID.
type Verdict struct {
	Kind            VerdictKind
	SavedPartitions []string // For PartialBlock: the partitions that must not be written again, sorted.
}

// Equal reports whether both verdicts ask for the same writes.
func (v Verdict) Equal(other Verdict) bool {
	return v.Kind == other.Kind && slices.Equal(v.SavedPartitions, other.SavedPartitions)
}

// Deduplicate classifies an insert with contentHash. indexed holds the index's records for its block ID, and
// pending those of entries after m.Head. It also returns where the existing rows are.
//
// An insert is complete when it has rows in as many partitions as it had when it was written. The partitions
// are counted and not compared, because a default such as now() can move the rows of a retry to other ones.
func (m *Manifest) Deduplicate(contentHash schema.ContentHash, indexed, pending []BlockWrite) (Verdict, []Range) {
	writes := slices.DeleteFunc(slices.Clone(indexed), func(write BlockWrite) bool { return !m.Contains(write.Position) })
	var existing []Range
	var saved []string
	var partitionCount uint32
	for _, write := range append(writes, pending...) {
		for _, partition := range write.Partitions {
			index := write.Position.Index
			if _, isDropped := m.findTombstone(partition, index); isDropped {
				continue
			}
			if write.ContentHash != contentHash {
				return Verdict{Kind: ConflictBlock}, nil
			}
			existing, saved = append(existing, Range{Partition: partition, Min: index, Max: index}), append(saved, partition)
			partitionCount = max(partitionCount, write.PartitionCount)
		}
	}
	slices.Sort(saved)
	switch saved = slices.Compact(saved); {
	case len(saved) == 0:
		return Verdict{Kind: NewBlock}, nil
	case len(saved) >= int(partitionCount):
		return Verdict{Kind: DuplicateBlock}, existing
	default:
		return Verdict{Kind: PartialBlock, SavedPartitions: saved}, existing
	}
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
// The records of voided rows stay, because they identify a staged file that has those rows.
func (m *Manifest) IsObsolete(writes []BlockWrite) bool {
	for _, write := range writes {
		for _, partition := range write.Partitions {
			if tombstone, found := m.findTombstone(partition, write.Position.Index); !found || tombstone.Voided || !m.Contains(write.Position) {
				return false
			}
		}
	}
	return true
}

// ListRepeatedParts takes the records about one block ID, and returns each part that has rows of it which a later part
// has too. Only a history from part files has such parts: a replica that missed a drop keeps the file from before a reload.
func (m *Manifest) ListRepeatedParts(writes []BlockWrite) (repeated []Range) {
	if len(writes) < 2 {
		return nil
	}
	var holders []Range
	for _, write := range writes {
		for _, id := range write.Partitions {
			if partition := m.Partitions[id]; partition != nil && m.Contains(write.Position) {
				if start, end := partition.FindParts(write.Position.Index, write.Position.Index); start < end {
					holders = append(holders, Range{Partition: id, Min: partition.Parts[start].Min, Max: partition.Parts[start].Max})
				}
			}
		}
	}
	for _, holder := range holders {
		if slices.ContainsFunc(holders, func(other Range) bool { return other.Partition == holder.Partition && other.Min > holder.Max }) {
			repeated = append(repeated, holder)
		}
	}
	return repeated
}

// VoidRepeatedParts completes a history from part files. Salvage then writes the rows of repeated that no other part has.
func (m *Manifest) VoidRepeatedParts(repeated []Range) {
	if repeated != nil {
		m.removeRanges(repeated, true)
		m.Head.Hash = m.GetDigest()
	}
}

func (m *Manifest) findTombstone(partitionID string, index uint64) (Tombstone, bool) {
	if partition := m.Partitions[partitionID]; partition != nil {
		return partition.FindTombstone(index, index)
	}
	return Tombstone{}, false
}
