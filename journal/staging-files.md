# A file for each fresh part, or a shared staging file

## Problem

A fresh part costs each replica a file creation, an fsync of the file, an fsync of the directory and a rename. One `fdatasync`
of a shared file could serve many parts, of any table.

## Options

Commit 60339b1, "Try staging fresh parts in a shared file, and pacing etcd batches", has two shared designs behind
`LODESTONE_SHARED_STAGING`. Both append transfers of up to 1 MiB to a ring of four 32 MiB segments, which are written with zeros
first, and group their syncs. Neither has recovery after a crash, so their figures are a lower bound.

- **Files**, the present design.
- **`packed`**: a part exists only in its segment, and is read there. It gets a file if it is still active when the segment is
  reused. `system.parts.path` would name no file until then, unless the query wrote one.
- **`logged`**: the segment is a write-ahead log. The part also has its file at once, which is synced when the segment is reused.

`go run ./bench insert-cost` on an otherwise idle 32-core VM with ext4, four variants at a time on 8 CPUs each. Median and range of
four runs:

| Case | Figure | Files | `packed` | `logged` |
| --- | --- | --- | --- | --- |
| 5,000 rows, one at a time | CPU ms per insert | 25.5 (24.4-29.6) | 20.3 (18.5-21.8) | 23.4 (21.4-24.8) |
| | Median latency, ms | 11.6 (11.0-12.8) | 9.1 (7.9-10.0) | 10.2 (9.0-10.6) |
| | p99, ms | 49 (40-56) | 36 (32-45) | 40 (33-43) |
| 10,000 rows in 30 partitions | CPU ms per insert | 80 (60-91) | 52 (45-58) | 71 (58-82) |
| 1,000 rows, one table, 16 connections | CPU ms per insert | 4.9 (4.6-5.4) | 5.5 (4.9-6.1) | 5.1 (4.9-5.2) |
| | p99, ms | 52 (52-69) | 410 (82-772) | 247 (124-540) |
| 200 tables, first 600 inserts | CPU ms per insert | 7.9 (7.3-8.6) | 6.9 (6.7-7.5) | 7.9 (7.1-8.6) |
| 200 tables, next 3,000 inserts | CPU ms per insert | 8.0 (7.3-8.9) | 8.4 (7.3-10.0) | 9.0 (8.0-11.0) |
| | p99, ms | 40 (34-51) | 1,224 (1,046-1,412) | 751 (529-1,234) |

The high p99 figures are a flaw of the prototypes, which empty a segment while inserts wait. A finished design would do that in the
background, at the same CPU cost.

## Choice

Files stay.

- The shared file wins only for parts that are merged before their segment is reused: 20% of the CPU time and 2.5 ms for a lone small
  insert, and 35% for inserts into many partitions, where the ratio to ClickHouse is already above the target.
- With many tables, the case that it was meant for, parts are not merged soon. Its 1 ms is then only deferred, and in the long run
  the second write makes it a loss.
- With one busy table, combining has already removed the files. The drain's combined parts are too large to write twice, so
  time to current cannot gain. That was not measured.
- It needs a second recovery path, and a way to give a part a file on demand for `system.parts.path`, backups, `detached/` and
  `salvage/`. One damaged segment would also hold parts of every table.

The wrong guess was the size of the prize. Files were taken for 3 ms of an insert, and removing them altogether saved 1 ms.

## A bound on syncs that starved fetches

With a slow disk and inserts into 80 partitions, a node had 200 threads in `fsync`, because the bound of 32 applied to each transfer.
Making it one bound for the node caused a worse fault, which the history check found: on a saturated disk a replica that was
behind made no progress for 90 s. Its fetch queued behind every insert for each file, and published nothing until the last. Fetches now have
32 slots of their own, and publish after 64 files or 1 s. Two tests in `internal/replica/fetch_test.go` fail without that.
Both numbers were [raised later](flood-scheduling.md#a-rebuild-on-a-saturated-disk).
