# Expression memory and cancellation

## Problem

One `CASE` of 300 branches that can fail took over 2,560 MiB on each of three replicas in turn, with `max_memory_usage` at 100 MB. Each
branch nested a guard around all later ones, with its own copy of their inputs. No expression buffer was accounted, and the only bound was
1 GiB for each vector. Failover took a second of computation for a stall, and started the next replica.

## Options

| Option | Outcome |
| --- | --- |
| Account each result after its kernel | Not built: `range` or `repeat` can exceed the node in one call. |
| Pass an allocator to every kernel | Not built: each of them, and each conversion, would need error paths in its loops. |
| Only refuse what exceeds the limit | Not built: `arrayMap` over `range(10080)` needs 660 MB for a block of 8,192 rows, and 80 kB for a row. |
| Predict, reserve, and divide the block | Chosen. |

The runner predicts a kernel's memory from its type and operands. The few kernels that can amplify their input supply an estimate. If the
values of a chunk would exceed 16 MiB, or the thread's share of the limit, the runner halves the chunk and repeats it. Only a single row can
be larger, and a lambda then divides its elements. An estimate that is too high therefore costs smaller chunks, and an error only for a huge
row. The same bound keeps the time between two checks for cancellation short. Regular expressions and sorts are not linear, and check by themselves.

The guards of `multiIf` stand beside each other. A guard does not compute again what its condition has computed, which had made nested
`abs`, `ifNull` and `greatest` exponential. `ARRAY JOIN` and lambdas pass a large value on as row indexes, and a kernel runs once for each
value. Moving such expressions before the join in the planner would not have covered `items[index]`.

## Measurements

Nodes had 2 cores and 2,048 MiB. Each figure is one run on a busy machine.

| Case | Before | After |
| --- | --- | --- |
| `CASE` of 300 branches over 50,000 rows | Three replicas above 2,560 MiB | 64 MiB, 0.64 s |
| `CASE` of 4,000 branches over one row | 19 CPU-seconds | 0.25 |
| `sum(length(items))` with `ARRAY JOIN` of a million elements | Minutes, past its timeout | 0.03 s |
| 40 stalled exports | 2,574 MiB | 163 MiB |

In five alternating runs of `BenchmarkEvaluate`, the best times were 0.5 to 1.9 times the old ones, and the worst 0.86 to 1.14 times. The
machine was too busy to resolve a change of a few percent. The allocation counts are equal.

## What a search of about 100 hostile statements then found

- The node limit applied to each expression, so 5,000 uses of one large alias ran past any timeout. So did asterisks, and a filter that was
  copied into 1,500 branches of a union. The limit now covers the statement.
- An expression whose printed text exceeded 1 MiB could not be parsed by the shards, and looked like a lost connection on all three replicas.
- `formatDateTime` lacked an estimate, so a long format multiplied unseen. A test now gives every function long constants.
- Enum and column names of 500 kB multiplied the output after it had been accounted.
- A wrong guess was that progress reports alone would stop the duplication of heavy queries. A node that allocates hundreds of megabytes also
  misses heartbeats for 0.4 s. A silence now has to last as long as the attempt had run before it.

## What remains

- A node that is silent from the start of a heavy query still gets a second replica started. A third is never started after two were lost
  or fell silent in mid-query. Stopping after one would fail every query that meets an ordinary crash.
- Buffers that double leave garbage, so a query at the limit of 683 MiB took its process to about 1,900 MiB, near the collector's soft limit. [CRASH-203](bugs/CRASH-203.md) has since bounded that.
- The final step of one aggregate, such as the sort of `quantilesExact`, was not interrupted. [HANG-12](bugs/HANG-12.md) has fixed the sorts.
- Compilation is quadratic in the depth of nested conditions, which is at most 490.
- `transform`, `hasAny` and `indexOf` search linearly, so large arrays are slow, though bounded in memory and cancellable.
