package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// A retry can be refused while its shard takes other inserts, so that the window passes. An equal insert is then either
// the next retry or a new insert. The log records such refusals, so that it is neither stored nor discarded.

// maxRefusalPeriods bounds Summary.Refusals. Beyond it, IDs share one period.
const maxRefusalPeriods = 256

// RefusalPeriod is the span of InsertClock.Seconds from the first of a series of refusals to a window after the last.
type RefusalPeriod struct {
	_ struct{} `cbor:",toarray"`
	// ID is the Block.ID or Block.StatementID of the refused attempts, or zero in the shared period.
	ID                       schema.BlockID
	StartSeconds, EndSeconds uint64
}

// addRefusal extends the period of added.ID or begins one, and forgets those that have ended.
func (m *Manifest) addRefusal(added RefusalPeriod) {
	periods := slices.DeleteFunc(slices.Clone(m.Refusals), func(period RefusalPeriod) bool { return period.EndSeconds < added.StartSeconds })
	hasID := func(period RefusalPeriod) bool { return period.ID == added.ID }
	if len(periods) >= maxRefusalPeriods && !slices.ContainsFunc(periods, hasID) {
		added.ID = schema.BlockID{}
	}
	for _, period := range periods {
		if hasID(period) {
			added.EndSeconds = max(added.EndSeconds, period.EndSeconds)
		}
		if hasID(period) || period.ID == (schema.BlockID{}) { // The series can have begun in the shared period.
			added.StartSeconds = min(added.StartSeconds, period.StartSeconds)
		}
	}
	m.Refusals = append(slices.DeleteFunc(periods, hasID), added)
}

// mayContinueRetries reports whether block, which is outside the window of live, can follow retries that were refused within it.
func (m *Manifest) mayContinueRetries(block Block, indexed, live []BlockWrite, now InsertClock) bool {
	return block.Window.Seconds != 0 && slices.ContainsFunc(m.Refusals, func(period RefusalPeriod) bool {
		isOfBlock := period.ID == block.ID || period.ID == block.StatementID
		if period.ID == (schema.BlockID{}) { // A Block.ID is refused only if some of its rows have to be written again.
			isOfBlock = block.StatementID != schema.BlockID{} || slices.ContainsFunc(indexed, m.isRemovedAttempt)
		}
		return isOfBlock && now.Seconds <= period.EndSeconds && slices.ContainsFunc(live, func(write BlockWrite) bool {
			return block.matchesWrite(write) && block.Window.includes(write.Clock, InsertClock{Seconds: period.StartSeconds, Count: now.Count})
		})
	})
}
