# A thousand dashboard queries a second

Every query reaches every shard, so at 1,000 a second each replica runs 333 fragments. One cost 4 to 10 ms. Raw dashboards, at only two a second, took 13% of the servers' CPU time in a drain.

## The limit

A panel of one campaign needs a few rows from each of about 50 files: the inserts that the rollup does not cover yet, the parts of its divided first minute, and the spans of states.
Campaigns are drawn by their rows, so the mean query selects 0.85% of the rows that it covers, about 10,000, and returns up to 60 KB of sketches. At 5 µs a file, 8 ns a row and four
system calls that is about 0.4 ms, by estimate. We are at two to three times that on static files, and further off in a drain, where few granules live long enough to be cached.

## Lookups

`BenchmarkDrainedShard`, on one core of a busy machine whose timings vary by 30%, in µs for each shard. With 40 shards they include the calls and the coordinator, but all shards share one cache.

| Each on top of the one above | 20 minutes | A day | 30 days | 20 minutes, 40 shards |
| --- | ---: | ---: | ---: | ---: |
| Before | 2,650 | 2,480 | 6,580 | 2,580 |
| Comparisons with integers need no program; binary search of the sort key; cached granules; one worker for 2 ms; state granules of 32 KiB | 1,800 | 1,200 | 3,240 | |
| Periods as plain ranges; divisions keep their unchanged sides; registers merge eight at a time | 1,260 | 1,190 | 3,180 | 880 |

The gains of these were below the noise, or need a network, and are not established: one request to the leader for concurrent reads, one packet for a short aggregation,
and one pipeline for the uncovered and the divided rows. One cache entry for a granule, in place of one for each block, took its share of the profile from 7% to 4%.

- A read shares only a confirmation that is sent after its call. It waits for the previous one for at most 20 ms, because that can be addressed to a frozen leader.
- Wrong guess: collecting the few rows of each file into one block. The later steps kept their 15% of the profile, which is the rows of the largest campaigns. Removed.
- Spans of 8 MB were never combined, because eight exceeded one file. They now are, by ranges of the first key, once reads have spent as long on them as that takes.

## Raw dashboards

Faster kernels would have gained a quarter, by the profile. But a refresh reads mostly the parts that it read last time, so a replica now keeps the states of each large part.
The key is the plan, and those conditions that the part's ranges do not decide, so a moving range hits. Only a repeated query with few groups fills the cache.

On 120 machines scans still took 8.7% with a threefold backlog, and their filters showed why: the range divides the oldest part, which is the largest. Its states are now kept for each second.
The benchmark's traffic panel takes 47 ms without the cache, and 2.4 ms as the mean of 50 runs that include the first two. In a drain, merges replace the parts and the gain is far smaller:

| One shard on tmpfs, two cores a node, two runs | 20a83397 | 3a84cc27 |
| --- | --- | --- |
| Raw rows: time to current, s; dashboard p99, ms | 10.6, 11.5; 244, 220 | 10.7, 11.1; 153, 184 |
| With the rollup | 17.9, 13.1; 141, 92 | 14.5, 13.1; 105, 53 |

So the rollup takes 1.35x and 1.18x. The two drills of a pair ran at once, on separate cores of an otherwise idle machine. The benchmarks against ClickHouse disable the cache.

## Overload

With all of the above, 1,000 queries a second had a p99 of 12 ms on one steady shard of eight-core nodes. In the drain they collapsed it, on one machine and on twelve. The queue had no bound, and four things made each query dearer as it grew:

| Cause | Change |
| --- | --- |
| The build of the rollup kept the class of merges for its whole round, so the uncovered rows grew from 0.4 to 3.8 million. | It changes to the class of live inserts as soon as reads demand it. It has one thread. |
| A slow attempt was repeated on the other replicas. | Not while the cluster is overloaded. |
| Each of the last attempts visited all 30,000 files under the group's mutex, to learn the end of the journal. | It reads that position directly. |
| A late query's range ends before rows that the rollup covers, so it reads a second divided minute. | The queue is bounded. |

The first bound refused statements and fragments on each node while 64 scans waited and the oldest had for 50 or 250 ms. On three busy cores it let a drain of 12 million rows end in 11 s beside 400 queries a second.
It failed on 40 shards, and [one admission for the cluster](query-overload.md) has replaced it.

With that bound, one shard of eight-core nodes with 2,400 parts then finished its drain at 1.8 million rows/s, but left 42% of 1,000 queries a second unanswered. That machine's cores
waited 526 s for their host during 847 s of work, and with one shard each node also plans 333 statements a second, against 8 with 40 shards.

## EXCEPT

Its rows were repeated through two `range` arrays, which took 30% of the time, and each branch merged groups that the last aggregation merges again. Without both, `except_large` fell from 1.88x to 1.34x ClickHouse's CPU time on three cores. On 32 contended cores it takes 1.27x.
