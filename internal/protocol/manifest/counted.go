package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// CountedInsert is one block ID of an insert whose rows in Partitions a backup lacks, although the views of the table keep them. A restore logs
// it, so that the views do not count a retry. It needs cluster format version 5.
type CountedInsert struct {
	BlockIdentity
	ID         schema.BlockID `cbor:"10,keyasint"`
	Partitions []string       `cbor:"11,keyasint"`
}

// ListDetachedThrough returns Partition.DetachedThrough of each partition with detached rows.
func (m *Manifest) ListDetachedThrough() map[string]uint64 {
	detachedThrough := map[string]uint64{}
	for id, partition := range m.Partitions {
		if partition.DetachedThrough != 0 {
			detachedThrough[id] = partition.DetachedThrough
		}
	}
	return detachedThrough
}

// DescribeCountedInsert returns what a backup needs of write, which can be no partition. detachedThrough is that of the backup's position.
func (m *Manifest) DescribeCountedInsert(write BlockWrite, detachedThrough map[string]uint64) CountedInsert {
	counted, voided := m.ListCountedPartitions(write)
	if counted = append(counted, voided...); !CountedWindow.Includes(write.Clock, m.InsertClock) {
		counted = nil
	}
	for _, id := range write.Partitions {
		isCovered := m.Views.StartIndex != 0 && write.Position.Index >= m.Views.StartIndex && m.Contains(write.Position)
		if isCovered && write.Position.Index <= detachedThrough[id] && !IsQueuePartition(id) && !slices.Contains(counted, id) {
			counted = append(counted, id)
		}
	}
	return CountedInsert{BlockIdentity: write.BlockIdentity, ID: write.ID, Partitions: counted}
}

func (e *Entry) getCountedWrites(clock InsertClock) (writes []BlockWrite) {
	for _, insert := range e.Counted {
		writes = append(writes, BlockWrite{ID: insert.ID, BlockIdentity: insert.BlockIdentity, Position: e.Position, Partitions: insert.Partitions, Clock: clock, IsCounted: true})
	}
	return writes
}
