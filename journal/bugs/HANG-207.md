# HANG-207: exports delay inserts, and overload refuses the queries of DDL

**Found by** the models that measured the scheduler, who listed it as a limit.

**How it showed.** 200 concurrent exports from a node of 2 cores delayed inserts by up to 4.7 s. A `DELETE` with a subquery, and an archive, got code 202 like any query.

**Cause.** The encoding of a result held no slot, so each export added a runnable goroutine. Admission did not know the purpose of a query.

**Fix.** An output holds a slot while it encodes a block, and releases it around each write to the client. The queries of statements that write have the class `write_query`, which has [no queue and no refusal](../query-overload.md).

| 200 exports as JSON from one core, three alternating runs on a busy machine | Before | After |
| --- | --- | --- |
| Longest insert, s | 2.36, 1.22, 0.74 | 0.09, 0.04, 0.03 |
| Inserts a second, of 10 | 5.3, 6.9, 7.6 | 9.9, 9.9, 9.8 |
| `DELETE` with a subquery | Code 202 in all | 0.18, 0.15, 0.16 s |

The delay of a `RESTORE` was not measured again.

**Tests.** `TestEncodingHoldsSlotUnlessItWaits`, `TestQueryOfDDLPassesQueue`.
