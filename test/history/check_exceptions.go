package history

import (
	"slices"
	"strings"
	"time"

	"lodestone.example/lodestone.git/internal/foundation/errcode"
)

// This file has the exceptions that the documentation makes for TTL, for stale reads and for the operator's commands.

const (
	// clockTolerance covers the rounding of Operation.ClockStep. Rows expire only in runs on one machine.
	clockTolerance = 2 * time.Millisecond
	// After ticketLifetime the staged files of an attempt that was not committed are deleted.
	ticketLifetime = 10 * time.Minute
	// staleReadDelay is how long an outage can affect later reads: the timeout of a replica's check of the
	// registry, plus the time for which it reuses the result.
	staleReadDelay = 3 * time.Second
)

// canBeStale reports whether read overlaps an outage of the registry.
func (c *checker) canBeStale(read *Read) bool {
	return slices.ContainsFunc(c.history.RegistryOutages, func(outage Interval) bool {
		return outage.Start < read.End && read.Start-staleReadDelay < outage.End
	})
}

// clearSalvageMarks returns the history without those stale marks that only a forced restore explains. Such a read can lack the rows
// that were given up, and must keep every other promise of an unmarked one. waitForUnmarkedReads checks that the marks end.
func (c *checker) clearSalvageMarks() *History {
	cleared := *c.history
	cleared.Reads = slices.Clone(cleared.Reads)
	for index := range cleared.Reads {
		read := &cleared.Reads[index]
		if !read.IsStale {
			continue
		}
		// Another shard can have given up queued inserts of the shard of read. See "Reads" in docs/insert-queue.md.
		isQueueRead := c.hasQueue(read.Table)
		followsFlag := slices.ContainsFunc(cleared.ForcedRestores, func(restore ForcedRestore) bool {
			return restore.Start < read.End && (restore.Shard == 0 || read.Shard == 0 || read.Shard == restore.Shard || isQueueRead)
		}) || slices.ContainsFunc(cleared.DataLossFaults, func(fault DataLossFault) bool {
			return fault.Kind != NoLoss && fault.CommandTime < read.End && (read.Shard == 0 || read.Shard == fault.Shard || isQueueRead && read.Start < fault.End)
		})
		read.IsStale = !followsFlag || read.IsSequential || c.canBeStale(read)
	}
	return &cleared
}

// isIdempotentRepeat reports whether an earlier attempt can have left statement nothing to do but wait for the shards.
func (c *checker) isIdempotentRepeat(statement Statement) bool {
	isIdempotent := strings.Contains(statement.Text, " EXISTS ") || strings.Contains(statement.Text, " ADD SHARDS ")
	return statement.isPending() && isIdempotent && slices.ContainsFunc(c.history.Statements, func(earlier Statement) bool {
		return earlier.Text == statement.Text && earlier.Start < statement.Start && earlier.Outcome != Refused
	})
}

// canLackBackup reports whether load has failed because a fault damaged its node's disk after the table was created.
func (c *checker) canLackBackup(load Statement) bool {
	if load.Kind != LoadBackup || !isBackupLost(load.Code) {
		return false
	}
	creation := c.history.Statements[slices.IndexFunc(c.history.Statements, func(other Statement) bool { return other.Table == load.Table })]
	return slices.ContainsFunc(c.history.Faults, func(fault Fault) bool {
		return fault.DamagesDisk && fault.Target == load.Node && fault.Start < load.End && (fault.End == 0 || fault.End > creation.Start)
	})
}

func (c *checker) canBeInShard(batch uint32, shard int) bool {
	return c.shards[batch] == 0 || c.shards[batch] == shard
}

// hasDataLossFault reports whether isMatch accepts a disaster of batch's shard whose command precedes end.
func (c *checker) hasDataLossFault(end time.Duration, batch uint32, isMatch func(DataLossFault) bool) bool {
	return slices.ContainsFunc(c.history.DataLossFaults, func(fault DataLossFault) bool {
		return (c.canBeInShard(batch, fault.Shard) || c.canBeQueuedDuring(batch, fault)) && fault.CommandTime < end && isMatch(fault)
	})
}

