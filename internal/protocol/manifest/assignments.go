package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// GetRoutingKey returns the key of the block ID index that has the assignments of routingID, and a copy of each record
// with that routing ID and another block ID. It is its own inverse.
func GetRoutingKey(routingID schema.BlockID) schema.BlockID {
	routingID[len(routingID)-1] ^= 1
	return routingID
}

func (w *BlockWrite) isAssignment() bool { return len(w.Partitions) == 0 }

func (w *BlockWrite) isPending() bool {
	return !w.isAssignment() && IsPendingPartition(w.Partitions[0])
}

func (w *BlockWrite) isRoutingCopy() bool { return w.ID == GetRoutingKey(w.RoutingID) }

// Route is what the index of one shard says about one routing ID.
type Route struct {
	// Owner is that of the newest assignment, which is at AssignedAt. It is 0 if there is none, or that one is a release.
	Owner      int
	AssignedAt uint64
	// Stored holds the records of the rows that the shard stores.
	Stored []BlockWrite
	// HasRecords says that the shard stores rows of the ID, or has done so.
	HasRecords bool
}

// FindRoute evaluates the records under a routing ID and its routing key, in the index of shard. proposed holds those
// of entries after m.Head.
func (m *Manifest) FindRoute(shard int, routingID schema.BlockID, indexed, proposed []BlockWrite) Route {
	route := m.FindAssignment(indexed, proposed)
	isForeign := func(write BlockWrite) bool {
		return write.isAssignment() || write.isPending() || m.Placement.Shards.GetRoutingID(shard, write.ID, write.BlockIdentity) != routingID
	}
	route.Stored = slices.DeleteFunc(append(m.ListLiveWrites(indexed), proposed...), isForeign)
	route.HasRecords = slices.ContainsFunc(indexed, func(write BlockWrite) bool { return !isForeign(write) })
	return route
}

// FindAssignment returns the Owner and AssignedAt of the records under one routing key.
func (m *Manifest) FindAssignment(indexed, proposed []BlockWrite) (route Route) {
	for index, write := range slices.Concat(indexed, proposed) {
		isInHistory := index >= len(indexed) || m.Contains(write.Position) && write.Position.Epoch >= m.RebuiltIn
		if write.isAssignment() && isInHistory && write.Position.Index > route.AssignedAt {
			route.Owner, route.AssignedAt = write.Owner, write.Position.Index
		}
	}
	return route
}

// ListStoringParts returns the expected parts that have the rows of writes, which are live.
func (m *Manifest) ListStoringParts(writes []BlockWrite) (parts []Range) {
	for _, write := range writes {
		for _, id := range write.Partitions {
			partition := m.Partitions[id]
			start, _ := partition.FindParts(write.Position.Index, write.Position.Index)
			parts = append(parts, Range{Partition: id, Min: partition.Parts[start].Min, Max: partition.Parts[start].Max})
		}
	}
	return parts
}
