# WRONG-990: -MergeState ignored its level

**Found by** a model that wrote none of the code, by comparing queries with ClickHouse 26.7.

**How it showed.** For a column of `quantileExact(0.5)` over 0 to 99, `finalizeAggregation(quantileExactMergeState(0.99)(state))` returned 50, and `quantilesExactMergeState` a scalar.
`CREATE TABLE ... AS SELECT` gave the new column the level of the old one.

**Cause.** `-MergeState` returned the type of its argument. [WRONG-300](WRONG-300.md) had corrected only `-Merge`.

**Fix.** `describeMergedState` gives both the function and the parameters. The bytes of the states are the same, so no stored value changes.
A column that was created from such a query keeps its level, which `SHOW CREATE TABLE` shows. `-Merge` with a level reads it correctly.

**Test.** The section `merged_states` of `TestRollupStatements`, against ClickHouse. It fails without the fix.
