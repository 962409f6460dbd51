# WRONG-994: -StateIf keeps a Nullable argument

**Found by** a model that wrote none of the code, by comparing queries with ClickHouse 26.7. It is open.

**How it shows.** `finalizeAggregation(sumStateIf(x, condition))` is NULL if `x` is `Nullable` and no row matches. ClickHouse returns 0.
Its state is an `AggregateFunction(sum, UInt64)`, so an insert into a column of that type succeeds there, and is refused here. `sumState` and `sumIfState` agree.

**Cause.** `resolveIf` passes the `Nullable` argument to `-State`. ClickHouse skips the NULLs outside it.

**Why it is open.** The two types have different encodings, and no cast joins them. Both options were rejected by reasoning, and neither was built.

| Option | Why not |
| --- | --- |
| Remove `Nullable` in `resolveIf` | The existing views and loaders with such a call could no longer write their columns, and shards of v0.4 would send other states. |
| Rewrite the call in the planner, except in existing views | The backfill of such a view's target, with the view's own query, would be refused. |

A fix needs a conversion between the two states.

**Test.** `TestExpectedFailureStateIfKeepsNullableArgument`.
