# Late rows

## Problem

With 5% late rows over 2,160 hourly partitions, an insert of 10,000 rows makes 446 parts, most of them with one row. At 5 such inserts a second, 76083bc reached
223,000 parts in two minutes, or nearly stopped, and `status` said `HEALTHY`. Its limits counted one partition, and no partition had more than 110 parts.
The aim was a drain within 3 times that of the same rows in one partition. **It is missed**: see [the result](#result), [that with inline parts](#inline-parts), and [a repeat](#a-repeat-at-44c242ea), in which Zipf loaders are at the limit.

## The unit of storage

| Option | Outcome |
| --- | --- |
| A file for each part | A create, a write, an fsync, two renames and an unlink on each replica. A drill of 2 million rows on a tmpfs was not current after 150 s. |
| One file with a hard link for each part | Not built. It saves only the fsyncs, and `cp -r` of a backup would copy the file once for each name. |
| Small parts in Pebble | Not built. The journal is what `--from-parts` must survive. |
| A log of creations, renames and removals | Not built. It is exact, but needs its own recovery and garbage collection. |
| **An immutable pack for each ticket, shown as files** | Chosen |
| One mixed part for an insert's late rows, which a later entry distributes | Not built. It alone would reach the aim, because it has no cost for each partition. But drops, detaches, the TTL, partial retries, salvage and backups would all need a rule for rows outside their partition. |

[An earlier entry](unreleased/many-partitions.md) rejected packs, because every rule about file names would change. None did. `partpack.FS` lists, opens and removes
packed parts under their usual names, and turns a pack into ordinary files before anything else touches one. The wire format and the log are unchanged, so each replica decides alone.

A pack records neither removals nor single renames. So after a restart, removed parts return, and one activated part activates all. Both states were legal already:
a query can retain a retired file until a crash, and an entry names every file of its ticket. A staged file can also supply a part of *another* ticket with
the same content, which `Activation.IsTicketLogged` excludes. Half of the simulator's schedules model both differences.

The crash test found one fault. Salvage unpacked one pack after it had renamed the parts of another, and that sync of `parts/` preceded the one of `salvage/`.

## Backpressure

`Totals.UnmergedCount` is the table's parts that are as they were inserted, without four in each partition, and without stopped or detached ones.
A count of all parts would throttle a table of 30,000 settled ones. The first 100,000 are no debt: in a drain the policy merges about 50 at a time, and 2,160 partitions fill together.
A part takes 1.3 KiB of heap, so the limit of 600,000 falls below 2 GiB of memory. The busiest partition is not in the debt, so that one stuck merge slows no other partition.

## Each change

All on 4 CPUs of a machine at a load average of 20 to 90, with the data on a tmpfs. A share is from one profile of the three nodes, before and after. Later
profiles have a smaller total, so an equal share is a gain.

| Change | Gain |
| --- | --- |
| Packs | With only them, 5 million rows were still not acknowledged after 56 s. Staging was 15% of the profile, and queries and the preload 26%. |
| Hourly keys have bounds, one pass prunes all partitions, and the preload pauses above 1,000 unmerged parts | Those 26% to 5% |
| An insert appends to a settled partition without reconciling it; a staged file alone invalidates nothing | Not measured alone |
| A report remembers the entries that it holds | 3.3% to 0.7% |
| One builder describes the table once, and finds its vectors without a search | 45 to 20 µs for a part of three rows |
| Verification copies no ranges | 7.3 to 5.6 µs, and 7% to 4% |
| Up to 64 tiny merges share a selection and a sync of the directory; their sources bypass the cache | Not measured alone |
| Inserts with 64 or more partitions wait 8 times as long for a batch, and count as a backfill on a busy connection | About 320 to 230 parts for each backlog insert |
| `system.parts` lists only the partition of a condition | The drill's clock stopped 7 to 11 s after the last insert, and then 3 s. |
| Dropped: merging the tiny parts that a replica is still fetching | 21.3 s against 21.0 after a kill of 5 s. It fetches 7,000 parts a second. |

I expected the files to be most of the cost. They were the first wall, but behind it is a flat profile: each replica verifies, logs, names, pins, reads and forgets every part.
Sending all inserts to one node would halve the parts again. By the profile, that node's decoding would then limit the shard as much, so it was not built.

## Result

`lodestone drill --reference --pin --parts 300 --prepare-mib 2200` with stages of 1 to 2 s, with and without `--late-fraction 0.05`, in three alternating runs on a
quiet 32-core AMD EPYC with one disk. Each node has two cores. Every row was verified, and no insert was refused for overload.

| Figure | 30 million rows in one partition | With late rows | 10 million rows, `--zipf-loaders` | With late rows |
| --- | --- | --- | --- | --- |
| Time to current, s | 8.8, 6.9, 7.5 | 46.3, 45.3, 44.5 | 5.6, 4.9, 5.1 | 24.1, 24.1, 23.8 |
| CPU-seconds per million rows | 1.49, 1.10, 1.12 | 8.69, 8.39, 8.26 | 1.94, 1.70, 1.68 | 11.6, 11.6, 11.6 |
| Live insert p99 in the drain, ms | 132, 58, 89 | 896, 1,031, 811 | 43, 54, 35 | 484, 541, 553 |
| Dashboard p99, ms | 244, 208, 292 | 648, 550, 599 | 119, 102, 71 | 373, 448, 524 |
| Peak memory of a node, MiB | 761, 713, 717 | 1,560, 1,567, 1,619 | 516, 549, 554 | 1,129, 1,101, 1,086 |

**Late rows take 6.0 times as long, and 4.7 times with Zipf loaders.** The 5 inserts a second of the problem keep their rate, at a p99 of at most 220 ms and with 10,000 to 27,000 parts, in two runs of three.
In the third, at a load average of up to 170, merges fell behind after a minute: 81,000 parts, a p99 of 15 s and 3.6 inserts a second at worst. The cause was not traced.
Inserts of a million rows have fewer parts for each row, and took 4.2 CPU-seconds per million rows in one run on the busy machine. The limit of an insert rose from 1,000 partitions to 4,000 for them.

## Inline parts

After the result above, a tiny part took about 100 µs of CPU time on each replica, and 2.1 kB for 200 bytes of rows. Merges were 35% of the profile, staging 9%,
the state machine 8%, the collector 8%, names and references 9%, builds 6% and queries 9%.

| Design | Outcome |
| --- | --- |
| A part with rows of many partitions | Not built. Besides the rules above, deletes, row TTLs, the insert queue and added shards would now need one for it. |
| One node combines all scattered inserts | Not built. With Zipf loaders, half of the rounds have one active loader, so perfect combining leaves 217 parts for each insert, of about 330. By the profile, the leader's two cores would need 15.6 s for what takes 17.5. |
| A pack as one columnar part, with a row range for each partition | Not built. A merge would decode a granule of each column of each pack for a few rows. |
| Rows in a pack that are expanded when a part is opened | Not built. The size of a part would need the expansion, and the encoders do not repeat their bytes. |
| **A part version with its rows in the footer** | Chosen. The log, the names, the wire format and every reader above `Segment` are unchanged. |

Only batches of 16 or more partitions have inline parts, because one such source makes a merge read whole columns and decompress its strings. As a check, the tests
of statements, rollups and deletes passed once with every small part inline.

| Change | Gain |
| --- | --- |
| Inline parts; the small partitions of a batch are views of one copy; partition names reuse their formatters | 16.4 to 11.2 CPU-seconds per million rows on 4 busy CPUs. A part has about 0.9 kB. Merges 27 to 16 s of the profile, staging 8.8 to 5.3, builds 6.1 to 2.6. |
| A pack has a table without pointers, in place of two names and a map entry for each part; retired parts wait in a queue | 7.4 to 7.0, without Zipf loaders. Removals 7.0% to 3.2% of the profile, activations 2.1% to 1.0%, but the search in a pack rose from 1.3% to 3.1%. |
| A part remembers its index in the pack; idle merge workers wake only after a change | Those searches 5.6% to 2.7%. The wakeups were not measured alone. |
| Dropped: packs of a flood stay in the part cache (the commit "Remember where a part is packed") | 17.2, 17.5 and 15.9 s against 17.7, 17.4 and 17.6, for 330 MiB more on each node |
| Dropped: one worker for tiny merges, to leave a core to the network | 17.6, 18.3 and 17.6 s against 17.2, 17.5 and 15.9. More parts wait, which costs CPU time. |
| Dropped: a scattered insert waits for no batch of fewer than three | 18.0, 17.8 and 17.0 s against 17.6, 18.3 and 17.6 |

The times are for 10 million rows with `--zipf-loaders --parts 80 --lag-rows 100000`, on the quiet machine of the result above, in alternating runs. So are these, with every row verified:

| Time to current, s | 10 million rows, `--zipf-loaders` | With late rows | 20 million rows, equal loaders | With late rows |
| --- | --- | --- | --- | --- |
| 67d36b3c | 6.3, 5.0, 5.2 | 22.8, 19.7, 24.9 | 4.8, 4.6, 4.9 | 30.3, 30.1, 28.6 |
| f74ee7a7 | 5.0, 4.9, 4.8 | 16.8, 16.2, 16.2 | 4.8, 5.4, 5.0 | 19.5, 20.4, 20.9 |

**Late rows now take 3.3 times as long with Zipf loaders, and 4.1 times without,** down from 4.4 and 6.3. The peak memory of a node is unchanged, and the dashboards' p99
is not better: 432 to 517 ms with Zipf loaders, against 323 to 507. The clock includes the restore, which favors a small backlog. With 30 million rows and
Zipf loaders, one run before the last kept change took 55.6 s on a disturbed machine, against 14.4 s in one partition on another.

I expected the last loader's latency to limit the drain. It does not: an insert takes 18 ms on an idle shard, and the nodes use five of their six cores to the end.
What remains is about 50 µs for each part on each replica. No function has more than 7% of it, and most is cache misses on parts that arrived seconds earlier.
Only fewer parts would change that much, so the part with rows of many partitions is still the next design.

## A repeat at 44c242ea

`lodestone drill --reference --pin --zipf-loaders --backlog-rows 10000000 --parts 80 --lag-rows 100000 --prepare-mib 2200 --steady 2s --degraded 1s --outage 1s --seed N`, without and
then with `--late-fraction 0.05`, for N from 101 to 103. The virtual machines had 32 Zen 3 CPUs and one disk, and ran nothing else. All rows were verified.

| Figure | One partition | With late rows | Ratio in each pair |
| --- | --- | --- | --- |
| Time to current, s | 4.4, 5.1, 7.5 | 15.1, 14.6, 19.8 | **3.45**, 2.87, 2.63 |
| CPU-seconds per million rows | 1.42, 1.70, 2.54 | 7.02, 6.98, 9.30 | 5.0, 4.1, 3.7 |
| Live insert p99 in the drain, ms | 48, 53, 148 | 297, 306, 431 | |
| Dashboard p99, ms | 91, 78, 164 | 284, 246, 605 | |
| Peak memory of a node, MiB | 511, 483, 508 | 1,022, 1,086, 1,036 | |

**This does not establish the aim of 3.** The third pair ran on a second machine, whose CPUs waited for the host for 14 s in the run with one partition and 2 s in the other, which lowers its ratio.
The first two pairs waited for under 0.3 s, and their sums have a ratio of 3.1. Equal loaders, which had 4.1, were not repeated.

## What still grows with the table

| Work | Cost |
| --- | --- |
| A snapshot, and pruning by the key | A reference count and one vector element for each partition, [unless a filter selects few](fragments.md#snapshots-of-many-partitions). A key that is no hour, day or month needs one analysis for each. |
| A checkpoint | Every part, once the log has grown by as many bytes |
| An epoch start, `SYSTEM SYNC REPLICA`, `system.parts` without a partition | Every part |
| The TTL check, every 10 s | Every partition |

The log has about 30 bytes for each part, all of which pass through etcd. That was not measured with 40 shards.
