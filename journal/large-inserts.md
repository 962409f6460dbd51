# Large inserts and long strings

## Problem

Two kinds of cell of `go run ./bench ingest` missed 2x ClickHouse: inserts of a million rows, and rows of 1 kB. I expected
the compressor and the sort at the top of the profile. `perf record -g` of the real servers showed something else:

| Share of the servers' CPU time | A million rows, Native | 1 kB strings, Native |
| --- | ---: | ---: |
| Page faults on new heap memory | 18% | 12% |
| The collector, spinning to stop a goroutine inside such a fault | 12% | 9% |
| Decoding and recompressing strings in the merge | 5% | about 40% |

A new page costs 0.5 ms per MiB on these virtual machines, and up to 3.5 when the host has to supply it (`page-cache.md`).

## Changes

CPU-seconds per million rows. The first two steps are single runs on a loaded machine, the second of them under `perf`. The
totals are three alternating runs on a quiet one.

| Step | A million rows | 1 kB strings |
| --- | --- | --- |
| Allocate large vectors once (7f9ccd5) | 2.14 to 1.60 | 18.4 to 15.4 |
| Share symbol tables on receipt (9e1c1bc) | 1.60 to 1.32 | 15.4 to 9.5 |
| Both, with the first kernel changes of `part-merging.md` | 2.00, 1.70, 1.98 to 1.28, 1.21, 1.28 | 46.0, 25.2, 25.7 to 10.3, 10.8, 10.5 |
| Alone: verify a merge by segment (b60ec6f, `page-cache.md`) | 1.27, 1.37, 1.19 to 1.22, 1.26, 1.29 | 15.9, 9.7, 8.6 to 9.1, 9.7, 8.5 |

**Allocation.** `slices.Grow` clears the spare capacity in one call that cannot be preempted, and grows a large slice by a
quarter at a time. `column.Grow` uses `make`, which leaves new pages untouched. The Native decoder extrapolates a column's
size, up to 8 times the bytes that have arrived. `part.Build` concatenates one column at a time into a reused vector, where
the whole block used to be copied first.

**Symbol tables.** Each node trained its own table, and learned of the others only in a merge. So in a table's first merge
no symbol table covered half of the rows, and every string was decoded and compressed again on three replicas. A replica now
adopts a table when it receives a part, and a merge keeps the most common table whatever its share. This helps a new table and
the minutes after each change of table; a long flood had converged before too. The parts that were built before the first
transfer, about a fifth of that cell, are still recompressed.

## Tried or considered, and dropped

| Option | Result |
| --- | --- |
| Transparent huge pages for the heap | A merge took 104 and 102 ns/row against 109 and 108, but a new MiB cost 1.7 to 3.6 ms against 0.5. |
| `MADV_POPULATE_WRITE` before a large vector is filled | 0.40 to 0.51 ms per MiB against 0.50 to 0.55. Not worth a system call for each platform. |
| Several symbol tables in one segment | Not built. Queries would pay for a start-up effect as long as the part exists. |
| Stop hashing long strings in a merge when the first MiB has no repeats | Not built. Sources that repeat each other, as snapshots do, look unique in any one source. |

## What remains

In both cells ClickHouse merges only about four fifths of the rows, once, and Lodestone is charged for merging all of them on
three replicas (`benchmark-method.md`). That merge is about 40% of the cost. Up to 14% is the kernel supplying new pages
of the page cache for three copies.

Three final runs gave 1.60, 1.99 and 1.97 for a million rows in Native, and 1.79, 2.33 and 1.90 for 1 kB strings in Native.
**Both still miss 2x at the median.** The other three formats of both reach it in every run.

A later series, with no change to that path, gave 1.53, 1.32 and 2.20 for a million rows in Native. For 1 kB strings, Native then passed at a median of 2.64, and
RowBinary missed with 1.83, 1.68 and 1.81. The cause of the swap was not measured.
