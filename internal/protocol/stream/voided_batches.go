package stream

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// VoidedBatches finds by their offsets the batches from which a void can have removed rows. The block ID index finds only a batch
// with the same boundaries, so one scan of it fills this set. The set stays complete until the next void.
type VoidedBatches struct {
	voids  map[string][]manifest.Tombstone // By partition.
	byName map[string][]voidedBatch
}

type voidedBatch struct {
	schema.OffsetRange
	id schema.BlockID
}

// NewVoidedBatches returns the empty set for the voids of state, which it does not retain. If NeedsScan, the caller then
// passes the records of each block ID to AddRecords.
func NewVoidedBatches(state *manifest.Manifest) *VoidedBatches {
	v := &VoidedBatches{voids: map[string][]manifest.Tombstone{}, byName: map[string][]voidedBatch{}}
	for id, partition := range state.Partitions {
		for _, tombstone := range partition.Tombstones {
			if tombstone.Voided {
				v.voids[id] = append(v.voids[id], tombstone)
			}
		}
	}
	return v
}

// NeedsScan is false once drops have replaced every void.
func (v *VoidedBatches) NeedsScan() bool { return len(v.voids) > 0 }

// Reset discards the records of a scan that has failed.
func (v *VoidedBatches) Reset() { clear(v.byName) }

// AddRecords takes the records of one block ID.
func (v *VoidedBatches) AddRecords(writes []manifest.BlockWrite) {
	if index := slices.IndexFunc(writes, v.isVoidedBatch); index >= 0 {
		offsets := writes[index].Stream
		v.byName[offsets.Name] = append(v.byName[offsets.Name], voidedBatch{offsets.OffsetRange, writes[index].ID})
	}
}

func (v *VoidedBatches) isVoidedBatch(write manifest.BlockWrite) bool {
	return !write.Stream.IsZero() && slices.ContainsFunc(write.Partitions, func(id string) bool {
		return slices.ContainsFunc(v.voids[id], func(void manifest.Tombstone) bool { return write.GetRange(id).Overlaps(id, void.Min, void.Max) })
	})
}

// FindLostOffsets returns the smallest range with each of offsets whose batch still lacks voided rows in state, or zero.
// findWrites returns the applied and the proposed records of a block ID.
func (v *VoidedBatches) FindLostOffsets(state *manifest.Manifest, offsets schema.StreamRange,
	findWrites func(schema.BlockID) (indexed, pending []manifest.BlockWrite, err error),
) (lost schema.OffsetRange, err error) {
	for _, batch := range v.byName[offsets.Name] {
		shared := batch.Intersect(offsets.OffsetRange)
		if shared.IsEmpty() || lost.From <= shared.From && shared.To <= lost.To {
			continue
		}
		indexed, pending, err := findWrites(batch.id)
		if err != nil {
			return schema.OffsetRange{}, err
		}
		saved := manifest.ListWrittenPartitions(append(state.ListLiveWrites(indexed), pending...))
		switch {
		case !slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool { return lacksVoidedRows(state, write, saved) }):
		case lost.IsEmpty():
			lost = shared
		default:
			lost = schema.OffsetRange{From: min(lost.From, shared.From), To: max(lost.To, shared.To)}
		}
	}
	return lost, nil
}

// lacksVoidedRows reports whether a void has removed a partition of write that is not among savedPartitions, and no offsets were reassigned since.
func lacksVoidedRows(state *manifest.Manifest, write manifest.BlockWrite, savedPartitions []string) bool {
	return write.Position.Index >= state.ReassignedAt &&
		slices.ContainsFunc(state.ListLostPartitions(write), func(id string) bool { return !slices.Contains(savedPartitions, id) })
}
