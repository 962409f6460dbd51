# Leads about memory, under a real cap

A test of the limits of v0.4 left these leads. Each node of one shard had two cores and `limits.memory_mib = 2048`, and ran in a memory cgroup of that size unless stated.
The figures are peak resident MiB on a busy machine. Each is one run.

## Many long queries

1,000 clients each sent one query with `IN` and 100,000 numbers, 750 kB, to one node. Reproduced and fixed: [CRASH-791](bugs/CRASH-791.md).

| Source | Before | After |
| --- | --- | --- |
| `numbers(10)` | **Killed** in two of three runs. 1,939 in the other, with 82 results and 86 errors of code 241. | 1,585, 1,584 and 1,583. 72 results, and code 202 for the others. |
| A table | 1,731. 2 results within 60 s, and 38 timeouts. | 1,553. 49 results in 34 s, and code 202 for the others. |

Not tried: such a flood over the native protocol, of other statements than `SELECT`, or from many coordinators at one replica.

## A huge sort key

Five inserts each had one row, and were followed by two scans and `OPTIMIZE FINAL`. Reproduced and refused: [CRASH-792](bugs/CRASH-792.md).

| Value | Peak | `OPTIMIZE` |
| --- | --- | --- |
| 200 MiB in the sort key | **Killed** by each of two inserts. With a cap of 5,000: 2,923 in an insert, and 4,093 on another replica. | Not ended when the run was stopped, after about 50 s |
| The same, after the fix | 378, with code 117 | |
| 60 MiB in the sort key, with a cap of 5,000 | 1,687 | 22 s |
| 31 MiB of random text in the sort key, which is just below the limit | 1,628 | 5 s |
| 200 MiB in another column, which needed no fix | 1,568 | 3 s |

Text formats and `RowBinary` refuse a row above 64 MiB, so the larger ones came as `Native`. Concurrent inserts of such rows were not tried.