// canAdoptStagedFiles reports whether fault can have adopted files of attempt, which was refused. A replica keeps those
// only if a fault during the attempt has prevented their deletion. The operator replays them only if no token identifies them.
func (c *checker) canAdoptStagedFiles(fault DataLossFault, attempt *Insert) bool {
	canBeStaged := attempt.Code == errcode.TableIsReadOnly || attempt.Code == errcode.TooFewLiveReplicas
	overlapsAttempt := func(other Fault) bool {
		return other.Start < attempt.End && (other.End == 0 || other.End > attempt.Start)
	}
	return fault.Kind == FromParts && c.history.Batches[attempt.Batch].Token == "" && canBeStaged &&
		attempt.Start < fault.DamageTime && attempt.Start+requestTimeout+ticketLifetime > fault.Start &&
		(attempt.End > fault.Start || slices.ContainsFunc(c.history.Faults, overlapsAttempt))
}

// canHaveWritten reports whether rows of attempt can be visible before end.
func (c *checker) canHaveWritten(attempt *Insert, end time.Duration) bool {
	return attempt.Outcome != Refused ||
		c.hasDataLossFault(end, attempt.Batch, func(fault DataLossFault) bool { return c.canAdoptStagedFiles(fault, attempt) })
}

func (c *checker) isFromSurvivor(read *Read) bool {
	return !read.IsStale && slices.ContainsFunc(c.history.DataLossFaults, func(fault DataLossFault) bool { return isSurvivorRead(fault, read) })
}

func isSurvivorRead(fault DataLossFault, read *Read) bool {
	return read.Node == fault.Survivor && read.Shard != 0 && read.Start > fault.Start && read.End < fault.DamageTime
}

// canHide reports whether, because of fault, read can lack what attempt wrote of fragment.
func (c *checker) canHide(fault DataLossFault, read *Read, attempt *Insert, fragment Fragment) bool {
	switch {
	case !fault.isAtRisk(attempt.Operation) || fault.HolderReturns && read.Start > fault.End:
		return false
	case fault.Kind == AssumeLost:
		return !slices.ContainsFunc(c.survivorReads[fragmentKey{fragment.Batch, fragment.Partition}], func(earlier *Read) bool {
			return isSurvivorRead(fault, earlier) && earlier.Start > attempt.End
		})
	default:
		return fault.Kind == VoidMissing && fragment.Partition == fault.Partition && c.canBeVoided(fault, fragment)
	}
}

// canBeVoided reports whether a command of fault has named the partition of fragment as given up, or has yet to report.
func (c *checker) canBeVoided(fault DataLossFault, fragment Fragment) bool {
	return fault.End == endOfTime || slices.ContainsFunc(fault.Restores, func(restore TableRestore) bool {
		return restore.Table == c.history.Batches[fragment.Batch].Table && slices.Contains(restore.Actual.VoidedPartitions, fragment.Partition)
	})
}

// canLackSaved reports whether read can lack fragment although attempt was acknowledged.
func (c *checker) canLackSaved(read *Read, attempt *Insert, fragment Fragment) bool {
	return c.hasDataLossFault(read.End, fragment.Batch, func(fault DataLossFault) bool { return c.canHide(fault, read, attempt, fragment) })
}

// canLackReturned reports whether read can lack fragment although first returned it.
func (c *checker) canLackReturned(read, first *Read, fragment Fragment) bool {
	return c.hasDataLossFault(read.End, fragment.Batch, func(fault DataLossFault) bool {
		return first.End > fault.Start && first.Start < fault.End &&
			slices.ContainsFunc(c.attempts[fragment.Batch], func(attempt *Insert) bool { return c.canHide(fault, read, attempt, fragment) })
	})
}

