# HANG-712: the coordinator's own steps delay its inserts

**Found by** a model that [checked the admission of queries](../check-query-admission.md). It is open, and older than that admission.

**How it shows.** Four clients each insert 2,000 rows ten times a second through one node, which also gets 100 queries at once. The whole cluster shares two cores. Each cell is one run of 5 s on a busy machine.

| Inserts a second, and the slowest in s | 7895585f | 2c84674d |
| --- | --- | --- |
| No queries | 38, 0.2 | 39, 0.1 |
| A sort of a stored table | 35, 0.2 | 32, 0.5 |
| An aggregation of `numbers()` | 1.6, 3.7 | 2.4, 2.6 |
| A cross join of system tables | 1.8, 2.9 | 6.0, 4.9 |
| A cross join of two subqueries with `LIMIT` | 1.2, 2.4 | 5.2, 2.4 |
| `ARRAY JOIN` of such a subquery | 20, 0.8 | 11, 1.6 |

No insert failed, and the rows were exact.

**Cause.** Only planning, scans and the encoding of results hold slots. The steps that a coordinator applies to other sources take none, so their goroutines compete with those of inserts in Go's scheduler.
Such a query does not count as active either, so the queue does not limit their number.

**A possible fix.** Those steps could hold a slot for each block, as the steps of a streamed scan do. It was not tried.

**Test.** `TestExpectedFailureStepsOfCoordinatorNeedNoSlot`.
