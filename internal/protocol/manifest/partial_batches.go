package manifest

import (
	"slices"
	"sort"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// PartialBatch is a batch of a stream whose offsets are consumed, although the history has never had some of its partitions.
// A history from part files, a salvage or a backup can find such a batch. Only the same batch can add the rest.
type PartialBatch struct {
	schema.OffsetRange
	Name string `cbor:"3,keyasint"`
	// PartitionCount and PartitionSetHash are those of its BlockIdentity.
	PartitionCount   uint32 `cbor:"4,keyasint"`
	PartitionSetHash uint32 `cbor:"5,keyasint"`
	// SavedPartitions, which are sorted, have had its rows, also if a drop has removed them since.
	SavedPartitions []string `cbor:"6,keyasint"`
}

// NewPartialBatch returns the record of the batch with block, of which a history has savedPartitions.
func NewPartialBatch(block BlockIdentity, savedPartitions []string) PartialBatch {
	return PartialBatch{
		OffsetRange: block.Stream.OffsetRange, Name: block.Stream.Name, PartitionCount: block.PartitionCount, PartitionSetHash: block.PartitionSetHash,
		SavedPartitions: slices.Compact(slices.Sorted(slices.Values(savedPartitions))),
	}
}

// EstimateBytes returns an upper bound of the encoded size.
func (b PartialBatch) EstimateBytes() int {
	const fixedBytes, bytesPerPartition = 48, 3
	sizeBytes := fixedBytes + len(b.Name)
	for _, id := range b.SavedPartitions {
		sizeBytes += bytesPerPartition + len(id)
	}
	return sizeBytes
}

// FindPartialBatch returns the index in m.PartialBatches of the batch with exactly offsets, or the index at which it would be.
func (m *Manifest) FindPartialBatch(offsets schema.StreamRange) (index int, isFound bool) {
	batches := m.PartialBatches[offsets.Name]
	index = sort.Search(len(batches), func(index int) bool { return batches[index].From >= offsets.From })
	return index, index < len(batches) && batches[index].OffsetRange == offsets.OffsetRange
}

// setPartialBatch adds or replaces the record of batch, or removes it if isWhole.
func (m *Manifest) setPartialBatch(batch PartialBatch, isWhole bool) {
	batches := m.PartialBatches[batch.Name]
	index, isFound := m.FindPartialBatch(schema.StreamRange{Name: batch.Name, OffsetRange: batch.OffsetRange})
	if isFound {
		batches = slices.Delete(batches, index, index+1)
	}
	if !isWhole {
		batches = slices.Insert(batches, index, batch)
	}
	if m.PartialBatches == nil {
		m.PartialBatches = map[string][]PartialBatch{}
	}
	if m.PartialBatches[batch.Name] = batches; len(batches) == 0 {
		delete(m.PartialBatches, batch.Name)
	}
}

// applyBatch consumes the offsets of block, which is one of insert.
func (m *Manifest) applyBatch(insert *Insert, block *InsertedBlock) {
	offsets := block.Stream
	index, wasPartial := m.FindPartialBatch(offsets)
	wasConsumed := m.Consumed[offsets.Name].ListGaps(offsets.OffsetRange) == nil
	if wasConsumed {
		m.ReconsumedAt = m.Index()
	}
	if block.IsReassigned {
		m.ReassignedAt = m.Index()
	}
	// A batch that returns dropped or voided rows was whole before.
	if wasPartial || block.IsPartial && !wasConsumed {
		var savedPartitions []string
		if wasPartial {
			savedPartitions = slices.Clone(m.PartialBatches[offsets.Name][index].SavedPartitions)
		}
		for _, partIndex := range block.Parts {
			savedPartitions = append(savedPartitions, insert.Parts[partIndex].Partition)
		}
		batch := NewPartialBatch(block.BlockIdentity, savedPartitions)
		m.setPartialBatch(batch, !block.IsPartial || len(batch.SavedPartitions) >= int(batch.PartitionCount))
	}
	m.addConsumed(offsets.Name, offsets.Tag, offsets.OffsetRange)
}
