package window

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// mayContinueRetries reports whether block, which is outside the window of live, can follow retries that were refused within it.
// See manifest.RefusalPeriod.
func mayContinueRetries(state *manifest.Manifest, now manifest.InsertClock, block manifest.Block, indexed, live []manifest.BlockWrite) bool {
	if block.Window.Seconds == 0 {
		return false
	}
	// A retry is refused only for its source, or if some of its rows have to be written again.
	hasSource := block.StatementID != schema.BlockID{}
	hasRemovedRows := slices.ContainsFunc(indexed, func(write manifest.BlockWrite) bool { return isRemovedAttempt(state, write) })
	startSeconds := now.Seconds // Of the oldest series of refusals that can continue.
	for _, period := range state.Refusals {
		isOfBlock := period.ID == block.ID || period.ID == block.StatementID
		if period.ID == (schema.BlockID{}) {
			isOfBlock = hasSource || hasRemovedRows
		}
		if isOfBlock && now.Seconds <= period.EndSeconds {
			startSeconds = min(startSeconds, period.StartSeconds)
		}
	}
	followsRecordLoss := startSeconds <= state.RecordLossSeconds+block.Window.Seconds
	return slices.ContainsFunc(live, func(write manifest.BlockWrite) bool {
		start := manifest.InsertClock{Seconds: startSeconds, Count: now.Count}
		if followsRecordLoss && precedesRecordLoss(state, write) && (hasSource || isIncomplete(write, live)) {
			start.Seconds = 0 // The lost entries can have had the beginning of the series.
		}
		return start.Seconds < now.Seconds && matchesWrite(block, write) && block.Window.Includes(write.Clock, start)
	})
}

// isIncomplete reports whether live lacks a partition of the insert of write.
func isIncomplete(write manifest.BlockWrite, live []manifest.BlockWrite) bool {
	hasOtherGeneration := func(other manifest.BlockWrite) bool { return other.Generation != write.Generation }
	return len(manifest.ListWrittenPartitions(slices.DeleteFunc(slices.Clone(live), hasOtherGeneration))) < int(write.PartitionCount)
}
