# Queries that compete for memory

## Problem

Whichever query allocated next got code 241. Twelve clients with large `GROUP BY`, join and `IN` queries had 0 results in 40 attempts, although each query fitted alone.
Spilling shrinks most of them, but not an `IN` set or the table of a join.

## Options

| Option | Outcome |
| --- | --- |
| A fixed number of large queries on each node | Not built. Two coordinators can each hold the last slot that the other's fragment needs, and one stalled client blocks all others. |
| An allocation blocks until memory is free | Not built. The waiter holds memory, CPU slots and the locks of its sibling workers, so the query that should finish may not run. |
| Admission by an estimate | Not built. Nothing predicts the groups of a filtered query. |
| **The older statement preempts the younger, which starts again and waits for older ones only** | Chosen. This is wound-wait. All nodes order statements alike, so waits form no cycle. |

A first attempt never waits, so a dashboard does not queue. Large queries give way at 7/8 of the limit, which leaves the rest to small ones. A restart claims a quarter of
the limit, then half, then all, because its need on another node is unknown. The price is the work that a preempted query loses.

## What was wrong at first

- Every restart counted towards a limit of 10. A statement can be preempted once by each older one, so the youngest of many could still fail. Preemptions no longer count.
- A small query that found the memory full counted as preempted. With no older statement to wait for, it would have restarted without end.
- The first passing run of the stress script proved nothing: the default of `limits.memory_mib` had grown with the machine. The figures below are with 2 GiB.

## Measurements

Four cores of a busy machine for the whole cluster, one run each.

| Load | Before | After |
| --- | --- | --- |
| 6 clients repeat a `GROUP BY` of 8 million keys for 25 s | 71 errors, 1.2 results/s | No error, 2.0 results/s |
| 12 clients, six kinds of query with 5 million keys, 2 shards, beside 50,000 rows/s | 0 of 40, with 76083bc | No error in 50 s. The slowest took 38 s. Insert p99 0.45 s, resident memory at most 1,403 MiB. |
| 90 `IN` queries at once on 3 coordinators in one process, each needing 2/3 of a node | Not run | All exact, in 31 s |
| A lookup of 5 ms, beside 12 clients with large `IN` and `GROUP BY` queries on 2 shards | Not run | 30 ms at the median and 384 ms at most, with all cores busy. No query failed. |
