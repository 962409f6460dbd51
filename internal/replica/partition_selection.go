package replica

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/column"
	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/inventory"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
	"lodestone.example/lodestone.git/internal/replica/partstore"
	"lodestone.example/lodestone.git/internal/storage/part"
)

// This file implements part.ReadOptions.SelectPartitions. A snapshot takes about 5 µs under the mutex for each partition that has
// changed, and late rows change thousands between two queries (journal/fragments.md).
//
// The caller selects from a list of partition IDs that can be outdated, and outside the mutex. The bounds of a partition depend only
// on its ID and the definition of the table, so the verdicts stay true. The snapshot also has every partition that the list lacks.

const (
	// Below minSelectablePartitionCount, a snapshot of all partitions costs less than a selection.
	minSelectablePartitionCount = 32
	// The list is replaced once snapshots have taken a partition that it lacks for each addedPartitionCostRatio that it has.
	addedPartitionCostRatio = 8
)

// partitionSelection is a result of part.ReadOptions.SelectPartitions.
type partitionSelection struct {
	keys    *part.Snapshot
	indexes []int
}

// partitionKeys is the list from which callers select. The mutex of the group guards it.
type partitionKeys struct {
	latest        *part.Snapshot // It is immutable, and can be nil.
	addedUseCount int            // The sum of len(addedIDs) over the snapshots since latest was set.

	addedIDs   []string // The partitions of comparison.inventory that comparison.keys lacks.
	comparison keyComparison
}

type keyComparison struct {
	keys        *part.Snapshot
	inventory   *inventory.Inventory
	changeCount uint64
}

// partitionBounds implements part.Partition.DeriveBounds.
type partitionBounds struct{ layout TableLayout }

func (b partitionBounds) derive(partitionID string, id schema.ColumnID) (minimum, maximum column.Vector, found bool) {
	if manifest.IsQueuePartition(partitionID) {
		return nil, nil, false
	}
	return b.layout.GetPartitionBounds(manifest.TrimCopyPrefix(partitionID), id)
}

// selectPartitions returns nil if the snapshot should have all partitions.
func (g *group) selectPartitions(options part.ReadOptions) *partitionSelection {
	if options.SelectPartitions == nil {
		return nil
	}
	var keys *part.Snapshot
	if g.readState(func() { keys = g.getPartitionKeys() }); keys == nil {
		return nil
	}
	indexes, err := options.SelectPartitions(keys)
	if err != nil || 2*len(indexes) > len(keys.Partitions) { // Whole snapshots reuse the work of each other.
		return nil
	}
	return &partitionSelection{keys, indexes}
}

// getPartitionKeys returns nil for a table with few partitions. It runs under the mutex.
func (g *group) getPartitionKeys() *part.Snapshot {
	local, k := g.machine.Inventory(), &g.lastSnapshot.keys
	if g.table == nil || g.layout == nil || local.CountPartitions() < minSelectablePartitionCount {
		*k = partitionKeys{}
		return nil
	}
	// A list with far more partitions than the table has outlived a drop.
	if k.latest != nil && addedPartitionCostRatio*k.addedUseCount < len(k.latest.Partitions) && len(k.latest.Partitions) < 2*local.CountPartitions() {
		return k.latest
	}
	ids, derive := local.ListPartitions(), partitionBounds{g.layout}.derive
	keys := &part.Snapshot{Table: g.table, Partitions: make([]*part.Partition, len(ids)), KeyBounds: &part.KeyBoundsCache{}}
	partitions := make([]part.Partition, len(ids))
	for index, id := range ids {
		partitions[index].ID, partitions[index].DeriveBounds, keys.Partitions[index] = id, derive, &partitions[index]
	}
	*k = partitionKeys{latest: keys, comparison: keyComparison{keys, local, local.CountListChanges()}}
	return keys
}

// listAddedIDs returns the partitions of local that keys lacks, in order. The result is valid until the next call.
func (k *partitionKeys) listAddedIDs(keys *part.Snapshot, local *inventory.Inventory) []string {
	if comparison := (keyComparison{keys, local, local.CountListChanges()}); comparison != k.comparison {
		k.comparison, k.addedIDs = comparison, k.addedIDs[:0]
		known := keys.Partitions
		for _, id := range local.ListPartitions() {
			for len(known) > 0 && known[0].ID != id && known[0].ID < id { // Equal IDs share their bytes, so the first comparison reads none.
				known = known[1:]
			}
			if len(known) > 0 && known[0].ID == id {
				known = known[1:]
			} else {
				k.addedIDs = append(k.addedIDs, id)
			}
		}
	}
	if keys == k.latest {
		k.addedUseCount += len(k.addedIDs)
	}
	return k.addedIDs
}

// acquireSelectedPartitions is acquirePartitions for the partitions of selection, and those that its list lacks.
func (g *group) acquireSelectedPartitions(selection *partitionSelection, index uint64, includesDetached bool) []*partstore.PartitionVersion {
	local := g.machine.Inventory()
	ids := column.MapSlice(selection.indexes, func(index int) string { return selection.keys.Partitions[index].ID })
	if addedIDs := g.lastSnapshot.keys.listAddedIDs(selection.keys, local); len(addedIDs) > 0 {
		ids = append(ids, addedIDs...)
		slices.Sort(ids)
	}
	versions := make([]*partstore.PartitionVersion, 0, len(ids))
	for _, id := range ids {
		if !local.IsListed(id) || !g.isVisiblePartition(id) {
			continue
		}
		if version := g.acquirePartition(g.machine.Manifest().Partitions[id], index, includesDetached); version != nil {
			versions = append(versions, version)
		}
	}
	return versions
}
