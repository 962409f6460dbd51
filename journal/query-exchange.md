# Aggregations that exceed one node

## Problem

With [spilling](query-spilling.md) alone, the coordinator merges every group. `count() - uniqExact(event_id)` over the 3.4 billion rows of 40 shards sends it
27 GB, which it writes twice, on a disk with 25 GiB free. More shards would only make that worse.

## Options

| Option | Outcome |
| --- | --- |
| Each receiver scans all shards for its own keys | Not built: 40 times the scans, and different snapshots for different keys. |
| Shards push their states to all receivers while they run | Not built: a lost receiver needs every scan again, and a sender holds memory on a node whose receiver waits for it. |
| The planner estimates the groups | Not built: filters make estimates wrong, and a dashboard would pay for a wrong one. |
| **A shard with large states offers them, writes buckets under a lease, and reducers pull those** | Chosen. A small query makes no further call. A holder keeps no memory, so a reducer can be repeated anywhere. |

A reducer is a fragment with another source, so it has the failover of a shard, `plan.Split` gives it the next steps, and its own aggregation can use another exchange.

- **One large set.** Buckets by key would put all of `uniqExact(event_id)` on one reducer. From 4 KiB for each group, the elements are divided instead. A reducer returns
  sizes, which add up, beside the states of the other functions. The first offer decides for all shards, so none waits for another.
- **A lost holder** restarts the statement. Repeating its shard alone would need the reducers to forget its rows, or its snapshot on another replica.
- **`WITH TOTALS`** stays on the coordinator: the total of a set is not the sum of its groups.

## Measurements

All processes shared four cores of a busy machine, with TLS, and with the files in tmpfs, so no time includes a disk. Each is one run.

6 shards of 10.5 million rows, with 256 MiB a node. That is the ratio of rows to memory of the 40 shards with 2 GiB. Concurrent inserts took 14 ms at the median and 97 ms at most.

| Query | Seconds | CPU-seconds: all nodes | The busiest node |
| --- | ---: | ---: | ---: |
| `uniq(user_id)` for 20,000 campaigns | 9.3 | 34.7 | 5.7 |
| `uniqExact(user_id)` | 7.4 | 27.8 | 4.3 |
| `count() - uniqExact(event_id)` | 8.3 | 31.7 | 4.9 |
| Top users | 9.2 | 34.9 | 5.8 |
| Top URLs | 15.6 | 53.1 | 8.6 |

The six busy nodes peaked at 247 to 261 MiB of resident memory, so one exceeded its 256 MiB.

3 shards of 85 million values from `ARRAY JOIN`, with 2 GiB a node. Resident memory peaked at 1,185 MiB.

| Query | Seconds | CPU-seconds of the coordinator's node | Its temporary files, MB |
| --- | ---: | ---: | ---: |
| `count() - uniqExact` of unique values | 29 | 33 | 2,040 |
| `uniq` for 20,000 keys | 32 | 35 | 780 |
| Top rows of unique keys | 42 | 56 | 2,720 |

A holder was killed at 30%, 60% and 80% of a query of 5.6 s, and frozen at 60%. Each result was exact, after 6.8, 8.4, 4.8 and 10.8 s, and no temporary file remained.

**Open.** A unique value is written four times: spilled and put in a bucket by its shard, then spilled as a set and as a key by its reducer. That takes about 400 ns.
Spilling straight into the buckets would save two of the writes.
