# Queries that exceed the memory

The design and its measurements are those of commit 4651145. [The last section](#the-port) has what changed in the product.

## Problem

On 120 nodes with 20 minutes of rows, five of nine everyday queries failed with code 241: `uniq` by campaign, `uniqExact(user_id)`, top users,
top URLs, and `count() - uniqExact(event_id)`. Three things were unbounded: the groups of a node, one `uniqExact` set, and the results
that the coordinator holds until a shard has finished, so that it can discard them on a failover.

## Decisions

| Question | Choice | Rejected without building it |
| --- | --- | --- |
| When | Half of any memory limit is in use. A table also needs room to double, because all buckets of a set grow at about the same time. | A fixed size for each query, which ignores the other queries |
| What | All 256 partitions of the aggregation. Their pending blocks are slices of shared allocations, so writing one frees nothing. | Sorted runs, which compare keys |
| A partition that is still too large | Another aggregation with another hash seed | |
| One large set | It travels as rows with the same key and disjoint subsets. The last merge omits the sets, and counts the pairs of element and group with another aggregation. | Rewriting the plan as two `GROUP BY`s, which slows every small query |
| Sorting | Runs, merged 64 at a time. A merge takes all rows up to the end of the block that ends first, and radix sorts them. | A heap, which compares through interfaces for each row |
| `DISTINCT` | The full table becomes a filter. The other rows are partitioned, and sorted back by position. | An aggregation, which loses the order |
| The side of a join | Try the right side, then the left, then partition both. A join that fits keeps its plan and its row order. | Estimates, which filters make wrong |
| Leaks | A file is unlinked when it is created, and closed with the memory counter that owns it | Removing directories by age |
| Space | Half of what is spare. A part that lacks space closes all files. | A quota alone: a query whose client stops reading would keep its space while inserts fill the rest. |

The last merge runs on the coordinator. An exchange between the shards would divide its time and disk space by their count, and is not built:
the loss of a receiver needs the output of every sender again. Letting each receiver scan all shards for its own keys avoids that, but
multiplies the scans, and reads different snapshots for different keys.

## Measurements

All processes shared three cores of a busy machine, and the temporary files were in tmpfs, so no time includes a disk. Each is one run.
The users (100 million possible) and URLs (20 million, in a quarter of the rows) were computed from a hash of the row number.

| Query | 240 million rows, one shard, 2 GiB node, default settings | 80 million rows, 10 shards, `max_memory_usage` 90 MB |
| --- | --- | --- |
| `uniq` for 5,000 campaigns | 26.9 s | 23.6 s |
| `uniqExact(user_id)` | 34.8 s | 20.5 s |
| Top users | 34.5 s | 20.0 s |
| Top URLs | 26.8 s | 21.1 s |
| `count() - uniqExact(event_id)` | 42.2 s | 37.6 s |

The first column precedes the reuse of tables below. Its node peaked at 1.53 GiB of resident memory. With 10 shards, a replica was killed while it had a temporary
file: the count was right, its directory was empty, and 232 concurrent inserts of one row took 23 ms at the median and 152 ms at most.
On 40 shards in one process, four queries over 15 to 60 million rows peaked at 62 to 66 MB of a limit of 120 MB. 2.4 billion rows were not run.

The dashboard benchmarks of the query package moved less than their noise, in three alternating runs: 43 to 65 ms before and 38 to 65 ms
after at 333 shards, and 5.9 to 12.5 ms against 5.3 to 9.1 ms over unmerged parts.

## What was wrong at first

- Each partition got a new table, and pending states were merged before each write even if no keys were equal. Growing tables took 23% of the
  CPU time. With both fixed (they were not timed apart), 60 million rows in 170 MB went from 9.0 to 4.8 s for a `GROUP BY`, which takes 3.1 s
  in memory, and from 12.3 to 9.6 s for `uniqExact`.
- `WITH TOTALS` turns all pending blocks into tables at once, so it failed when the groups were just too few to spill.
- The top rows of the coordinator's own shard were held in memory only, so a large `OFFSET` failed.
- One endless `groupArray` spilled until the disk budget ended, where it used to fail at once. A single group now stops spilling after the size of the memory limit.
- A sort spills no buffer below 1 MiB. `DISTINCT` gave it one for each of 64 partitions.

## Costs

A query that needs between half of its limit and all of it, or a quarter for one set, used to run in memory and now spills. A large set is
written twice. A join side that does not fit is read again from its start.

## The port

- The last merge now runs on many nodes: see [the exchange](query-exchange.md).
- Only an insert removes the temporary files. In 4651145 a large merge that did not fit would have ended every spilling query, although it can wait.
- The headroom for inserts is at most 4 GiB. 5% of a large disk with 25 GiB free would have left nothing spare.
- A worker can outlive its query on a stalled disk. A file that it creates then is closed at once, and its memory no longer counts for the node.
