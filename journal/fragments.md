# The cost of a fragment

Every query reaches every shard. With 40 shards, 1,000 queries a second are 333 fragments a second on each node, and beside a backfill they share a fifth of its two cores.
So the CPU time of a fragment decides how many are answered. [The earlier entry](dashboards.md) has the lookups and the cache of states.

All figures are from 4 cores of a 32-core machine at a load average of 60 to 170, on a tmpfs. CPU times there are up to twice those of an idle machine, and **wall times
say little**. `BenchmarkDrainingShard` runs the drill's mix of campaign panels through the network on one replica with 30,000 parts. It adds a part of 48,000 rows for every 16
queries, and builds the rollup after every 256. Its figures are the profile's samples in the fragment, from runs of both builds at the same time, and include the warm-up.

## Where the time went

| Case | CPU time of a fragment | Largest cost |
| --- | --- | --- |
| Late rows into 30,000 partitions, the two dashboards | 200 ms | The snapshot: 74%, under the mutex of the group |
| Campaign panels on raw rows | 30 to 34 ms | The panel of 30 days: a tenth of the queries, and 84% of the time |
| Campaign panels on the rollup | 2.1 ms in the benchmark; 5.6 ms in a drill at 33 a second on each node | None. Granules that miss the cache are a third, and the aggregation a fifth. |

I expected the fixed costs to lead: the plan, the confirmation and the pruning of 30,000 parts. With daily partitions they are about a quarter of a fragment on the rollup, and 2% of one on raw rows.

## Snapshots of many partitions

A snapshot reused each unchanged partition, but 5% late rows change thousands between two queries. Each then cost 5 µs of cache misses, under the mutex that inserts and
confirmations need. The TTL check did the same every 10 s, and then compiled its analysis for each partition.

| Option | Outcome |
| --- | --- |
| Maintain the versions of partitions at each insert | Not built. It moves the cost to the inserts, also without queries. |
| Open a partition when the scan reaches it | Not built. Its files can have changed by then. |
| Prune under the mutex | Not built. A filter can take any time to compile. |
| **Prune a list of IDs before the snapshot** | Chosen. The list can be outdated, because the snapshot adds the partitions that it lacks. |

A statement that reads a table twice still opens all partitions, because it compares their digest. So do the builds of projections, and the preload of footers.

`drill --reference --node-cores 2 --parts 300 --late-fraction 0.05 --late-hours 30000 --steady 5s --degraded 1s --outage 1s --seed 1`, one run each:

| | 7895585f | With the selection |
| --- | --- | --- |
| 6 million rows: queries, in a profile of 75 CPU-seconds | 10.0 s | 2.2 s |
| Dashboards in that drain: median; slowest | 0.53; 2.2 s | 0.22; 1.9 s |
| 16 million rows, and a replica that lacks a million: median; p99; slowest | 0.87; 10.2; **13.1 s** | 0.28; 2.3; **2.9 s** |
| That backlog | Not acknowledged. After 4 minutes the nodes were in the collector and in elections. | Acknowledged after 181 s |
| The same with seed 2, when the machine was less busy: median; p99; slowest | 0.34; 1.1; 1.6 s | 0.13; 1.6; 2.7 s |
| Time to current of that run; CPU-seconds per million rows | 102 s; 16.2 | 82 s; 12.8 |

**So the reported 14 s were reproduced only once, on starved cores, and the slowest queries are not shown to be faster otherwise.** The larger runs with seed 1 were interrupted before their verification, and those with seed 2
verified every row. Their later builds also have the multiplexed streams, the admission of queries and the faster write path. The TTL check took 2.4 and 2.6 s of the small profiles. It now analyzes 64 partitions at once, and took 0.2 s in a third, whose slowest dashboard took 2.5 s.
What remains is mostly the wait for a confirmation, from replicas whose mutex applies entries and selects merges.

## Lookups in many tiny parts

The range of a part of 500 rows covers nearly all campaigns, so a raw panel of 30 days opened 11,250 files, at 26 µs each. A third of that was `open` and `close`, because they exceed the cache of descriptors.

| Change | The mix of panels, ms a fragment |
| --- | --- |
| Before | 33.6, 33.3, 30.4 |
| Dropped: a bloom filter of the key for each part, made by the first lookup | 22.6. Campaigns are drawn by their rows, so many parts do have the key. |
| A merged copy of the columns in memory, cached like a decoded granule | 32.2. The granules of the next panel evicted each copy. |
| That copy, cached like a footer. It is built after six lookups, and one at a time. | 7.1, 6.5. About half precedes the copies. |
| **Built at the second lookup, and up to four at a time** | **4.8** |

All but the first also identify the parts of cached states by number. Their handles had made an entry for a day 100 KiB.
A copy costs about four lookups of its parts. Parts that are merged just after their second lookup therefore cost 2.5 times as much as before, and those of a changing partition seldom get a copy.

The later build looked right in the benchmark, and gained little in a drill with 20 campaign queries a second. Each node had only 13 panels of a month in the profile's 20 s, and they overlapped, so most found the
one build taken. Those panels took 15.3 CPU-seconds on 7895585f, 11.7 with the later build, and 6.9 with the earlier one, of which 4.0 were the builds. That is one run each, and all rows were verified.

## The rollup

| Change | Gain |
| --- | --- |
| The selection of partitions from 32 of them; `toDateTime(n)` needs no program; a small segment caches its granules from the second miss | 2.11 to 1.90 ms. Not measured apart. |
| The merged states of a projection's files are cached like those of parts, except in a partition with uncovered rows | 2.14 to 1.96 ms over 6,000 queries, in which few campaigns repeat a month three times |
| A coordinator encodes the plan once for all shards | 2.0 to 0.5 ms for a statement on 40 shards, in `BenchmarkDrainedShard`, which is 3% of its total |
| Not built: decoding only the frames of the selected rows; a cache of parsed expressions | At most 6% and 5% of a fragment, by the profiles |
| Not built: at most one confirmation in 10 ms | Concurrent reads already share one. It would limit a few clients in closed loops to 100 queries a second each. |

The build of the rollup is 17% of a drain's profile, at about 75 ns a row on each replica: the hash table 25%, sketches 22%, decoding 15% and the file 11%. No change of one of those would show in the drain.
**It is unchanged.** Only a build on one replica, whose spans the others fetch, would halve it.
