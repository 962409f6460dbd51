# HANG-26: aggregations ran outside the scan limit

**Found by** an independent test of the fix of [HANG-01](HANG-01.md). Beside 200 clients of `countIf` with two regular expressions, an insert took up to 10.2 s.

**Cause.** `openScan` looked for an aggregation in a list of steps from which the final one had been removed. The scan counted as streamed, so its workers
released their slots before they aggregated.

**Fix.** It looks at all steps of the fragment. The slowest insert of the same script takes 0.05 s.

**Cost.** Aggregations no longer use the spare processors. [HANG-25](HANG-25.md) has the figures.

**Streamed queries** released their slot after the filter, because a later step can wait for a shared lock or the client. With the same expression in `SELECT DISTINCT`,
an insert took 8 s and one got code 242. A worker now keeps its slot through expressions and joins. It releases it before `DISTINCT`, `LIMIT` or the output, and retakes it afterwards.
Those steps thus no longer use the spare processors: most of the 200 clients with the expression reached their limit of 15 s.

| 200 clients on 2 cores, one run each | Slowest insert, s |
| --- | --- |
| `SELECT DISTINCT` of the expression | 0.04 |
| `SELECT` of the expression | 0.03 |
| `SELECT DISTINCT` of a million different strings | 0.93 |
| An export of a million floats as text | 4.7 |

Every insert was saved. The last two work mostly outside the slots, in the key tables and in the encoding of the result. The README lists that as a limit.

**Tests.** `TestAggregationKeepsSlot` and `TestStreamedScanHoldsSlotInStepsButNotInConsumer`.
A test that two `DISTINCT` queries never overlap on one slot failed intermittently and was removed: a worker retakes its slot [without waiting](HANG-25.md), so they may.
