package history

import (
	"slices"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// This file has the exceptions that the documentation makes for TTL and for the operator's commands.

const (
	// clockTolerance covers the difference between the wall clocks of the servers and of the record.
	clockTolerance = time.Second
	// After hedgeDelay a node repeats an insert by itself. The slower of the two can write expired rows again.
	hedgeDelay = 300 * time.Millisecond
)

// canBeExpired reports whether the TTL of fragment has passed when read ends.
func (c *checker) canBeExpired(read *Read, fragment Fragment) bool {
	return !c.history.StartTime.Add(read.End + read.ClockStep + clockTolerance).Before(getExpiryTime(fragment))
}

// hasDataLossFault reports whether isMatch accepts a disaster of batch's shard whose command precedes end.
func (c *checker) hasDataLossFault(end time.Duration, batch uint32, isMatch func(DataLossFault) bool) bool {
	shard := c.shards[batch]
	return slices.ContainsFunc(c.history.DataLossFaults, func(dataLossFault DataLossFault) bool {
		return (shard == 0 || shard == dataLossFault.Shard) && dataLossFault.CommandTime < end && isMatch(dataLossFault)
	})
}

// canHaveWritten reports whether rows of attempt can be visible before end. FromParts also adopts the staged files
// of refused attempts.
func (c *checker) canHaveWritten(attempt *Insert, end time.Duration) bool {
	canBeStaged := attempt.Code == errcode.TableIsReadOnly || attempt.Code == errcode.TooFewLiveReplicas
	return attempt.Outcome != Refused || canBeStaged && c.hasDataLossFault(end, attempt.Batch, func(dataLossFault DataLossFault) bool {
		return dataLossFault.Kind == FromParts && attempt.Start < dataLossFault.DamageTime
	})
}

// canLosePermanently reports whether disaster can have removed for good what attempt wrote of fragment.
func (c *checker) canLosePermanently(dataLossFault DataLossFault, attempt *Insert, fragment Fragment) bool {
	switch {
	case !dataLossFault.isAtRisk(attempt.Operation):
		return false
	case dataLossFault.Kind == AssumeLostWrongly: // Salvage skips partitions that were dropped on either branch.
		return slices.ContainsFunc(c.drops[partitionKey{c.history.Batches[fragment.Batch].Table, fragment.Partition}], func(drop *Statement) bool {
			return drop.Start < dataLossFault.End && drop.getLatestEffect() > dataLossFault.Start
		})
	default:
		return dataLossFault.Kind == AssumeLost || dataLossFault.Kind == VoidMissing && fragment.Partition == dataLossFault.Partition
	}
}

// canHide reports whether, because of disaster, read can lack what attempt wrote of fragment.
func (c *checker) canHide(dataLossFault DataLossFault, read *Read, attempt *Insert, fragment Fragment) bool {
	isForked := dataLossFault.Kind == AssumeLostWrongly && read.Start < dataLossFault.End
	return isForked && dataLossFault.isAtRisk(attempt.Operation) || c.canLosePermanently(dataLossFault, attempt, fragment)
}

// canLackSaved reports whether read can lack fragment although attempt was acknowledged.
func (c *checker) canLackSaved(read *Read, attempt *Insert, fragment Fragment) bool {
	return c.hasDataLossFault(read.End, fragment.Batch, func(dataLossFault DataLossFault) bool { return c.canHide(dataLossFault, read, attempt, fragment) })
}

// canLackReturned reports whether read can lack fragment although first returned it.
func (c *checker) canLackReturned(read, first *Read, fragment Fragment) bool {
	return c.hasDataLossFault(read.End, fragment.Batch, func(dataLossFault DataLossFault) bool {
		return first.End > dataLossFault.Start && first.Start < dataLossFault.End &&
			slices.ContainsFunc(c.attempts[fragment.Batch], func(attempt *Insert) bool { return c.canHide(dataLossFault, read, attempt, fragment) })
	})
}

// canBePartial reports whether read can have other partitions of a batch without fragment.
func (c *checker) canBePartial(read *Read, fragment Fragment) bool {
	return c.hasDataLossFault(read.End, fragment.Batch, func(dataLossFault DataLossFault) bool {
		return slices.ContainsFunc(c.attempts[fragment.Batch], func(attempt *Insert) bool {
			return c.canLosePermanently(dataLossFault, attempt, fragment) ||
				dataLossFault.Kind == FromParts && attempt.Outcome != Succeeded && attempt.Start < dataLossFault.DamageTime
		})
	})
}

// canUndoDrop reports whether read can have fragment after a drop, because the operator has not repeated the drops yet.
func (c *checker) canUndoDrop(read *Read, fragment Fragment) bool {
	return c.hasDataLossFault(read.End, fragment.Batch, func(dataLossFault DataLossFault) bool {
		return dataLossFault.Kind == FromParts && read.Start < dataLossFault.End
	})
}

// checkExpiredStaysAbsent requires that a fragment which an answer lacked after its TTL and all its attempts
// is in no later answer. A disaster between the two can undo the drop, which the TTL then repeats.
func (c *checker) checkExpiredStaysAbsent() {
	for index := range c.history.Reads {
		read := &c.history.Reads[index]
		for _, fragment := range read.Fragments {
			absent := c.firstExpiredReads[fragmentKey{fragment.Batch, fragment.Partition}]
			if absent != nil && !read.IsStale && absent.End < read.Start &&
				!c.hasDataLossFault(read.End, fragment.Batch, func(dataLossFault DataLossFault) bool { return absent.Start < dataLossFault.End }) {
				c.reportBatch(ExpiredIsAbsent, fragment.Batch, "partition %d is absent in %s, and present in %s", fragment.Partition, describeRead(absent), describeRead(read))
			}
		}
	}
}

// indexExpiredFragment notes that read, which is not stale, lacks fragment after its TTL.
func (c *checker) indexExpiredFragment(read *Read, fragment Fragment) {
	key := fragmentKey{fragment.Batch, fragment.Partition}
	if first := c.firstExpiredReads[key]; (first == nil || read.End < first.End) && !slices.ContainsFunc(c.attempts[fragment.Batch], func(attempt *Insert) bool {
		return attempt.Outcome != Refused && (attempt.getLatestEffect() > read.Start || attempt.End-attempt.Start >= hedgeDelay)
	}) {
		c.firstExpiredReads[key] = read
	}
}
