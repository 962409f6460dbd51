package history

import (
	"slices"
	"strings"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// isAmbiguousRepeat reports whether the server has refused an insert without a token, and stated that it has equal rows.
func (o Operation) isAmbiguousRepeat() bool {
	return o.Code == errcode.IncorrectData && strings.Contains(o.Message, "equal rows are saved already") ||
		o.Code == errcode.BadArguments && strings.Contains(o.Message, "only some partitions of an equal insert")
}

// canBeIncomplete reports whether the table can have only some partitions of the batch of insert. --from-parts forgets drops and expiries.
func (c *checker) canBeIncomplete(insert *Insert) bool {
	batch := c.history.Batches[insert.Batch]
	return len(batch.Fragments) > 1 && (!batch.isPermanent() ||
		slices.ContainsFunc(batch.Fragments, func(fragment Fragment) bool { return c.canBePartial(&Read{Operation: insert.Operation}, fragment) }))
}

// canHaveUncertainAge reports whether the batch of insert has no token, and --assume-lost or a loss of journals in its shard lies between
// an earlier attempt and the reply. No other fault may leave its age open, because a run is far shorter than the window.
func (c *checker) canHaveUncertainAge(insert *Insert) bool {
	separatesAttempts := func(restore ForcedRestore) bool {
		return (restore.Shard == 0 || c.canBeInShard(insert.Batch, restore.Shard)) && restore.Start < insert.End &&
			slices.ContainsFunc(c.attempts[insert.Batch], func(other *Insert) bool { return other != insert && other.Start < restore.End })
	}
	hasRecordLoss := func(fault DataLossFault) bool {
		return (fault.Kind == AssumeLost || fault.LosesJournals) && separatesAttempts(ForcedRestore{Interval{fault.Start, fault.End}, fault.Shard})
	}
	return c.history.Batches[insert.Batch].Token == "" &&
		(slices.ContainsFunc(c.history.ForcedRestores, separatesAttempts) || slices.ContainsFunc(c.history.DataLossFaults, hasRecordLoss))
}
