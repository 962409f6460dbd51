package manifest

import (
	"cmp"
	"slices"
)

// The record of removed rows keeps the clock and the origin of their insert, for a retry and for a replay of those rows.

// IsVoidedInsert reports whether a void has removed rows of the insert of block. indexed holds the records for its ID.
func (m *Manifest) IsVoidedInsert(block BlockIdentity, indexed []BlockWrite) bool {
	_, isVoided := m.FindVoidedWrite(block, indexed)
	return isVoided
}

// FindVoidedWrite returns the newest record in indexed of the insert of block from which a void has removed rows.
func (m *Manifest) FindVoidedWrite(block BlockIdentity, indexed []BlockWrite) (newest BlockWrite, isFound bool) {
	for _, write := range indexed {
		isVoided := block.isSameInsert(write.BlockIdentity) && m.hasRemovedRows(write) && slices.ContainsFunc(write.Partitions, func(id string) bool {
			rows, partition := write.getRange(id), m.Partitions[id]
			return partition != nil && slices.ContainsFunc(partition.Tombstones, func(tombstone Tombstone) bool {
				return tombstone.Voided && tombstone.Min <= rows.Max && rows.Min <= tombstone.Max
			})
		})
		if isVoided && write.Position.Index > newest.Position.Index {
			newest, isFound = write, true
		}
	}
	return newest, isFound
}

// isSameInsert reports whether two identities with one block ID belong to attempts or replays of one insert.
func (b BlockIdentity) isSameInsert(other BlockIdentity) bool {
	return other.Keys.OriginID == b.Keys.OriginID && (b.Keys.OriginID != 0 || other.Generation == b.Generation)
}

// HasInsertInWindow reports whether one of writes is of an insert without a token that is within window.
func (m *Manifest) HasInsertInWindow(window Window, writes []BlockWrite) bool {
	return window != Window{} && slices.ContainsFunc(writes, func(write BlockWrite) bool {
		return Block{ID: write.ID, BlockIdentity: write.BlockIdentity}.HasContentID() && window.includes(write.Clock, m.InsertClock)
	})
}

// mayHaveOtherClock reports whether findDroppedClock can give the reloaded rows of write the clock of a distinct equal insert.
// An earlier release gave that insert the same generation after a drop, and stored no window or origin ID for either.
func (m *Manifest) mayHaveOtherClock(write BlockWrite, window Window, indexed []BlockWrite) bool {
	if !write.IsReloaded || write.SourceIndex == 0 {
		return false
	}
	sourceIndex, sourceClock := m.findSourceAttempt(write, indexed)
	return slices.ContainsFunc(indexed, func(later BlockWrite) bool {
		return write.isSameInsert(later.BlockIdentity) && m.isRemovedAttempt(later) && later.getWindow() == Window{} &&
			cmp.Or(later.MinIndex, later.Position.Index) > sourceIndex && !window.includes(sourceClock, later.Clock)
	})
}

// findSourceAttempt returns the index and the clock of the attempt whose rows write replays, through any number of replays.
// If indexed lacks its record, index is an upper bound and clock is zero.
func (m *Manifest) findSourceAttempt(write BlockWrite, indexed []BlockWrite) (index uint64, clock InsertClock) {
	for write.SourceIndex != 0 {
		var source BlockWrite
		for _, other := range indexed {
			isEarlier := other.Position.Index <= write.SourceIndex && other.Position.Index < write.Position.Index
			if isEarlier && other.Position.Index > source.Position.Index && write.isSameInsert(other.BlockIdentity) && m.Contains(other.Position) {
				source = other
			}
		}
		if source.Position.Index == 0 {
			return write.SourceIndex, InsertClock{}
		}
		write = source
	}
	return write.Position.Index, write.Clock
}
