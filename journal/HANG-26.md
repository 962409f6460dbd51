# HANG-26: aggregations ran outside the scan limit

**Found by** an independent test of the fix of [HANG-01](HANG-01.md). Beside 200 clients of `countIf` with two regular expressions, an insert took up to 10.2 s.

**Cause.** `openScan` looked for an aggregation in a list of steps from which the final one had been removed. The scan counted as streamed, so its workers
released their slots before they aggregated.

**Fix.** It looks at all steps of the fragment. The slowest insert of the same script takes 0.05 s.

**Cost.** Aggregations no longer use the spare processors. [HANG-25](HANG-25.md) has the figures.

**Still open.** A query with neither aggregation nor sorting runs the steps after its filter without a slot. With the same expression in `SELECT DISTINCT`,
an insert took 8 s and one got code 242 (one run, with the slice of 2 ms). Those steps can wait for a shared lock or the client, so holding the slot
needs a release at each such wait. That was not attempted.

**Test.** `TestAggregationKeepsSlot`.
