package window

import (
	"cmp"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// chooseGeneration returns the newest generation of an ID of block if it is within its window, and otherwise an unused one.
func chooseGeneration(state *manifest.Manifest, block manifest.Block, writes []manifest.BlockWrite, now manifest.InsertClock) (generation uint32) {
	if block.Window == (manifest.Window{}) {
		return chooseReplayedGeneration(block, writes)
	}
	slices.SortFunc(writes, func(a, b manifest.BlockWrite) int {
		return cmp.Or(cmp.Compare(b.Generation, a.Generation), cmp.Compare(b.Clock.Count, a.Clock.Count), cmp.Compare(b.Position.Index, a.Position.Index))
	})
	for _, id := range block.ListIDs() {
		// A drop frees the generations, so a reloaded one can be older than a lower one.
		index := slices.IndexFunc(writes, func(write manifest.BlockWrite) bool {
			isOrdered := !write.IsReloaded && !isRenumbered(write.Generation)
			return write.ID == id && matchesWrite(block, write) && (isOrdered || block.Window.Includes(write.Clock, now))
		})
		if index >= 0 && (writes[index].Position.Index > state.Index() || block.Window.Includes(writes[index].Clock, now)) {
			return writes[index].Generation
		}
	}
	for _, write := range writes {
		if !isRenumbered(write.Generation) { // A renumbered generation has no successor.
			return write.Generation + 1
		}
	}
	return 0
}

// chooseReplayedGeneration returns the generation under which writes have rows of block, or under which it is to be written.
func chooseReplayedGeneration(block manifest.Block, writes []manifest.BlockWrite) uint32 {
	if index := slices.IndexFunc(writes, func(write manifest.BlockWrite) bool { return block.Keys.HasOriginOf(write.Keys) }); index >= 0 {
		return writes[index].Generation
	}
	isTaken := slices.ContainsFunc(writes, func(write manifest.BlockWrite) bool { return write.Generation == block.Generation })
	if isTaken && block.OriginRule == manifest.KeepBothOrigins && block.Keys.OriginID != 0 {
		return renumberedBit | uint32(block.Keys.OriginID)
	}
	clientIndex := slices.IndexFunc(writes, func(write manifest.BlockWrite) bool { return write.GetWindow() != manifest.Window{} })
	if !isTaken && block.OriginRule == manifest.RefuseUnknownRetry && block.IsReloaded && clientIndex >= 0 {
		return writes[clientIndex].Generation
	}
	return block.Generation
}
