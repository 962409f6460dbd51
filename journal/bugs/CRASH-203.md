# CRASH-203: the memory of a query far exceeds its account

**Found by** a model that [searched for hostile statements](../expression-memory.md). A query with a limit of 683 MiB took its process to 1,900.

**Cause.** The runtime allocates first and collects afterwards. The collection that a large allocation starts finds the old buffer still in use, because it is being copied.
So at the next growth three generations were resident, above the soft limit. A node of 2,048 MiB with two cores has a soft limit of 1,536, and 256 more for its write cache.

**Fix.** Each time that a reservation of 8 MiB or more has grown by an eighth, it checks whether twice its size would fit under the soft limit. If not, it runs a collection and waits for it.

**Measurement.** Each node ran in a memory cgroup of 1,792 MiB, which is what a full write cache leaves. The cells have the peak resident MiB of three runs, of each query in turn.

| Query | Before | After |
| --- | --- | --- |
| `groupArray` of 40 million numbers | 1,605, 1,629, 1,581 | 1,441, 1,581, 1,579 |
| `LIMIT 1 BY` 6 million strings of 200 bytes, until code 241 | Killed in two runs, and in the third at about its end. 1,922 without a cap. | 1,521, 1,487, 1,493 |
| `quantileExact` until code 241 | 1,557, 1,664 | 1,667, 1,603, 1,572 |

Fifteen other statements, with sets, joins, windows and large expressions, stayed at or below 1,700 MiB before the fix.

| Option | Outcome |
| --- | --- |
| The same check in `column.Grow` | Built and removed. It changed no peak, also for rows of 200 MiB, and could stall inserts. |
| Reserve before each growth | Not built: every accumulator and hash table would need an error path. |
| A lower soft limit | Not built: it costs collections in every workload, and any limit can be exceeded by one allocation. |

**Cost.** A collection for each such step while the heap is near its limit. The runs were too noisy to show it.

**What remains.** A process still grows to its soft limit with garbage, whatever the accounts say. While a buffer is copied, a query holds about twice its account.
Queries, merges and inserts that all use their full shares at once were not measured.

**Test.** `TestGarbageIsCollectedBeforeLargeAllocation`.
