# WRONG-993: beside v0.4, the groups of one result had two quantile levels

**Found by** a model that wrote none of the code, with a large aggregation on mixed builds. No release has it.

**How it showed.** `quantileExactMerge(state)` gave the median for the users of one bucket, and the level of the state for the others, through a node of either build.

**Cause.** [WRONG-300](WRONG-300.md) and [WRONG-990](WRONG-990.md) changed the meaning of a call, and each reducer of the exchange resolved it by its own release.

**Fix.** `RewriteVersion4Call` gives a call the meaning that it has in v0.4. A replica applies it to the plans of that release. Before finalization, a coordinator uses no reducers for a call that it would change.
The combining of rows names the level of its column, so it means the same in both releases.

**Rejected.** The planner could write the level 0.5. But v0.4 ignores any level of `-MergeState`, and the type's name would differ from that of ClickHouse.

**Cost.** Until finalization, such a query merges all groups on its coordinator.

**Test.** `TestAllGroupsHaveLevelOfCoordinatorBesideVersion4` runs v0.4 beside this build. Four of its six queries fail without the fix.
