# Projections

A month of reports cannot be read from raw rows, and dashboards slow a drain. A projection must change no result, add no replication state,
and not cost a file for each of 30,000 parts.

## What a cached state belongs to

| Option | Files for a month | After a merge | Verdict |
| --- | --- | --- | --- |
| A section in each part, as in ClickHouse | One for each part | Rebuilt by the merge; a new part format, and work in every insert | No |
| A file for each part, and one more for each partition | Few, but two kinds | The partition's file is invalid as soon as a merge joins a covered part with a new one | No |
| **A chain of spans over the inserts of a partition** | 99 for 80 days and 30,000 parts | Still valid | Yes |

Row counts and attempt IDs add up, and merges keep the order of inserts. So two sums name a prefix of a partition however it is divided into parts. If a prefix ends within a
merged part, the scan selects the other rows by `_insert`. A drop, a fork or an expiry changes the sums, so the cache needs no hook in merges, the part store or the protocol.
The price: the expiry of a partition's first part rebuilds that partition.

Spans are part files, which gave checksums, pruning and the cache of footers at no cost. They are combined only while the result fits in memory, because more would need a sort.

## Time ranges

ClickHouse uses a projection only if the filter is written in terms of its keys, which a moving range on the raw time never is. Here the whole periods come from the states,
and the one or two divided periods from the rows.

Generated queries in Lord Howe's zone found a wrong first version: `toStartOfInterval(t, INTERVAL 5 hour)` is not a function of `toStartOfHour(t)` on the day on
which the offset changes by 30 minutes. Such intervals now need a key of 15 minutes or less, and an hour is a finer key only in a zone whose offsets are whole hours.

## Cost of building

The drill's rollup has four keys, three counts, a sum and `uniq`. All figures are from 4 cores of a busy 32-core machine, on tmpfs, with one shard.

| Change | `BenchmarkBuild`, ns a row | Drill, CPU-seconds per million rows, without / with |
| --- | --- | --- |
| Ordinary accumulators | 145 | 1.63 / 2.54 and 1.64 / 2.31 |
| `uniq` appends to one log, which is sorted by group once | 74 | 1.42 / 1.63, 1.48 / 1.68 and 1.50 / 2.02 |

The first version spent a third of its time growing a slice for each group. With the second, time to current for 20 million rows without queries was 11.1 / 11.7, 11.4 / 12.2 and 11.7 / 14.4 s.
With 30,000 parts and 20 queries a second it was 18.5 / 21.8 s, and the p99 of the queries 431 / 216 ms; half of those queries differ between the two.

## Cost of reading

On the data of that last drill, whose old parts have about one row for each group:

| Query | Rows | Projection |
| --- | --- | --- |
| 30 days of the largest campaign, with reach | 312 ms | 35 ms |
| 14 minutes of all campaigns, with divided minutes | 91 ms | 60 ms |
| 14 minutes of a small campaign, with divided minutes: CPU time | 9 ms | 14 ms |

The last row is a loss. It was 26 ms with the usual granules, whose blocks of hashes have 1 MiB. Granules of an eighth of that size, with the ranges of the states as the first bounds of a
partition, gave 14; a sixteenth gave 15, because pruning then dominates. The rest is inherent: the table is sorted by campaign, so the divided minutes are in the same granules as the whole range.
Choosing by the estimated granules on each replica would remove it, and is not built. A range of whole minutes does not read the rows.

Reach is no faster from per-minute states while few users repeat within a minute, because `uniq` keeps a hash for each of them.

## Dashboards of one campaign

The drill's panel is a campaign's minutes up to the present second, and campaigns are drawn by their share of the rows. The figures are the CPU time of a query on one
shard with 30,000 parts and 14 million rows of today. The machine was so busy that they are about twice those of an idle one; a query that reads nothing took 5 ms.

