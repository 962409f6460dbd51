# WRONG-308: a query that started again omitted acknowledged inserts without a mark

**Found by** a model that wrote none of the code, by reading and then on real processes. With `skip_unavailable_shards = 1`, a query that had waited for memory returned 23,800 of 50,000 rows.

**Cause.** The first execution skipped the shard that held the insert queue, saw no backlog, and recorded the table as settled. That record lasted for the statement, and the stale mark only for the execution.
The second execution therefore checked no queue. A stale read of that shard did the same, with default settings. Only the test below has shown that variant.

**Fix.** What an execution concludes from its snapshots ends with it. The statement keeps only its waits for deliveries, together with their stale mark. A stale snapshot settles nothing within an execution either,
because its attempt can be replaced by one that sets no mark. The other state that outlasts an execution is the time of `now()` and the count of restarts.

**Cost.** A restarted query can wait for deliveries once for each table, although its first execution had not needed to.

**Test.** `TestRestartChecksQueueAgain`, with a skipped and with a stale shard.
