package identity

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/identity/window"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// Decide is DecideAt for the clock of the last entry of state, without entries in flight.
func Decide(state *manifest.Manifest, block manifest.Block, indexed []manifest.BlockWrite) (manifest.Verdict, []manifest.Range) {
	return DecideAt(state, state.InsertClock.Seconds, block, indexed, nil)
}

// DecideAt classifies block at InsertClock.Seconds nowSeconds. indexed holds the index's records for its IDs and for
// their aliases, and pending those of entries after state.Head. It also returns where the existing rows are.
func DecideAt(state *manifest.Manifest, nowSeconds uint64, block manifest.Block, indexed, pending []manifest.BlockWrite) (manifest.Verdict, []manifest.Range) {
	var match manifest.Match
	now := state.GetClock(nowSeconds)
	if GetKind(block) == Content {
		match = window.MatchInsert(state, now, block, indexed, pending)
	} else {
		match = matchUniqueID(state, block, indexed, pending)
	}
	if match.Refusal == manifest.AmbiguousBlock || mayRepeatDeletedRows(state, block, match.Live) {
		return manifest.Verdict{Kind: manifest.AmbiguousBlock, HasLostRows: hasLostPartition(state, indexed, pending)}, nil
	}
	if match.Refusal != 0 {
		return manifest.Verdict{Kind: match.Refusal, HasOtherSeed: match.HasOtherSeed}, nil
	}
	saved := manifest.ListWrittenPartitions(match.Live)
	verdict := manifest.Verdict{Kind: compareRows(block, match.Live, saved), Generation: match.Generation, OriginID: match.OriginID}
	switch verdict.Kind {
	case manifest.ConflictBlock:
		return manifest.Verdict{Kind: manifest.ConflictBlock}, nil
	case manifest.PartialBlock:
		verdict.SavedPartitions = saved
	}
	var existing []manifest.Range
	for _, write := range match.Live {
		for _, id := range write.Partitions {
			existing = append(existing, write.GetRange(id))
			if partition := state.Partitions[id]; partition != nil && write.Position.Index <= partition.DetachedThrough {
				if verdict.DetachedPartition != "" {
					verdict.OtherDetachedPartitions = append(verdict.OtherDetachedPartitions, verdict.DetachedPartition)
				}
				verdict.DetachedPartition = id
			}
		}
	}
	verdict.ExpiredPartitions, verdict.HasMovedExpiredRows = findExpiredRows(state, now, block, match.Attempts, saved)
	verdict.CountedPartitions, verdict.MayBeCounted = findCountedRows(state, block, match.Attempts, saved)
	return verdict, existing
}

// hasLostPartition reports whether the newest of the equal inserts with rows lacks a partition that no known drop or expiry has removed.
func hasLostPartition(state *manifest.Manifest, indexed, pending []manifest.BlockWrite) bool {
	writes := append(state.ListLiveWrites(indexed), pending...)
	if len(writes) == 0 || !state.HasLoss() {
		return false
	}
	newest := slices.MaxFunc(writes, func(a, b manifest.BlockWrite) int { return a.Position.Compare(b.Position) })
	for _, write := range indexed {
		if lost := state.ListLostPartitions(write); state.HasRemovedRows(write) {
			write.Partitions = slices.DeleteFunc(slices.Clone(write.Partitions), func(id string) bool { return slices.Contains(lost, id) })
			writes = append(writes, write)
		}
	}
	writes = slices.DeleteFunc(writes, func(write manifest.BlockWrite) bool {
		return write.Generation != newest.Generation && !write.Keys.HasOriginOf(newest.Keys)
	})
	return len(manifest.ListWrittenPartitions(writes)) < int(newest.PartitionCount)
}

