# HANG-712: the coordinator's own steps delay its inserts

**Found by** a model that [checked the admission of queries](../check-query-admission.md). It is older than that admission.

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

**Fix.** The coordinator's filters, expressions, joins and `ARRAY JOIN`s before an aggregation or a sort hold a slot for each block, with that step's handling of it. They yield it before each block that a join makes.
The first 32,768 rows of each thread need none, so small results and system tables never wait.

| Inserts a second, and the slowest in s, in three alternating runs | Before | After |
| --- | --- | --- |
| An aggregation of `numbers()` | 0.8 to 3.6, 3.7 | 40, 0.05 |
| A cross join of two subqueries with `LIMIT` | 1.8 to 9.0, 3.1 | 40, 0.06 |
| `ARRAY JOIN` of such a subquery | 15 to 26, 1.2 | 40, 0.13 |

**Cost.** `sum(number)` of two billion numbers, which does the least for each block, took 3.3 to 3.4 CPU-seconds in place of 2.6 to 3.0. More than two cores were not measured.

**What remains.** The last phase of a sort or an aggregation, window functions, `DISTINCT`, right joins and steps that stream to the client hold no slot. Their effect on inserts was not measured.

**Test.** `TestStepsOfCoordinatorNeedSlot`.
