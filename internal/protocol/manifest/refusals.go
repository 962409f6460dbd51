package manifest

import (
	"slices"

	"lodestone.example/lodestone.git/internal/foundation/schema"
)

// A retry can be refused while its shard takes other inserts, so that the window passes. An equal insert is then either
// the next retry or a new insert. The log records such refusals, so that it is neither stored nor discarded.

// MaxRefusalPeriods bounds Summary.Refusals. Beyond it, IDs share one period.
const MaxRefusalPeriods = 256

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
	if len(periods) >= MaxRefusalPeriods && !slices.ContainsFunc(periods, hasID) {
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
