package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// mayHaveUnknownRetry reports whether live has an insert of a client that can be within the window of a reloaded block, and could not
// inherit its origin. Either indexed lacks the dropped attempt, as it does after a loss of journals, or the age of that was uncertain.
func mayHaveUnknownRetry(state *manifest.Manifest, block manifest.Block, indexed, live []manifest.BlockWrite) bool {
	if !block.IsReloaded || block.Keys.OriginID == 0 {
		return false
	}
	dropped := slices.DeleteFunc(slices.Clone(indexed), func(write manifest.BlockWrite) bool {
		return !block.Keys.HasOriginOf(write.Keys) || !isRemovedAttempt(state, write)
	})
	return slices.ContainsFunc(live, func(write manifest.BlockWrite) bool {
		clientWindow, sourceClock := write.GetWindow(), manifest.InsertClock{Seconds: uint64(block.SourceSeconds), Count: write.Clock.Count}
		switch {
		case clientWindow == manifest.Window{}:
			return false
		case len(dropped) == 0:
			return block.SourceSeconds == 0 || clientWindow.Includes(sourceClock, write.Clock)
		}
		return !block.Keys.HasOriginOf(write.Keys) && slices.ContainsFunc(dropped, func(attempt manifest.BlockWrite) bool {
			return attempt.Position.Index < write.Position.Index && clientWindow.Includes(attempt.Clock, write.Clock) &&
				!isCertainlyInside(state, write.Clock, clientWindow, attempt, indexed)
		})
	})
}

// matchesWrite reports whether write, which was found through an ID of block or of another such write, can belong to the insert of block.
func matchesWrite(block manifest.Block, write manifest.BlockWrite) bool {
	return write.HasContentOf(block.BlockIdentity) || block.HasContentID() && !slices.Contains(block.ListIDs(), write.ID)
}

// isOtherInsert reports whether write, which has the generation of a block from a backup, belongs to a distinct equal insert.
func isOtherInsert(state *manifest.Manifest, block manifest.Block, write manifest.BlockWrite, indexed []manifest.BlockWrite) bool {
	if write.Keys.OriginID != block.Keys.OriginID {
		return block.OriginRule != manifest.IgnoreOrigin
	}
	dropped, _ := findDroppedAttempt(state, write, indexed)
	return block.IsReloaded && !write.GetWindow().Includes(dropped.Clock, write.Clock)
}

// chooseOriginID returns the origin of a new block: that of the newest attempt within its window whose rows are all removed, or its own.
// It keeps its own too if that attempt was dropped and has an uncertain age, so that a load of its rows is refused and not skipped.
// Only its generation identifies an attempt without an origin, so minGeneration is that generation, and otherwise 0.
func chooseOriginID(state *manifest.Manifest, block manifest.Block, indexed, live []manifest.BlockWrite, now manifest.InsertClock) (originID uint64, minGeneration uint32) {
	newest, newestIndex := manifest.BlockIdentity{Keys: block.Keys}, uint64(0)
	for _, write := range indexed {
		isAttempt := isRemovedAttempt(state, write) && block.Window.Includes(write.Clock, now) &&
			matchesWrite(block, write) && (!block.IsPositional || write.ID == block.ID)
		isLive := func(other manifest.BlockWrite) bool { return other.Keys.HasOriginOf(write.Keys) }
		if isAttempt && write.Position.Index > newestIndex && !slices.ContainsFunc(live, isLive) {
			newest, newestIndex = write.BlockIdentity, write.Position.Index
		}
	}
	if newest.Keys.OriginID == 0 && !isRenumbered(newest.Generation) {
		return 0, newest.Generation
	}
	// Salvage returns the rows that a void has removed without a question, so it must find their retry.
	isRetried := func(write manifest.BlockWrite) bool {
		return write.Keys.HasOriginOf(newest.Keys) && isRemovedAttempt(state, write) &&
			(isCertainlyInside(state, now, block.Window, write, indexed) || state.ListLostPartitions(write) != nil)
	}
	if newest.Keys.OriginID != 0 && !slices.ContainsFunc(indexed, isRetried) {
		return block.Keys.OriginID, 0
	}
	return newest.Keys.OriginID, 0
}

// isRemovedAttempt reports whether write is a client's, in this history, and has lost rows.
func isRemovedAttempt(state *manifest.Manifest, write manifest.BlockWrite) bool {
	return !write.IsReloaded && state.HasRemovedRows(write)
}
