package manifest

import "slices"

// ChangesVisibility reports whether the entry can drop, delete, void, detach or attach rows.
func (e *Entry) ChangesVisibility() bool {
	if e.Change == nil {
		return len(e.Drop)+len(e.Void) > 0 || e.Dequeue != nil
	}
	return len(e.Change.Detached)+len(e.Change.Expired) > 0 || slices.ContainsFunc(e.Change.Operations, func(o PartitionOperation) bool { return o.ChangesRows(o.Partition) })
}

// HasSameVisibility reports whether it is certain that no entry since ancestor has dropped, voided, detached or attached rows.
func (m *Manifest) HasSameVisibility(ancestor *Manifest) bool {
	for id, partition := range m.Partitions {
		var tombstones []Tombstone
		if previous := ancestor.Partitions[id]; previous != nil {
			tombstones = previous.Tombstones
		}
		if !slices.Equal(partition.Tombstones, tombstones) {
			return false
		}
	}
	return m.Version == ancestor.Version
}
