# WRONG-302: a column of anyLast returned older values

**Found by** two models that wrote none of the code, by comparing with ClickHouse. After seven inserts, up to all 20,000 keys had an older value, and the count changed from read to read.

**Cause.** A parallel `GROUP BY` combines the rows of an `AggregatingMergeTree`, in no order.

**Fix.** A summing or aggregating table refuses a new column of `anyLast`, as a value or as a state, and a view refuses the function. The error names `argMax` and `ReplacingMergeTree(version)`.
An existing column keeps its rows, and `status` names its table. No repair can find the last value, because no row has the order.

**Options.** An order within one shard exists, but inserts into different shards have none, and their clocks are no substitute. `ReplacingMergeTree` without a version is refused for the same reason.

**Cost.** ClickHouse's idiom for partial updates needs a time column.

**Tests.** `TestStatementsThatNeedCombinedRowsAreRefused`, `TestRefusedDefinitionsKeepTheirRowsAndAreReported`.
