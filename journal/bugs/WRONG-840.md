# WRONG-840: a stale read of an abandoned branch counted a moved token twice

**Found by** a review of the oracle's allowance `hasRevisedAnswer` ([TEST-203](TEST-203.md)), which excused it although no document does. A scenario showed it, and then real processes, also of v0.4:
a table with one insert of 2 rows returned 4, in a stale read.

**Cause.** A forced restore gives up an insert whose token has moved to an added shard, and the retry is stored there. The replica that was assumed lost returns, and has not yet met its peers.
A stale read takes that replica and the added shard. Rule 5 of [added shards](../../docs/added-shards.md#rules) prevented this for drops, but not for losses.

**Fix.** The catalog's record of the loss, which precedes every such retry, becomes the table's `LastDropVersion`. So one result never has a shard from before that record and one from after it.
A stale replica can take a missed drop from the catalog, but not a loss: `growth.CheckStaleRead` refuses while its history lacks the recorded position. That also covers a second forced restore whose parts are still unproven.

**Options.** The second rule alone misses a replica whose catalog is old, and a query that was planned before the record. A version of its own in the plan would have needed a new field of the peer protocol, for the same comparison.

**Cost.** The field `fences_reads`, which needs cluster format version 5. After a forced restore of a grown table, running queries are planned again once, and a replica that is behind the record refuses stale reads of several shards.

**Left.** A loss that was recorded before finalization sets no fence. By reading, a further `ADD SHARDS` returns `LastDropVersion` to that of an earlier drop, if there was one, and then only the second rule applies. The bug stored nothing wrong.

**Tests.** `TestStaleReadOfAbandonedBranchDoesNotDoubleMovedToken`, and the scenarios `reads-beside-abandoned-branch` and `stale-read-of-unproven-parts`, each with a mutation. The simulator takes no drop from the catalog, so only the first test needs `CheckStaleRead`.