// canBePartial reports whether read can have other partitions of a batch without fragment. That takes a void, and the operator's
// decision to keep the rest. AssumeLost by itself hides whole inserts.
func (c *checker) canBePartial(read *Read, fragment Fragment) bool {
	attempts := c.attempts[fragment.Batch]
	return c.hasDataLossFault(read.End, fragment.Batch, func(fault DataLossFault) bool {
		keepsUnproven := fault.End == endOfTime || slices.ContainsFunc(fault.Restores, func(restore TableRestore) bool { return restore.Actual.KeepsUnproven })
		return keepsUnproven && slices.ContainsFunc(attempts, func(attempt *Insert) bool {
			return c.canHide(fault, read, attempt, fragment) && c.canBeVoided(fault, fragment)
		})
	})
}

// canBeExpired reports whether the TTL of fragment has passed when read ends.
func (c *checker) canBeExpired(read *Read, fragment Fragment) bool {
	return !c.history.StartTime.Add(read.End + read.ClockStep + clockTolerance).Before(getExpiryTime(fragment))
}

// canUndoExpiry reports whether fault can lose the entry of a TTL drop, which the TTL then repeats.
func canUndoExpiry(fault DataLossFault) bool {
	return fault.Kind == AssumeLost || fault.Kind == FromParts
}

// expiryKey names a fragment in the time between two disasters that can undo its expiry.
type expiryKey struct {
	fragmentKey
	endedFaultCount int
}

func (c *checker) getExpiryKey(read *Read, fragment Fragment) expiryKey {
	key := expiryKey{fragmentKey: fragmentKey{fragment.Batch, fragment.Partition}}
	for _, fault := range c.history.DataLossFaults {
		if canUndoExpiry(fault) && c.canBeInShard(fragment.Batch, fault.Shard) && fault.End < read.Start {
			key.endedFaultCount++
		}
	}
	return key
}

// checkExpiredStaysAbsent requires that a fragment which an answer lacked after its TTL, and after its attempts or a success,
// is in no later answer, unless a disaster between the two can have undone the drop.
func (c *checker) checkExpiredStaysAbsent() {
	for index := range c.history.Reads {
		read := &c.history.Reads[index]
		for _, fragment := range read.Fragments {
			if read.IsStale || !c.isRequested(read, fragment) || !c.canBeExpired(read, fragment) {
				continue
			}
			absent := c.firstExpiredReads[c.getExpiryKey(read, fragment)]
			if absent != nil && absent.End < read.Start &&
				!c.hasDataLossFault(read.End, fragment.Batch, func(fault DataLossFault) bool { return canUndoExpiry(fault) && absent.Start < fault.End }) {
				c.reportBatch(ExpiredIsAbsent, fragment.Batch, "partition %d is absent in %s, and present in %s", fragment.Partition, describeRead(absent), describeRead(read))
			}
		}
	}
}

// indexExpiredFragment notes that read, which is not stale, lacks fragment after its TTL, unless an attempt can still write it.
func (c *checker) indexExpiredFragment(read *Read, fragment Fragment) {
	key, attempts := c.getExpiryKey(read, fragment), c.attempts[fragment.Batch]
	if first := c.firstExpiredReads[key]; first != nil && first.End <= read.End {
		return
	}
	isPending := func(attempt *Insert) bool {
		return attempt.Outcome != Refused && attempt.getLatestEffect() > read.Start
	}
	// For a day after a success no repeat writes expired rows again (P2), unless a disaster has lost the record of that success.
	isRecorded := func(attempt *Insert) bool {
		return attempt.Outcome == Succeeded && attempt.End < read.Start && !c.hasDataLossFault(endOfTime, fragment.Batch, func(fault DataLossFault) bool {
			return (fault.Kind == AssumeLost || fault.LosesJournals) && attempt.Start < fault.End
		})
	}
	if !slices.ContainsFunc(attempts, isPending) || slices.ContainsFunc(attempts, isRecorded) {
		c.firstExpiredReads[key] = read
	}
}
