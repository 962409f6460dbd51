package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// originPrefixMask selects the bits that an insert inherits from the origin ID of a dropped attempt of uncertain age. The stored rows thus
// show that one can be the retry of the other, also after the index has deleted both records. A renumbered generation has the other bits.
const originPrefixMask uint64 = 0xffffffff_00000000

// mayHaveUnknownRetry reports whether indexed lacks the dropped attempt of a reloaded block, as it does after a loss of journals,
// and live has an insert of a client that can be within its window. That insert could not inherit the origin.
func mayHaveUnknownRetry(state *manifest.Manifest, block manifest.Block, indexed, live []manifest.BlockWrite) bool {
	isDroppedAttempt := func(write manifest.BlockWrite) bool {
		return block.Keys.HasOriginOf(write.Keys) && isRemovedAttempt(state, write)
	}
	return block.IsReloaded && block.Keys.OriginID != 0 && !slices.ContainsFunc(indexed, isDroppedAttempt) && slices.ContainsFunc(live, func(write manifest.BlockWrite) bool {
		clientWindow, sourceClock := write.GetWindow(), manifest.InsertClock{Seconds: uint64(block.SourceSeconds), Count: write.Clock.Count}
		return clientWindow != manifest.Window{} && (block.SourceSeconds == 0 || clientWindow.Includes(sourceClock, write.Clock))
	})
}

// hasUncertainAttempt reports whether block is from a backup or reloaded, and live has an origin ID with the prefix of that of block.
func hasUncertainAttempt(block manifest.Block, live []manifest.BlockWrite) bool {
	prefix := block.Keys.OriginID & originPrefixMask
	return prefix != 0 && (block.IsReloaded || block.OriginRule != manifest.IgnoreOrigin) &&
		slices.ContainsFunc(live, func(write manifest.BlockWrite) bool { return write.Keys.OriginID&originPrefixMask == prefix })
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
// If that attempt was dropped and has an uncertain age, it inherits only the prefix, so that a load of either beside the other is refused.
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
		return newest.Keys.OriginID&originPrefixMask | block.Keys.OriginID&^originPrefixMask, 0
	}
	return newest.Keys.OriginID, 0
}

// isRemovedAttempt reports whether write is a client's, in this history, and has lost rows.
func isRemovedAttempt(state *manifest.Manifest, write manifest.BlockWrite) bool {
	return !write.IsReloaded && state.HasRemovedRows(write)
}