// findCountedRows returns the sorted partitions, other than saved, whose rows of block the views keep. See manifest.Verdict for mayBeCounted.
func findCountedRows(state *manifest.Manifest, block manifest.Block, attempts []manifest.BlockWrite, saved []string) (partitions []string, mayBeCounted bool) {
	isReplayWithoutToken := block.HasContentID() && block.Window == manifest.Window{}
	isSaved := func(id string) bool { return slices.Contains(saved, id) }
	for _, write := range attempts {
		if !write.HasContentOf(block.BlockIdentity) {
			continue
		}
		counted, voided := state.ListCountedPartitions(write)
		mayBeCounted = mayBeCounted || len(slices.DeleteFunc(voided, isSaved)) > 0
		switch absent := slices.DeleteFunc(counted, isSaved); {
		case len(absent) == 0:
		case block.HasMovedFrom(write.BlockIdentity) || isReplayWithoutToken && !block.Keys.HasOriginOf(write.Keys):
			mayBeCounted = true
		default:
			partitions = append(partitions, absent...)
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions), mayBeCounted
}

// mayRepeatDeletedRows reports whether block has no token, and can be a new insert of rows that a DELETE has removed from live.
func mayRepeatDeletedRows(state *manifest.Manifest, block manifest.Block, live []manifest.BlockWrite) bool {
	return state.DeletedAt != 0 && block.Window != manifest.Window{} && !block.IsTokenLookup && slices.ContainsFunc(live, func(write manifest.BlockWrite) bool {
		isOlder := write.GetRange("").Min < state.DeletedAt || write.IsReplayed || write.IsReloaded
		return isOlder && !block.Keys.HasOriginOf(write.Keys)
	})
}

// matchUniqueID selects the records of a block whose ID belongs to one insert.
func matchUniqueID(state *manifest.Manifest, block manifest.Block, indexed, pending []manifest.BlockWrite) manifest.Match {
	hasOtherGeneration := func(write manifest.BlockWrite) bool { return write.Generation != block.Generation }
	live := slices.DeleteFunc(append(state.ListLiveWrites(indexed), pending...), hasOtherGeneration)
	if slices.ContainsFunc(live, func(write manifest.BlockWrite) bool { return !write.HasContentOf(block.BlockIdentity) }) {
		return manifest.Match{Refusal: manifest.ConflictBlock, HasOtherSeed: live[len(live)-1].MayHaveContentOf(block.BlockIdentity)}
	}
	return manifest.Match{Generation: block.Generation, Live: live, Attempts: slices.DeleteFunc(slices.Clone(indexed), hasOtherGeneration)}
}

// compareRows says what block adds to live, the records of its insert, which have rows in the partitions saved.
func compareRows(block manifest.Block, live []manifest.BlockWrite, saved []string) manifest.VerdictKind {
	if len(saved) == 0 {
		return manifest.NewBlock
	}
	switch written := live[len(live)-1].BlockIdentity; {
	case len(saved) >= int(written.PartitionCount):
		return manifest.DuplicateBlock
	case block.IsPositional && !block.HasAlias && !written.HasAlias && !block.ContentHash.HasValuesOf(written.ContentHash):
		return manifest.ConflictBlock // The columns have changed, so these are not the absent rows.
	case block.HasMovedFrom(written):
		return manifest.MovedBlock
	}
	return manifest.PartialBlock
}

// findExpiredRows returns the sorted partitions, other than saved, in which the TTL has dropped rows of attempts.
// hasMoved says that block can have those rows in other partitions.
func findExpiredRows(state *manifest.Manifest, now manifest.InsertClock, block manifest.Block, attempts []manifest.BlockWrite, saved []string) (partitions []string, hasMoved bool) {
	for _, write := range attempts {
		if write.HasContentOf(block.BlockIdentity) {
			absent := slices.DeleteFunc(state.ListExpiredPartitions(write, now), func(id string) bool { return slices.Contains(saved, id) })
			partitions, hasMoved = append(partitions, absent...), hasMoved || len(absent) > 0 && block.HasMovedFrom(write.BlockIdentity)
		}
	}
	slices.Sort(partitions)
	return slices.Compact(partitions), hasMoved
}
