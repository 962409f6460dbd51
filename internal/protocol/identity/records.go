package identity

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// IsObsolete reports whether every row of the given records has been dropped, so that the index can delete them.
// The records of voided rows stay, because they identify a staged file that has those rows. So do those within their own
// window, expiredWindow or manifest.CountedWindow.
func IsObsolete(state *manifest.Manifest, writes []manifest.BlockWrite) bool {
	for _, write := range writes {
		if write.IsCounted { // A staging table has no views yet.
			if manifest.CountedWindow.Includes(write.Clock, state.InsertClock) {
				return false
			}
			continue
		}
		if window := write.GetWindow(); window != (manifest.Window{}) && window.Includes(write.Clock, state.InsertClock) || state.ListExpiredPartitions(write, state.InsertClock) != nil {
			return false
		}
		if counted, voided := state.ListCountedPartitions(write); len(counted)+len(voided) > 0 && manifest.CountedWindow.Includes(write.Clock, state.InsertClock) {
			return false
		}
		for _, partition := range write.Partitions {
			if tombstone, found := state.FindTombstone(partition, write.Position.Index); !found || tombstone.Voided || !state.Contains(write.Position) {
				return false
			}
		}
	}
	return true
}

// ListRepeatedParts takes the records about one block ID, and returns each part that has rows of it which a later part
// has too, or contradicts. Only a history from part files has such parts: they are from two branches of a fork.
func ListRepeatedParts(state *manifest.Manifest, writes []manifest.BlockWrite) (repeated []manifest.Range) {
	if len(writes) < 2 {
		return nil
	}
	writes = state.ListLiveWrites(writes)
	for _, write := range writes {
		for _, id := range write.Partitions {
			partition := cmp.Or(state.Partitions[id], &manifest.Partition{})
			start, end := partition.FindParts(write.Position.Index, write.Position.Index)
			if start < end && slices.ContainsFunc(writes, func(later manifest.BlockWrite) bool {
				isLater := cmp.Or(cmp.Compare(later.Position.Index, partition.Parts[start].Max), cmp.Compare(slices.Min(later.Partitions), id)) > 0
				return isLater && (later.Generation == write.Generation || later.Keys.HasOriginOf(write.Keys)) &&
					(slices.Contains(later.Partitions, id) || later.HasMovedFrom(write.BlockIdentity) || !later.HasContentOf(write.BlockIdentity))
			}) {
				repeated = append(repeated, manifest.Range{Partition: id, Min: partition.Parts[start].Min, Max: partition.Parts[start].Max})
			}
		}
	}
	return repeated
}
