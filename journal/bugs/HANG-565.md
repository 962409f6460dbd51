# HANG-565: a large table refuses an ordinary DELETE or ADD COLUMN

**Found by** a model that wrote none of the code, by timing statements against v0.4. No release had it.

**How it showed.** `DELETE ... WHERE lower(s) = 'x'` took 0.9 s for 20 million rows. A part of billions of rows would exceed `receive_timeout`, and the statement would get code 159.

**Cause.** The [check of stored rows](../stored-expressions.md) gave each file one core, and the timeout bounded its whole duration.

**Fix.** Each segment is a task, and a replica reports its progress on a stream. `receive_timeout` bounds the time without a finished granule. While a check waits for one of the node's four slots, the progress of the others counts.
The check is scheduled as a scan: in the class of merges, its early deadline would have held back those of fresh parts. The table's own deletes are evaluated only for a granule with a failing row.

| Seconds for 20 million rows, three alternating runs | Before | After |
| --- | --- | --- |
| `ADD COLUMN ... DEFAULT domain(s)`, three nodes share four cores | 2.47, 2.51, 2.40 | 2.19, 1.97, 2.03 |
| `DELETE ... WHERE lower(s) = 'x'`, the same | 0.94, 0.98, 0.85 | 0.78, 0.70, 0.66 |
| `ADD COLUMN`, one node has three cores, which other tests also used | 2.44, 2.31, 2.05 | 1.61, 1.22, 1.13 |
| `DELETE`, the same | 1.02, 0.98, 0.91 | 0.60, 0.48, 0.48 |

**Cost.** The statements still read every row, on all three replicas. v0.4 took 0.4 s and 0.03 s. Functions such as `lower` are not exempted: they can exceed the limits of a row,
and a proof that they do not needs a bound on the size of each input, which an added default lacks. [A later change](../stored-expressions.md#segments-that-need-no-check) takes that bound from the index of each segment.

**Test.** `TestCheckOfLargePartIsBoundedByItsProgress`.
