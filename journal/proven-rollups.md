# Views and projections use only proven forms

A view and a projection both compute from other sets of rows than their SQL names. v0.4 accepted each form unless a list of exceptions had it, and testers found
many that it lacked ([WRONG-300](bugs/WRONG-300.md), [WRONG-301](bugs/WRONG-301.md)). Both now need a proof, and what has none is refused or reads the table.

## Views

Each column of the target needs a function for which `combine(value(A), value(B)) = value(A and B)`. `plan/rollup_batches.go` finds it in three steps, each of which is a list of what is allowed:

1. The aggregate has a combining function, and its result for no rows is neutral.
2. An expression of aggregates is linear, and no NULL can cancel it.
3. The conversion to the column's type commutes with the function, and the target's engine applies the same one.

A value that is no aggregate repeats in each batch, so its column needs an idempotent function.

| Decision | Reason |
| --- | --- |
| `maxIf` of an unsigned integer, a `Date`, a `DateTime` or a `String` is accepted. | Its default is the least value, and "last click" is common. |
| A signed sum into `UInt64` is refused. | It was right modulo 2^64, but a summed `UInt64` no longer wraps, so a negative batch would be an error. |
| An aggregate may be in the keys of a plain `MergeTree`. | Nothing combines by them, and the OpenTelemetry exporter needs it. |
| `any` is accepted. | Each split gives one of the values, which is all that it promises. |
| Existing definitions keep running, with a notice in `status`. | Stopping a view would lose inserts that its source later drops. A lower health would block a rolling upgrade. |
| An `ALTER` beside such a view succeeds if it adds no cause of a refusal. | Otherwise the upgrade would freeze both tables. So those errors have no names of the analyzer. |

An exact cast is `CASE` with a first branch of the type, and no new function, because shards of v0.4 must run the plans of an upgraded node.

## Projections

A key of s seconds, where s divides an hour, answers for a coarser function if both have their boundaries on one grid of s seconds. Minutes count from the epoch in every zone.
A function of the local clock is on a grid if all offsets of its zone since 1970 are equal modulo s, and each change is at a local multiple of s: one greatest common divisor for each zone.
A key of days answers for the functions of the date in the same zone. One evaluation at the epoch covers the first period, whose start can wrap.

Evaluating both functions at sample times was rejected: a misaligned grid shows only in the period that contains midnight, so each plan would sweep a day for each pair of offsets.

## The property tests

Both are in `test/rollups/property_test.go`, use only SQL, and take `-first-seed` and `-seed-count`. `LODESTONE_TEST_BINARY` runs them against another build.

| Test | Compares | The executable of 81409328, seeds 1 to 4 | With the fixes |
| --- | --- | --- | --- |
| `TestAcceptedViewIsIndependentOfBatches` | 30 generated views for each seed, over one insert and over six inserts into two shards with an archive between them, before and after a last archive | All 4 seeds failed, with 65 differences, from time zones, `-If` and `-Array`, `sumWithOverflow` and narrow maps. A first generator had too few zones to show those. | Seeds 1 to 4 and 10 to 49 pass |
| `TestProjectionsAndCachesChangeNoResult` | 140 generated queries for each seed, with and without 12 generated projections and the cache of states, in nine zones, before and after an undone `DELETE` | All 4 seeds failed, with 51 differences | The same |
