package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// IsFenceInWindow reports whether an insert from before the last fence can be within window, at InsertClock.Seconds nowSeconds.
// A fence is an entry after which the same input can have other block IDs: a new FenceVersion, or the first with ClockSeconds.
func IsFenceInWindow(state *manifest.Manifest, window manifest.Window, nowSeconds uint64) bool {
	return !state.HasEntryClock || state.FenceSeconds != 0 && window.Includes(manifest.InsertClock{Seconds: state.FenceSeconds, Count: state.FenceCount}, state.GetClock(nowSeconds))
}

// HasInsertInWindow reports whether one of writes is of an insert without a token that is within window.
func HasInsertInWindow(state *manifest.Manifest, window manifest.Window, writes []manifest.BlockWrite) bool {
	return window != manifest.Window{} && slices.ContainsFunc(writes, func(write manifest.BlockWrite) bool {
		return manifest.Block{ID: write.ID, BlockIdentity: write.BlockIdentity}.HasContentID() && window.Includes(write.Clock, state.InsertClock)
	})
}

// mayContinueRetries reports whether block, which is outside the window of live, can follow retries that were refused within it.
func mayContinueRetries(state *manifest.Manifest, block manifest.Block, indexed, live []manifest.BlockWrite, now manifest.InsertClock) bool {
	return block.Window.Seconds != 0 && slices.ContainsFunc(state.Refusals, func(period manifest.RefusalPeriod) bool {
		isOfBlock := period.ID == block.ID || period.ID == block.StatementID
		if period.ID == (schema.BlockID{}) { // A Block.ID is refused only if some of its rows have to be written again.
			isOfBlock = block.StatementID != schema.BlockID{} || slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool { return isRemovedAttempt(state, write) })
		}
		return isOfBlock && now.Seconds <= period.EndSeconds && slices.ContainsFunc(live, func(write manifest.BlockWrite) bool {
			return matchesWrite(block, write) && block.Window.Includes(write.Clock, manifest.InsertClock{Seconds: period.StartSeconds, Count: now.Count})
		})
	})
}

// mayRepeatReloadedRows reports whether block can be within the window of rows among live that are only known to be older than their load.
func mayRepeatReloadedRows(state *manifest.Manifest, block manifest.Block, indexed, live []manifest.BlockWrite, now manifest.InsertClock) bool {
	return block.Window != manifest.Window{} && slices.ContainsFunc(live, func(write manifest.BlockWrite) bool {
		hasUnknownAge := write.HasUnknownAge || write.IsReloaded && block.Window.Includes(manifest.InsertClock{Seconds: state.RecordLossSeconds, Count: state.RecordLossCount}, now)
		if !hasUnknownAge || !matchesWrite(block, write) || findDroppedClock(state, write, indexed) != (manifest.InsertClock{}) {
			return false
		}
		loadIndex := slices.IndexFunc(indexed, func(other manifest.BlockWrite) bool { return other.Position == write.Position })
		return loadIndex < 0 || block.Window.Includes(indexed[loadIndex].Clock, now)
	})
}
