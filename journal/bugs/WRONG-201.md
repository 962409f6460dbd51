# WRONG-201: after the loss of all journals, a view counted the retry of a dropped insert again

**Partly fixed. Found by** a model that wrote none of the code, by a script on real processes. [The case of a `RESTORE`](WRONG-201-restore.md) has its own fix.

**Cause.** Only the block ID index knows an insert whose rows the source has removed, and `--from-parts` rebuilds that index from the parts.

**Fix.** A refusal. The catalog still has the drops, and the TTL tells which rows have expired. For as long as the index would have remembered them, an insert that can be a retry gets code 36 if it has
expired rows, or rows of a partition that has been empty since such a drop. Another `DROP PARTITION` ends that, and an insert without deduplication is exempt.

**Left.** After a `TRUNCATE`, or in a partition that has new rows, the retry equals a new insert, and a refusal would stop the table's ordinary traffic. The delivery of a queued insert makes no such check.
Neither does a shard that has lost its journals beside an intact registry, because its manifest lacks the table version of that loss.
Parts with records and no rows would cover all of them, but change drops, merges and the rebuild. That was not tried.

**Cost.** In those 30 days the writer evaluates the TTL of such inserts, and a backfill with tokens of expired rows is refused.

The history check sends such rows on purpose. It accepts the refusal only for them, only after `--from-parts`, and takes it as no promise.

**Test.** `TestViewDoesNotCountRetryAfterLossOfJournals`.
`TestExpectedFailureViewCountsRetryAfterTruncateAndLossOfJournals` shows what is left.
