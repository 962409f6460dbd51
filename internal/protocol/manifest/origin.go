package manifest

import "slices"

// OriginRule says what a replayed block does if an equal insert with another schema.InsertKeys.OriginID has its generation.
type OriginRule uint8

// The origin rules.
const (
	IgnoreOrigin      OriginRule = iota // The block is a duplicate: a retry on the other branch of a fork has inherited no origin.
	RefuseOtherOrigin                   // The block is a conflict.
	KeepBothOrigins                     // The block is renumbered.
	// RefuseUnknownRetry is RefuseOtherOrigin for a block that a forced restore can have lost, so that its retry has another origin.
	// If a drop has freed the generations since, every equal insert of a client is a conflict.
	RefuseUnknownRetry
)

// chooseReplayedGeneration returns the generation under which writes have rows of block, or under which it is to be written.
func chooseReplayedGeneration(block Block, writes []BlockWrite) uint32 {
	if index := slices.IndexFunc(writes, block.isOriginOf); index >= 0 {
		return writes[index].Generation
	}
	isTaken := slices.ContainsFunc(writes, func(write BlockWrite) bool { return write.Generation == block.Generation })
	if isTaken && block.OriginRule == KeepBothOrigins && block.Keys.OriginID != 0 {
		return renumberedBit | uint32(block.Keys.OriginID)
	}
	clientIndex := slices.IndexFunc(writes, func(write BlockWrite) bool { return write.getWindow() != Window{} })
	if !isTaken && block.OriginRule == RefuseUnknownRetry && block.IsReloaded && clientIndex >= 0 {
		return writes[clientIndex].Generation
	}
	return block.Generation
}

// mayHaveUnknownRetry reports whether indexed lacks the dropped attempt of a reloaded block, as it does after a loss of journals,
// and live has an insert of a client that can be within its window. That insert could not inherit the origin.
func (m *Manifest) mayHaveUnknownRetry(block Block, indexed, live []BlockWrite) bool {
	isDroppedAttempt := func(write BlockWrite) bool { return block.isOriginOf(write) && m.isRemovedAttempt(write) }
	return block.IsReloaded && block.Keys.OriginID != 0 && !slices.ContainsFunc(indexed, isDroppedAttempt) && slices.ContainsFunc(live, func(write BlockWrite) bool {
		window, sourceClock := write.getWindow(), InsertClock{Seconds: uint64(block.SourceSeconds), Count: write.Clock.Count}
		return window != Window{} && (block.SourceSeconds == 0 || window.includes(sourceClock, write.Clock))
	})
}

func (b Block) isOriginOf(write BlockWrite) bool { return b.Keys.HasOriginOf(write.Keys) }

// matchesWrite reports whether write, which was found through an ID of b or of another such write, can belong to the insert of b.
func (b Block) matchesWrite(write BlockWrite) bool {
	return write.HasContentOf(b.BlockIdentity) || b.HasContentID() && !slices.Contains(b.ListIDs(), write.ID)
}

// isOtherInsert reports whether write, which has the generation of a block from a backup, belongs to a distinct equal insert.
func (m *Manifest) isOtherInsert(block Block, write BlockWrite, indexed []BlockWrite) bool {
	if write.Keys.OriginID != block.Keys.OriginID {
		return block.OriginRule != IgnoreOrigin
	}
	return block.IsReloaded && !write.getWindow().includes(m.findDroppedClock(write, indexed), write.Clock)
}

// chooseOriginID returns the origin of a new block: that of the newest attempt within its window whose rows are all removed, or its own.
// Only its generation identifies an attempt without an origin, so minGeneration is that generation, and otherwise 0.
func (m *Manifest) chooseOriginID(block Block, indexed, live []BlockWrite, now InsertClock) (originID uint64, minGeneration uint32) {
	newest, newestIndex := BlockIdentity{Keys: block.Keys}, uint64(0)
	for _, write := range indexed {
		isAttempt := m.isRemovedAttempt(write) && block.Window.includes(write.Clock, now) &&
			block.matchesWrite(write) && (!block.IsPositional || write.ID == block.ID)
		isLive := func(other BlockWrite) bool { return other.Keys.HasOriginOf(write.Keys) }
		if isAttempt && write.Position.Index > newestIndex && !slices.ContainsFunc(live, isLive) {
			newest, newestIndex = write.BlockIdentity, write.Position.Index
		}
	}
	if newest.Keys.OriginID == 0 && !newest.isRenumbered() {
		return 0, newest.Generation
	}
	return newest.Keys.OriginID, 0
}

// isRemovedAttempt reports whether write is a client's, in this history, and has lost rows.
func (m *Manifest) isRemovedAttempt(write BlockWrite) bool {
	return !write.IsReloaded && m.hasRemovedRows(write)
}

// hasRemovedRows reports whether write is in this history, and has lost rows.
func (m *Manifest) hasRemovedRows(write BlockWrite) bool {
	return m.Contains(write.Position) && !write.isOlderThan(m.RebuiltIn) &&
		slices.ContainsFunc(write.Partitions, func(id string) bool { return m.isRemoved(write.getRange(id)) })
}
