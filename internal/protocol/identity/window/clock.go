package window

import (
	"lodestone.example/lodestone.git/internal/protocol/manifest"
)

// clockEntriesPerWindow bounds the entries that only log the clock, and the share of a window that a crash can leave unlogged.
const clockEntriesPerWindow = 60

// GetLogInterval returns the most seconds after which a leader logs its clock, while a window of windowSeconds is open.
func GetLogInterval(windowSeconds uint64) uint64 { return windowSeconds / clockEntriesPerWindow }

// GetMaxLag returns the seconds by which a leader lets the log lag its clock, which has run for epochSeconds in its epoch.
// The intervals double up to GetLogInterval, so that many short epochs cannot hide more time than they have logged.
func GetMaxLag(windowSeconds, epochSeconds uint64) uint64 {
	return min(GetLogInterval(windowSeconds), epochSeconds/2)
}

// getMaxUnloggedSeconds bounds the time that epochCount ended epochs have counted without logging it, since an entry that is
// ageSeconds old. The constants cover the fraction of a second that an entry omits, and the entry that was in flight.
func getMaxUnloggedSeconds(windowSeconds, ageSeconds, epochCount uint64) uint64 {
	epochSeconds := max(GetLogInterval(windowSeconds), 1) + 1
	return min(epochCount*epochSeconds, epochSeconds+ageSeconds+3*epochCount)
}

// IsClockEntryDue reports whether state has an open time window, and lags nowSeconds by minLagSeconds or the rest of that window.
func IsClockEntryDue(state *manifest.Manifest, nowSeconds, minLagSeconds uint64) bool {
	loggedAge, lagSeconds := state.InsertClock.Seconds-state.WindowStartSeconds, nowSeconds-state.InsertClock.Seconds
	isOpen := state.WindowSeconds != 0 && loggedAge <= state.WindowSeconds
	return isOpen && (lagSeconds >= max(minLagSeconds, 1) || loggedAge+lagSeconds > state.WindowSeconds)
}
