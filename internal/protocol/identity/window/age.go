package window

import (
	"math"
	"slices"

	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// The clock of a record gives a lower bound of the age of its insert, so an insert that it places outside the window is
// certainly outside. isCertainlyInside holds the upper bound. Between the two, an equal insert is ambiguous.

// getLatestClock returns the latest clock at which a client can have sent the rows of write.
func getLatestClock(state *manifest.Manifest, write manifest.BlockWrite, indexed []manifest.BlockWrite) manifest.InsertClock {
	if !write.IsReloaded {
		return write.Clock
	}
	if dropped, isFound := findDroppedAttempt(state, write, indexed); isFound {
		return dropped.Clock
	}
	if write.HasUnknownAge {
		return write.Clock
	}
	// The index has deleted the record of the attempt after its window, unless it has lost it before.
	return manifest.InsertClock{Seconds: min(write.Clock.Seconds, state.RecordLossSeconds), Count: min(write.Clock.Count, state.RecordLossCount)}
}

// isCertainlyInside reports whether a client has sent the rows of write within window, whatever the log has missed.
func isCertainlyInside(state *manifest.Manifest, now manifest.InsertClock, window manifest.Window, write manifest.BlockWrite, indexed []manifest.BlockWrite) bool {
	if window.Count == 0 && window.Seconds >= math.MaxUint32 {
		return true // This window never ends.
	}
	if write.Position.Index > state.Index() && !write.IsReplayed {
		return true // The entry is in flight, and gets its clock when it is applied.
	}
	if write.IsReloaded {
		var isFound bool
		if write, isFound = findDroppedAttempt(state, write, indexed); !isFound {
			return false
		}
	}
	// A replay has the clock of the replay. A part file does not count the inserts that were dropped.
	if write.IsReplayed || write.MinIndex != 0 || precedesRecordLoss(state, write) {
		return false
	}
	if epochCount := state.CountEpochsAfter(write.Position.Epoch); epochCount > 0 && window.Seconds != 0 {
		ageSeconds := now.Seconds - min(write.Clock.Seconds, now.Seconds)
		now.Seconds += getMaxUnloggedSeconds(max(window.Seconds, write.WindowSeconds), ageSeconds, uint64(epochCount))
		if write.GetWindow() != (manifest.Window{}) && write.WindowSeconds < window.Seconds && now.Seconds > write.Clock.Seconds+write.WindowSeconds {
			return false // The window was shorter, and no leader has logged the time after its end.
		}
	}
	return window.Includes(write.Clock, now)
}

// precedesRecordLoss reports whether the history can lack inserts, time or refusals that have followed write.
func precedesRecordLoss(state *manifest.Manifest, write manifest.BlockWrite) bool {
	return state.RecordLossCount != 0 && write.Clock.Count <= state.RecordLossCount
}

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
