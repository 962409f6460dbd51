# Many partitions, small inserts and many tables

This entry describes commit 4651145. The product has [another design](../late-rows.md).

## Problem

A real backlog is not in one partition of one table. The drill gained three other shapes. With 15 million
rows over 30,000 partitions, 40 in each insert, and two queries a second, the drain was not finished when the run was stopped at 50 s. The same
rows in one partition took 7.9 s.

All runs: one shard, three coordinators and the generator on 4 cores of a shared machine, `--loss none`, 32 connections. The data was on
tmpfs, so **no figure includes the cost of an fsync**. CPU-seconds are those of the three nodes.

## The wrong guess

The suspects were `Reconcile`, `planMerges` and the staging of files. Without queries the unchanged build was current in 16.8 s. Queries were
45% of the profile and the collector 17%. Long queries outweigh a backfill 8 to 1, so once the dashboards need more than the cores
have, they accumulate and the drain gets a ninth of the node. The time is therefore a step function of a query's cost for each part.

## Changes

Each share is from one profile of the scattered drain, before and after. They were not timed one by one.

| Change | Share of CPU time |
| --- | --- |
| A snapshot recreates only the partitions that the inventory reports as changed | 4.5% to 2.0% |
| Groups of about 128 partitions cache their ranges, and pruning skips whole groups | 14.6% to 4.0% |
| The TTL check uses the same groups | 5.9% to below 2% |
| The inventory maintains the totals of the status | 1.3% before |
| When descriptors run out, blocks of up to 4 KiB of one-granule parts are cached | Reads, with reopening: 17.7% to 6.5% |
| A part of one granule is pruned once, not three times | Range analysis: 7.1% to 3.3%, with the groups |
| Open, create and rename without probes of the poller, the file system and the target | About 7% before |
| The part cache finds entries through their file, and evicts by second chance | Its own time: 6.4% before; no longer among the largest functions |
| Pending merges are one sorted queue; the idle scan is paced by the merges; only expired tickets invalidate staged files | None in the drain: 58.8 to 57.3 CPU-seconds without queries, with the first four rows |

A group's boundaries follow a hash of the partition ID. With boundaries by position, one new partition would invalidate every later group.
The block cache shares the budget of dictionaries. A node's peak was about 820 MiB, against 710 MiB with one partition.

## Results

Seconds to current, and CPU-seconds, in three alternating rounds. The test suite ran beside the first.

| Backlog | Build | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- | --- |
| 15 million rows, one partition | New | 7.6; 24.7 | 7.3; 23.9 | 7.3; 24.5 |
| The same over 30,000 partitions | New | 30.3; 95.9 | 18.6; 66.9 | 22.7; 81.5 |
| 10,000 inserts of 100 JSON rows | New | 18.2; 23.3 | 7.1; 16.8 | 6.8; 15.8 |
| | 7db1556 | 15.5; 23.6 | 7.0; 16.7 | 8.7; 19.8 |
| 4,000 inserts of 1,000 rows into 200 tables | New | 9.3; 26.2 | 5.6; 16.2 | 10.4; 30.1 |
| | 7db1556 | 10.2; 27.6 | 7.0; 19.3 | 8.8; 23.7 |

The scattered backlog takes 4.0, 2.6 and 3.1 times as long as one partition, so **the target of 3 was met in one round of three**. Without
queries, one run took 12.6 s. **The target of twice the speed of 7db1556 is missed** for small inserts and for many tables: the
differences are within the noise.

## What remains

- A scattered part of 250 rows costs 0.4 to 0.65 ms more than its rows, on three replicas together. The largest items are creating, writing,
  verifying and renaming its file.
- A snapshot still counts one reference for each partition. `SYSTEM SYNC REPLICA`, the start of an epoch and a checkpoint visit every part.
- Small inserts have no dominant cost. An insert of 100 JSON rows takes 1.6 ms on the nodes, a tenth of it in decoding, and etcd takes
  3.4 ms for each transaction of about 8 inserts.
- With 200 tables no two inserts share a part or an entry. Each costs 4 to 7.5 ms on the nodes and 1 to 2 ms in etcd. Zstandard is 12 to 14%,
  because a table trains its symbol table only after 1 MiB.

Rejected: letting a batch of 4 or more live inserts wait for its clients, as a backfill does. It gave 11.1 s against 11.7 s in one pair of
runs, which is within the noise, and it delays live inserts.

## One file for each insert: not built

A replica would stage all parts of an insert in one file, with a directory of partition, extent, row count and digest. The entry would
rename it once. That is 1 create, fsync and rename in place of 40 or more, and one descriptor for queries. Creating and renaming were 5% of
the profile, so on tmpfs it would gain little. On a disk the fsyncs should dominate; that was not measured.

The cost is in the rules. The inventory would read directories where it now reads only names, also for `--from-parts`. A file could be deleted only
with its last part, so a dropped partition's rows would stay on the disk until a compaction, and tombstones would have to hide them from a
rebuild. Salvage, quarantine, fetches and backups would copy an extent where they now rename or link.
