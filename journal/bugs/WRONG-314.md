# WRONG-314: MATERIALIZE TTL succeeds, and leaves the expired rows of a queued insert

- **Found by:** A model that wrote none of the code, by a recorded history.
- **How it showed:** The statement found no expired row, or a retry reached the home after it and before the queued copy. Queries returned the rows until the next expiry.
- **Cause:** The search for expired rows sees no queued partition, and the statement did not wait for the deliveries.
- **Fix:** It waits, as `DELETE` does. So do `OPTIMIZE ... FINAL` with a TTL and `MODIFY TTL` with `mutations_sync`. The periodic expiry does not: it promises no time, and a dead shard must not stop it in the others.
- **Cost:** In a table with a queue, one round of calls to the shards, and code 242 while rows cannot be delivered.
- **Test:** `TestRetryDoesNotOvertakeQueuedCopy` (`test/queue`)
