# A stalled disk hung streamed queries

**Found by** an independent test of the queries, which blocked the `fsync` calls of one replica.

**Symptom.** `SELECT id FROM t LIMIT 10` did not answer in 30 s, although two replicas were healthy. If the registry was also wiped,
an aggregation hung too, even after the restore.

**Cause.** A replica counted time inside a consumer as progress, and a streamed fragment waits for its `fsync` there. Separately, no fallback attempt
started while any attempt sent heartbeats, and nothing ended such an attempt.

**Fix.** The wait for the disk is not progress. An attempt without progress delays the fallback attempts for 5 s only. If no attempt of a shard
makes progress for 30 s and no other can start, the query gets the retryable code 279, with the names of the replicas.

**Cost.** A query whose only usable replica waits 30 s for one disk operation now fails. It used to wait.

**Tests.** `TestReplicaWithStalledDiskIsReplaced`, `TestStalledDiskDoesNotBlockFallback` and `TestQueryWithoutProgressOnAnyReplicaFails` each reach
their `max_execution_time` without the fix.
