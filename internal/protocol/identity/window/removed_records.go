package window

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The record of removed rows keeps the clock and the origin of their insert, for a retry and for a replay of those rows.

// FindVoidedWrite returns the newest record in indexed of the insert of block from which a void has removed rows.
func FindVoidedWrite(state *manifest.Manifest, block manifest.BlockIdentity, indexed []manifest.BlockWrite) (newest manifest.BlockWrite, isFound bool) {
	for _, write := range indexed {
		isVoided := isSameInsert(block, write.BlockIdentity) && state.HasRemovedRows(write) && slices.ContainsFunc(write.Partitions, func(id string) bool {
			rows, partition := write.GetRange(id), state.Partitions[id]
			return partition != nil && slices.ContainsFunc(partition.Tombstones, func(tombstone manifest.Tombstone) bool {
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
func isSameInsert(block, other manifest.BlockIdentity) bool {
	return other.Keys.OriginID == block.Keys.OriginID && (block.Keys.OriginID != 0 || other.Generation == block.Generation)
}

// mayHaveOtherClock reports whether findDroppedAttempt can give the reloaded rows of write the clock of a distinct equal insert.
// An earlier release gave that insert the same generation after a drop, and stored no window or origin ID for either.
func mayHaveOtherClock(state *manifest.Manifest, write manifest.BlockWrite, window manifest.Window, indexed []manifest.BlockWrite) bool {
	if !write.IsReloaded || write.SourceIndex == 0 {
		return false
	}
	sourceIndex, sourceClock := findSourceAttempt(state, write, indexed)
	return slices.ContainsFunc(indexed, func(later manifest.BlockWrite) bool {
		return isSameInsert(write.BlockIdentity, later.BlockIdentity) && isRemovedAttempt(state, later) && later.GetWindow() == manifest.Window{} &&
			cmp.Or(later.MinIndex, later.Position.Index) > sourceIndex && !window.Includes(sourceClock, later.Clock)
	})
}

// findSourceAttempt returns the index and the clock of the attempt whose rows write replays, through any number of replays.
// If indexed lacks its record, index is an upper bound and clock is zero.
func findSourceAttempt(state *manifest.Manifest, write manifest.BlockWrite, indexed []manifest.BlockWrite) (index uint64, clock manifest.InsertClock) {
	for write.SourceIndex != 0 {
		var source manifest.BlockWrite
		for _, other := range indexed {
			isEarlier := other.Position.Index <= write.SourceIndex && other.Position.Index < write.Position.Index
			if isEarlier && other.Position.Index > source.Position.Index && isSameInsert(write.BlockIdentity, other.BlockIdentity) && state.Contains(other.Position) {
				source = other
			}
		}
		if source.Position.Index == 0 {
			return write.SourceIndex, manifest.InsertClock{}
		}
		write = source
	}
	return write.Position.Index, write.Clock
}

// findDroppedAttempt returns the record of the last attempt of the insert of write whose rows were then removed. indexed keeps
// each until its window has ended.
func findDroppedAttempt(state *manifest.Manifest, write manifest.BlockWrite, indexed []manifest.BlockWrite) (dropped manifest.BlockWrite, isFound bool) {
	for _, other := range indexed {
		if isSameInsert(write.BlockIdentity, other.BlockIdentity) && isRemovedAttempt(state, other) && other.Clock.Count >= dropped.Clock.Count {
			dropped, isFound = other, true
		}
	}
	return dropped, isFound
}
