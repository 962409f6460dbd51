# Backups to a directory or S3

[Backups](../docs/backups.md) has the behavior and the rules. `FREEZE` makes hard links on one disk, and `ATTACH BACKUP` loads them only into the table that they came from.
A backup that outlives its cluster needs more: the rows, the tokens and the offsets must return exactly, in a table with another UUID, and without the rows that were deleted since.

## How the rows enter the new table

| Option | Result |
| --- | --- |
| Replay each insert, as `ATTACH BACKUP` does | It needs all files of a shard on one disk, extracts each insert from its merged file, and lets the rules of deduplication decide, which can refuse rows. A restore has nothing to deduplicate against. |
| Adopt the old manifest as a checkpoint, with the old UUID in each file | Nothing is rewritten. But the log would begin with the clocks, epochs and positions of another history, and every check of a file's table would need an exception, also in salvage and `--from-parts`. |
| **Log each part as one insert, and then let each replica read the block IDs from the parts** | The ordinary insert path gives the quorum, the repeat after a failure and the flow control. The protocol gains one operation, `IndexParts`, which reuses the reload of the block index. |

Each part is rewritten once, by a merge with one source. That gives it the new UUID, applies the later deletes and builds the projections with no code of their own.
It is also most of the time of a restore. Replacing only the footer of a part that no delete affects would avoid the decoding. That is not built.

## Which state is copied

| Option | Result |
| --- | --- |
| Each shard at the version that it has | A shard can then have a drop or a column that another lacks, and the restore would have to replay DDL. |
| Block DDL during a backup | A dead coordinator would leave a lock in the catalog, and a delete would wait for hours. |
| **All shards at one table version, and again if DDL intervenes** | No state in the catalog. A table with constant DDL can delay its backup. |

Shards need no common moment, because an insert has one shard. A stream that has moved has its ranges in two, and the restore consumes exactly the ranges that the files have.
Where a shard does not know which offsets have rows, in a pause or with a partial batch, the backup is refused.

## Deleted rows

| Option | Result |
| --- | --- |
| Rewrite the backups at each delete | Changes objects that an operator copies or locks, and costs an upload for each backup. |
| Ask the catalog at the restore | It has only the hash of a condition, and another cluster has nothing. |
| Refuse a backup that is older than a delete | Exact, but one nightly delete makes all backups useless. |
| **Write each condition beside the backups, before the delete finishes** | Works without the first cluster. A delete now depends on the destination, and the condition stays there until the operator removes it. |

Each record names the previous one, so a gap is found. A lost tail is found only while a catalog has the table.

A restored table inherits the directory of its deletes, so that a delete after a disaster also covers the older backups. But a copy under another name is often a
scratch table, and its deletes must not remove rows from later restores of the original. So a record applies only if it has the table name that the backup has, or comes from the table itself.

A view derives rows from the inserts that arrive between its archive and the copy. The first version ignored that: an erased key of the target returned, and a delete of the source
lowered the view's counts. An archive and then the deletes in the published tables would be exact, but a crash between them would leave erased rows visible. So such a restore is refused.
Under constant inserts, that is every restore of a view whose tables had a delete since the backup.

## The library

`gocloud.dev/blob` v0.46 would have kept the version of gRPC, but it maps every error whose text contains "301" to `NotFound`, and a key can contain that. With v0.51 the executable grew from 69 to 79.5 MB.
Its `fileblob` does not sync, so `storage/objectstore` does. The S3 client is built from the cluster file alone, so it has no chain of credentials to fall back on.

## Measurements

`go run ./bench backup`: 100 million rows of 40.8 bytes in 7 parts, a directory, three replicas on one disk of an idle machine with 32 cores, the default memory. ClickHouse is one embedded process, and writes one copy.

| Seconds, three runs | Lodestone | ClickHouse |
| --- | --- | --- |
| `BACKUP` | 6.60, 1.31, 1.28 | 1.68, 0.31, 0.25 |
| `BACKUP` with an unchanged base | 0.94, 0.01, 0.01 | 0.03, 0.04, 0.03 |
| `RESTORE` | 22.1, 17.2, 20.0 | 2.28, 0.35, 0.34 |

| Live inserts | Median, ms | Slowest, ms | Heap, MiB |
| --- | --- | --- | --- |
| Alone | 11.6 | 39 | 951 |
| During a `BACKUP` | 15.8 | 392 | 952 |
| During a `RESTORE` | 17.4 | 2,980 | 967 |

After that run, the temporary files of a restore got the stepwise writeback of other files, because their dirty pages were the likely cause of the slowest insert, and an upload reads its part once instead of twice. The gain of neither was measured.

With SeaweedFS and the cluster on three busy cores, 2,000 parts of 100 rows took 15 s to back up, 0.8 s with an unchanged base, and 13 s to restore.

## Checks

| Check | Result |
| --- | --- |
| Four scenarios of the simulator, 500 seeds each | No violation. Each of four removed rules failed 50 of 50 seeds. |
| 3,000 schedules of streams, in which the offsets of a backup must match its rows | No violation, once the oracle allowed for dropped rows. |
| [The history check](history-check.md), three runs of 60 to 150 s with faults | 40 restores, and no violation by the product. In two of them the checker's query of the restored streams was invalid, so only the third compared offsets with rows. Shorter runs had never reached that query. |
