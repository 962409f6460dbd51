# WRONG-990: -MergeState ignored its level

**Found by** a model that wrote none of the code, by comparing queries with ClickHouse 26.7.

**How it showed.** For a column of `quantileExact(0.5)` over 0 to 99, `finalizeAggregation(quantileExactMergeState(0.99)(state))` returned 50, and `quantilesExactMergeState` a scalar.
`CREATE TABLE ... AS SELECT` gave the new column the level of the old one.

**Cause.** `-MergeState` returned the type of its argument. [WRONG-300](WRONG-300.md) had corrected only `-Merge`.

**Fix.** `describeMergedState` gives both the function and the parameters. The bytes of the states are the same, so no stored value changes.
A column that was created from such a query keeps its level, which `SHOW CREATE TABLE` shows. `-Merge` with a level reads it correctly.

**The fix broke unions,** as a second tester found. `quantileExactMergeState(s)` and a branch with the column's level now had different types, whose common type was `String`, so `-Merge` got code 43.
States of one encoding now have a state as their common type. The type of the first branch was tried, but ClickHouse finalizes each row with the level of its own branch. So different levels give a `quantiles` function without any, which `finalizeAggregation` refuses.
Other functions than quantiles keep the type of their argument again, as in v0.4.

**Test.** The section `merged_states` of `TestRollupStatements`, against ClickHouse. It fails without either fix. `TestUnionOfDifferentLevelsIsMergedButNotFinalized` has the refusal.
