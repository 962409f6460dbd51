# HANG-310: DISTINCT on many shards does not spill, and a large aggregation needs skipped shards

**Found by** a model that wrote none of the code, as a tester, on real processes. **Open.**

**How it shows.** (a) `SELECT DISTINCT url` over 40 shards of 100,000 URLs of 200 bytes gets code 241 on an idle node of 2,048 MiB. (b) With shards 2 and 3 of three down, a large `uniqExact` gets code 279, "cannot read bucket 2", despite `skip_unavailable_shards = 1`.

**Cause.** (a) Each consumer of `applyDistinct` has a table that never spills. Its bound assumes one consumer for each thread, but the coordinator has one for each shard. (b) `listReducers` gives a bucket only the replicas of two adjacent shards, even if the query has skipped them.

**Options, not built.** (a) Share one bound among those tables. (b) Choose the reducers among the shards that have answered.

**Test.** `TestExpectedFailureDistinctOnManyShardsExceedsMemory` and `TestExpectedFailureExchangeNeedsSkippedShards`.
