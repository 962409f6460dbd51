# WRONG-943: A stale read of an old disk counted a resent batch twice

**Found by** [a model that wrote none of the code](../check-salvage-progress.md), on real processes. v0.4 has it too.

**How it shows.** `--assume-lost` gives up a batch in one shard. The stream moves, and its producer sends the batch to another shard. The old disk is mounted again while its peers are down and the registry is wiped.
A default read is marked stale, and has both copies. Without the move it is correct.

**Cause.** The fence of [WRONG-840](WRONG-840.md) needs a record of the loss in the catalog, which only a table with added shards writes.

**Fix.** A leader also records its loss once a stream is released from its shard, and the handover waits for that. So the record precedes every batch in the next shard, and fences reads as in a grown table.
The wait is at the end of the handover, because a fork can follow the release. A table with a record renews it after each later loss, or its adopted history would refuse stale reads for good.

**A regression.** The first version recorded the head of the log, as a grown table does. A tester showed that a replica which had missed only the move then refused stale reads. The record now has the position of the loss itself.

| Rejected | Because |
| --- | --- |
| A record after every forced restore of several shards | Tables without streams would pay for it. |
| Treating the parts of a history without the record as unproven, as a grown table does | Salvage would return the batch as one that this history has consumed. [WRONG-211](WRONG-211.md) reports it instead. |

**Cost.** The first move after a loss takes up to 0.5 s longer. Running queries are planned again once. It needs cluster format version 5, and a stream that moved before finalization has no record.

**Test.** `TestStaleReadOfOldDiskDoesNotCountResentBatchTwice`, whose predecessor required the wrong count, and `TestReplicaThatMissedOnlyMoveAnswersStaleRead`.
