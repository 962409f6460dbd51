// Package window tells the retry of an insert without a token from a new, equal insert. It performs no I/O.
//
// Equal inserts share their block IDs. Those within one window of the shard's manifest.InsertClock share a generation
// and an origin ID too, which the rows keep through a drop, a salvage and the load of a backup.
//
// An equal insert is a duplicate if it is certainly inside the window, new if it is certainly outside, and otherwise refused.
//
// These rules are frozen: they get no new case. An insert that needs more has a token.
package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// MatchInsert selects the records of the insert of block among those of all equal inserts. See identity.DecideAt.
func MatchInsert(state *manifest.Manifest, now manifest.InsertClock, block manifest.Block, indexed, pending []manifest.BlockWrite) manifest.Match {
	indexed, pending = selectTokenWrites(block, indexed, pending)
	indexed, pending = selectWritesBeforeFence(state, block, indexed), selectWritesBeforeFence(state, block, pending)
	writes := listCandidates(state, now, block, indexed, pending)
	if mayHaveUnknownRetry(state, block, indexed, writes) {
		block.OriginRule = manifest.RefuseUnknownRetry
	}
	isReplay := block.Window == manifest.Window{}
	match := manifest.Match{Generation: chooseGeneration(state, block, writes, now), OriginID: block.Keys.OriginID}
	hasOrigin := func(write manifest.BlockWrite) bool { return isReplay && block.Keys.HasOriginOf(write.Keys) }
	hasOwnOrigin := slices.ContainsFunc(writes, hasOrigin)
	if !hasOwnOrigin && hasUncertainAttempt(block, writes) {
		return manifest.Match{Refusal: manifest.ConflictBlock}
	}
	var written manifest.BlockIdentity
	for _, write := range writes {
		switch {
		case write.Generation != match.Generation && !hasOrigin(write):
		case !hasOwnOrigin && (!matchesWrite(block, write) || isOtherInsert(state, block, write, indexed)):
			return manifest.Match{Refusal: manifest.ConflictBlock}
		case mayHaveOtherClock(state, write, block.Window, indexed):
			return manifest.Match{Refusal: manifest.AmbiguousBlock}
		default:
			match.Live, written = append(match.Live, write), write.BlockIdentity
		}
	}
	hasOwnID := slices.ContainsFunc(match.Live, func(write manifest.BlockWrite) bool { return write.ID == block.ID })
	isInside := func(write manifest.BlockWrite) bool {
		return isCertainlyInside(state, now, block.Window, write, indexed)
	}
	switch savedCount := len(manifest.ListWrittenPartitions(match.Live)); {
	case savedCount < max(int(written.PartitionCount), 1) && hasRenumberedCopy(block, writes),
		savedCount == 0 && mayHaveOtherAttempt(block, writes),
		savedCount > 0 && block.IsPositional && !hasOwnID:
		return manifest.Match{Refusal: manifest.ConflictBlock}
	case isReplay:
	case savedCount == 0 && hasUnconfirmedAttempt(block, writes):
		return manifest.Match{Refusal: manifest.ConflictBlock}
	case savedCount > 0 && !slices.ContainsFunc(match.Live, isInside):
		return manifest.Match{Refusal: manifest.AmbiguousBlock}
	case savedCount > 0:
		match.OriginID = written.Keys.OriginID
	case mayContinueRetries(state, now, block, indexed, writes):
		return manifest.Match{Refusal: manifest.AmbiguousBlock}
	default:
		originID, minGeneration := chooseOriginID(state, block, indexed, writes, now)
		match.OriginID, match.Generation = originID, max(match.Generation, minGeneration)
	}
	match.Attempts = slices.DeleteFunc(slices.Clone(indexed), func(write manifest.BlockWrite) bool {
		return isReplay && write.Generation != block.Generation || !block.Window.Includes(write.Clock, now)
	})
	return match
}

// selectWritesBeforeFence returns the records that block.BeforeFenceVersion selects. A replay can have rows of any earlier time.
func selectWritesBeforeFence(state *manifest.Manifest, block manifest.Block, writes []manifest.BlockWrite) []manifest.BlockWrite {
	if block.BeforeFenceVersion == 0 {
		return writes
	}
	fenceCount, isKnown := state.FindFenceCount(block.BeforeFenceVersion)
	return slices.DeleteFunc(slices.Clone(writes), func(write manifest.BlockWrite) bool {
		followsFence := write.Position.Index > state.Index() || write.Clock.Count > fenceCount
		return !isKnown || followsFence && !write.IsReplayed
	})
}

// listCandidates returns the records that have rows, each with the latest clock at which a client can have sent those.
func listCandidates(state *manifest.Manifest, now manifest.InsertClock, block manifest.Block, indexed, pending []manifest.BlockWrite) []manifest.BlockWrite {
	writes := append(state.ListLiveWrites(indexed), pending...)
	for index, write := range writes {
		writes[index].Clock = getLatestClock(state, write, indexed)
	}
	// Renumbered rows without an origin count as older than all others.
	return slices.DeleteFunc(writes, func(write manifest.BlockWrite) bool {
		return isRenumbered(write.Generation) && write.Keys.OriginID == 0 && !block.Window.Includes(manifest.InsertClock{}, now)
	})
}
