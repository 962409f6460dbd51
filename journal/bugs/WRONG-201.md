# WRONG-201: after the loss of all journals, a view counted the retry of a dropped insert again

**Partly fixed. Found by** a model that wrote none of the code, by a script on real processes. [The case of a `RESTORE`](WRONG-201-restore.md) has its own fix.

**Cause.** Only the block ID index knows an insert whose rows the source has removed, and `--from-parts` rebuilds that index from the parts.

**Fix.** A refusal. The catalog still has the drops, and the TTL tells which rows have expired. For as long as the index would have remembered them, an insert that can be a retry gets code 36 if it has
expired rows, or rows of a partition that has been empty since such a drop. Another `DROP PARTITION` ends that, and an insert without deduplication is exempt.

Three more paths reach that rule:

| Path | What it lacked | Fix |
| --- | --- | --- |
| The registry is intact, and the leader adopts its checkpoint. | The table version of the loss | The epoch start has it as `ForgottenVersion`. |
| The retry is queued. | The check | **An attempt was undone.** In ed23945b the delivery kept such an insert as rejected. A tester then had 1,000 of 2,000 acknowledged new rows outside the table, because each insert had one late row, and a later drop could delete that copy. That is worse than the doubled retry. |
| The source was restored from a backup. A tester showed this. | The drops, because a restored table has no earlier operations | The backup lists their partitions, and the table keeps them as `Restored.DroppedPartitionIDs`. They count after a loss of the index, or a forced restore that has missed the `RESTORE`. |

Not queueing such inserts was rejected: the node cannot ask a home that is down, so every table with a view would lose the queue for each partition that it has ever dropped.

**Left.** After a `TRUNCATE`, or in a partition that has new rows, the retry equals a new insert, and a refusal would stop the table's ordinary traffic.
Such rows can also come from a salvage, or from a stream that was resumed without a `SKIP STREAM` past its dropped batches.
Parts with records and no rows would cover both, but change drops, merges and the rebuild. That was not tried.

**Cost.** In those 30 days the writer evaluates the TTL of such inserts, and a backfill with tokens of expired rows is refused.
The first and the third path need cluster format version 5.

The history check sends such rows on purpose. It accepts the refusal only for them, only after a loss of journals, and takes it as no promise.

**Tests.** `TestViewDoesNotCountRetryAfterLossOfJournals`, `TestExpectedFailureViewCountsQueuedRetryAfterLossOfJournals`, `TestRestoredSourceKeepsDropsThroughLossOfJournals`, `TestRestoredDropsCountOnlyAfterLossOfIndex`.
`TestExpectedFailureViewCountsRetryAfterTruncateAndLossOfJournals` shows what is left.
