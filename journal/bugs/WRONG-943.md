# WRONG-943: A stale read of an old disk counts a resent batch twice

**Open.** Found by [a model that wrote none of the code](../check-salvage-progress.md), on real processes. v0.4 has it too. No fix was attempted.

**How it shows.** `--assume-lost` gives up a batch in one shard. The stream moves, and its producer sends the batch to another shard. The old disk is mounted again while its peers are down and the registry is wiped.
A default read is marked stale, and has both copies. Without the move it is correct.

**Cause.** The fence of [WRONG-840](WRONG-840.md) needs a record of the loss in the catalog, which only a table with added shards writes.

**A possible fix.** Record the loss before the handover of a stream too.

**Test.** `TestExpectedFailureStaleReadOfOldDiskCountsResentBatchTwice`.
