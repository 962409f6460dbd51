# A check of the proven rollups

A model that wrote none of the code checked [the proven rollups](proven-rollups.md) on real processes, beside ClickHouse and the executable of 81409328. It injected no faults.

| Check | Result |
| --- | --- |
| 157 common rollups on two shards, read before and after an archive | [WRONG-530](bugs/WRONG-530.md), [WRONG-532](bugs/WRONG-532.md), [OTHER-533](bugs/OTHER-533.md) |
| 26 pairs of types and zones for a default of a target, from `Null` and stored tables | WRONG-530 |
| About 75 queries of `ALIAS` columns, casts, subtotals, states and `JSONExtract` | Equal, but for the differences below |
| A projection through `REPLACE PARTITION`, `DELETE`, `DETACH` and `ATTACH` | Equal |
| Mixed builds, an archive meanwhile, a rollback, and finalization | WRONG-530, [WRONG-531](bugs/WRONG-531.md) |
| `BACKUP`, `RESTORE` and about 20 other statements beside refused definitions | [OTHER-534](bugs/OTHER-534.md). Backups of both releases restore. |

## The property tests

| Build | The test of views, seeds 1 to 4 | The test of projections, seeds 1 to 4 |
| --- | --- | --- |
| 81409328 | All fail | All fail |
| A planted fault: `minIf` is accepted, and `liesWithin` ignores the phases | Seeds 2 and 3 fail | **All pass** |

The second fault needs a key of hours and the days of `Asia/Kolkata`. `TestShortcutsChangeNoAnswer` now has that pair.

## Left as it is

| Case | Judgment |
| --- | --- |
| A signed sum into `UInt64`, as `sum(dateDiff(...))`, and `maxIf` of a `DateTime64` or a float | v0.4 accepted them. The refusals are sound and name a form that works, but `MODIFY COLUMN` cannot make the column an `Int64`. So that refusal also names `sum(toUInt64(value))`, which `MODIFY QUERY` accepts. |
| `count()` into `UInt32`; a sum into `Decimal(18, 4)`; `sum(a) - sum(b)` of decimals | Common in ClickHouse, and refused by both releases |
| `count()` or `max` over the rows of a plain `MergeTree` that an aggregating view fills | It depends on the batches, as in ClickHouse. |
| `quantileExactMergeState` without a level | It keeps the level of the state, where ClickHouse takes the median. |
| A constant `ALIAS` of an unmatched row of a join; `toDate` over a union of two zones | ClickHouse returns the constant, and uses the zone of each branch. |
| An `ALIAS` that is not in `GROUP BY`, but follows from it | Answered, where ClickHouse refuses it |
