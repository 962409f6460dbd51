package history

import (
	"slices"
	"time"
)

// indexShard checks that no batch is in two shards. One that can change its owner must be in one shard at the end.
func (c *checker) indexShard(read *Read, key fragmentKey) {
	expectedShard := &c.shards[key.batch]
	if c.canMove[key.batch] {
		if !read.IsFinal {
			return
		}
		expectedShard = &c.finalShards[key.batch]
	}
	if *expectedShard == 0 {
		*expectedShard = read.Shard
	} else if read.Shard != 0 && read.Shard != *expectedShard {
		c.reportBatch(CountedOnce, key.batch, "it belongs to shard %d; %s", *expectedShard, describeRead(read))
	}
}

// canChangeOwner reports whether the home can have lost or released the assignment of batch, or whether a disaster
// can have lost it while it was pending in a shard other than its later owner.
func (c *checker) canChangeOwner(batch Batch) bool {
	attempts := c.attempts[batch.ID]
	if batch.Shard != 0 || c.history.ShardCount <= 1 {
		return false
	}
	if batch.Fragments[0].Partition >= permanentPartitionCount && len(attempts) > 1 {
		return true
	}
	return slices.ContainsFunc(c.history.DataLossFaults, func(fault DataLossFault) bool {
		wasStored := slices.ContainsFunc(attempts, func(attempt *Insert) bool { return attempt.Outcome == Succeeded && attempt.End < fault.Start })
		return fault.Kind != NoLoss && !wasStored && slices.ContainsFunc(attempts, func(attempt *Insert) bool {
			return fault.isAtRisk(attempt.Operation) || canAdoptStagedFiles(fault, attempt)
		})
	})
}

// canBeInShard reports whether shard can have had rows of batch, stored or pending.
func (c *checker) canBeInShard(batch uint32, shard int) bool {
	// A repeat can be pending in any shard with the only copy of a partition that was dropped before it.
	canReload := !c.history.Batches[batch].isPermanent() && len(c.attempts[batch]) > 1 &&
		slices.ContainsFunc(c.attempts[batch], func(attempt *Insert) bool { return attempt.CanBePending })
	return c.shards[batch] == 0 || c.shards[batch] == shard || canReload
}

// canLackOtherShard reports whether read has read_scope=replica, and runs between a fault and the next recovery.
func (c *checker) canLackOtherShard(read *Read) bool {
	return read.Shard != 0 && c.history.ShardCount > 1 && slices.ContainsFunc(c.history.Faults, func(fault Fault) bool {
		return fault.Start < read.End && !slices.ContainsFunc(c.history.RecoveryTimes, func(recovery time.Duration) bool {
			return fault.End != 0 && fault.End < recovery && recovery < read.Start
		})
	})
}
