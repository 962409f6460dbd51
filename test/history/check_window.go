package history

import (
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// isAmbiguousRepeat reports whether the server has refused an insert without a token, and stated that it has equal rows.
func (o Operation) isAmbiguousRepeat() bool {
	return o.Code == errcode.IncorrectData && strings.Contains(o.Message, "equal rows are saved already")
}

// canHaveUncertainAge reports whether the batch of insert has no token, and the final restore or a disaster of its shard lies between
// an earlier attempt and the reply. No other fault may leave its age open, because a run is far shorter than the window.
func (c *checker) canHaveUncertainAge(insert *Insert) bool {
	if c.history.Batches[insert.Batch].Token != "" {
		return false
	}
	precedesReply := func(start time.Duration) bool { return start < insert.End }
	return slices.ContainsFunc(c.history.FinalRestoreTimes, precedesReply) || slices.ContainsFunc(c.history.DataLossFaults, func(fault DataLossFault) bool {
		return c.canBeInShard(insert.Batch, fault.Shard) && precedesReply(fault.Start) &&
			slices.ContainsFunc(c.attempts[insert.Batch], func(other *Insert) bool { return other != insert && other.Start < fault.End })
	})
}