| Change | 20 minutes | A day of whole hours | 30 whole days |
| --- | --- | --- | --- |
| The rows, without a projection | 34 ms | 49 ms | 680 ms |
| A projection with `uniq` | 42 ms | 48 ms | 80 ms |
| `uniqHLL12` in its place | 17 ms | 34 ms | 53 ms |
| The last period comes from the states, small sketches merge without an allocation, and the longer ranges start at a whole minute | 12 ms | 9 ms | 18 ms |

The first three rows have starts that divide a minute. In the drill's seed each of a day's 375 parts spans the whole day, so that minute costs all of them.

- With `uniq` the projection was slower than the rows. The busiest campaign has a state of up to 512 KiB for each minute and shard, so 40 shards would send 400 MB for one
  panel. No tuning of the merge changes that, so the drill uses a sketch.
- A bound at the present divides its minute, but no covered row follows it. The ranges of the partition prove that, and the replica then takes that minute from the states.
  The rows that a panel reads fell from 244,000 to 53,000. One row with a future time in today's partition ends this for the day.
- The rest is flat: the first minute's rows, three scans with their own compiled filters, and 20% of garbage collection.
- The build of `uniqHLL12` uses the log of `uniq`. It was 22% of a node's samples in a drain. The runs of a new part have about three rows, too few for the accumulators, but the
  hash table now skips the repeats of a key of two words, and has its own loops for such keys. Its share of `BenchmarkBuild` fell from 44% to 30%.
- The first drill on an idle machine took twice as long with the rollup, 17 s against 8 s. The states of the seed, which has 11 million groups, were still being built in the drain.

One reference drill of one shard, with two pinned cores for each node and tmpfs, then took 12.8 s without the rollup and 16.2 s with it, at 1.08 and 1.50 CPU-seconds per million rows.
That is 27% more, against a target of 25%. The dashboard's p99 fell from 271 to 82 ms; half of its queries differ between the two. Both ran at once, on an otherwise idle machine with a third drill.

## The drain on a quiet machine

`lodestone drill --reference --pin --prepare-mib 4300 --seed N` at 44c242ea, with and without `--rollup`, for N from 101 to 103, on a tmpfs. The machine had 32 Zen 3 CPUs and ran nothing else.
The drills of a pair started 2 s apart on 16 CPUs each, and exchanged those CPUs in each pair. All rows were verified.

| Figure | Without the rollup | With it | Ratio in each pair |
| --- | --- | --- | --- |
| Time to current, s | 11.4, 10.8, 10.0 | 14.5, 14.8, 15.4 | **1.27, 1.38, 1.54** |
| CPU-seconds per million rows | 1.12, 1.05, 0.98 | 1.41, 1.45, 1.50 | 1.26, 1.39, 1.53 |
| Live insert p99 in the drain, ms | 40, 33, 33 | 35, 42, 49 | |
| Dashboard p99, ms; half of the queries differ | 168, 251, 168 | 51, 82, 70 | |
| Peak memory of a node, MiB | 853, 841, 815 | 1,095, 1,091, 1,101 | |

**Every pair misses the target of 1.25.** The rollup adds 0.3 to 0.5 CPU-seconds per million rows, and the time follows the CPU time. The CPUs waited for the host for 0.6, 2.3 and 8.7 s in
the three pairs, of about 770 CPU-seconds each. The two drains of a pair were not synchronized, so each had other work beside it.

## Many queries in a drain

With 250 campaign queries a second on three nodes of two cores, one reference drill took 47 s in place of 16, at 18 ms of CPU for each query, and another did not end. Queries outweigh merges
in the scheduler, so they starved the build, and each uncovered part made them dearer. Now the reads count the uncovered files that they meet. At 2,000 a round starts at once, in the class of queries.
On three busy cores with 120 queries a second, the old drain failed after a minute with a p99 of 12 s, and the new one ended in 26 s with 0.65 s. That is one pair of runs.

Reading this code showed a wrong answer. The snapshot of a view's recent inserts omits partitions, and kept the cache of bounds that is indexed by all of them.
