# HANG-310: DISTINCT on many shards does not spill, and a large aggregation needs skipped shards

**Found by** a model that wrote none of the code, as a tester, on real processes.

**How it shows.** (a) `SELECT DISTINCT url` over 40 shards of 100,000 URLs of 200 bytes gets code 241 on an idle node of 2,048 MiB. (b) With shards 2 and 3 of three down, a large `uniqExact` gets code 279, "cannot read bucket 2", despite `skip_unavailable_shards = 1`.

**Cause.** (a) Each consumer of `applyDistinct` has a table that never spills. Its bound assumes one consumer for each thread, but the coordinator has one for each shard. (b) `listReducers` gives a bucket only the replicas of two adjacent shards, even if the query has skipped them.

**Fix.** (a) The tables of all consumers share one bound. The same mistake was sought in `ORDER BY` and in a `GROUP BY` on the coordinator, which spill with 16 shards.
(b) Skipped shards merge no bucket. A holder is the last candidate of each bucket, which covers dead shards that the table does not have.
Choosing only among the shards that have answered would have left a small table on a grown cluster with few reducers.

**Tests.** `TestStepsOfCoordinatorSpillWithManyShards` and `TestExchangeAvoidsUnavailableShards` fail without the fixes. Both of the tester's scripts pass.
