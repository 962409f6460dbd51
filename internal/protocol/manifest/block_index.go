package manifest

import "slices"

// These functions say what a record of the block ID index means in the history of a manifest.

// expiredWindow is how long after an insert its retry is recognized although the TTL has dropped its rows.
var expiredWindow = Window{Seconds: 24 * 60 * 60}

// ListExpiredPartitions returns the partitions in which the TTL has dropped the rows of write, within expiredWindow.
func (m *Manifest) ListExpiredPartitions(write BlockWrite, now InsertClock) (expired []string) {
	if !m.Contains(write.Position) || write.isOlderThan(m.RebuiltIn) || !expiredWindow.Includes(write.Clock, now) {
		return nil
	}
	for _, id := range write.Partitions {
		if tombstone, _ := m.FindTombstone(id, write.Position.Index); tombstone.IsExpired {
			expired = append(expired, id)
		}
	}
	return expired
}

// ListLiveWrites returns the records of this history, without the partitions whose rows are dropped or voided.
func (m *Manifest) ListLiveWrites(indexed []BlockWrite) (live []BlockWrite) {
	for _, write := range indexed {
		write.Partitions = slices.DeleteFunc(slices.Clone(write.Partitions), func(id string) bool { return m.isRemoved(write.GetRange(id)) })
		// A history from part files can lack the rows of an older entry, so only the records from its files count.
		if m.Contains(write.Position) && !write.isOlderThan(m.RebuiltIn) && len(write.Partitions) > 0 && !write.IsCounted {
			live = append(live, write)
		}
	}
	return live
}

// HasRemovedRows reports whether write is in this history, and has lost rows.
func (m *Manifest) HasRemovedRows(write BlockWrite) bool {
	return m.Contains(write.Position) && !write.isOlderThan(m.RebuiltIn) &&
		slices.ContainsFunc(write.Partitions, func(id string) bool { return m.isRemoved(write.GetRange(id)) })
}

// ListLostPartitions returns the partitions in which a void, and no drop or expiry, has removed the rows of write.
func (m *Manifest) ListLostPartitions(write BlockWrite) (lost []string) {
	if !m.HasRemovedRows(write) {
		return nil
	}
	for _, id := range write.Partitions {
		rows, partition := write.GetRange(id), m.Partitions[id]
		isVoid := func(t Tombstone) bool { return t.Voided && rows.Overlaps(id, t.Min, t.Max) }
		if tombstone, isFound := m.FindTombstone(id, rows.Max); partition != nil && m.isRemoved(rows) && (!isFound || tombstone.Voided) && slices.ContainsFunc(partition.Tombstones, isVoid) {
			lost = append(lost, id)
		}
	}
	return lost
}

// PrecedesVoid reports whether write can be from before the last void.
func (m *Manifest) PrecedesVoid(write BlockWrite) bool { return write.GetRange("").Min < m.VoidedAt }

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

// FindTombstone returns the tombstone that contains block number index of a partition.
func (m *Manifest) FindTombstone(partitionID string, index uint64) (Tombstone, bool) {
	if partition := m.Partitions[partitionID]; partition != nil {
		return partition.FindTombstone(index, index)
	}
	return Tombstone{}, false
}
