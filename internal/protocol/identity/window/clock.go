package window

import (
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// clockEntriesPerWindow bounds the entries that only log the clock, and the share of a window that a crash can leave unlogged.
const clockEntriesPerWindow = 60

// GetLogInterval returns the seconds after which a leader logs its clock, while a window of windowSeconds is open.
func GetLogInterval(windowSeconds uint64) uint64 { return windowSeconds / clockEntriesPerWindow }

// getMaxUnloggedSeconds bounds the time that one epoch can have counted without its successor knowing. The added second
// covers the fraction that an entry omits, and the entry that was in flight.
func getMaxUnloggedSeconds(windowSeconds uint64) uint64 {
	return max(GetLogInterval(windowSeconds), 1) + 1
}

// IsClockEntryDue reports whether state has an open time window, and lags nowSeconds by minLagSeconds or the rest of that window.
func IsClockEntryDue(state *manifest.Manifest, nowSeconds, minLagSeconds uint64) bool {
	loggedAge, lagSeconds := state.InsertClock.Seconds-state.WindowStartSeconds, nowSeconds-state.InsertClock.Seconds
	isOpen := state.WindowSeconds != 0 && loggedAge <= state.WindowSeconds
	return isOpen && (lagSeconds >= max(minLagSeconds, 1) || loggedAge+lagSeconds > state.WindowSeconds)
}
