# An independent check of the disk queue, insert identity and the rules for tables

A tester who wrote none of this code tried each rule on real processes, on four cores of a loaded machine, and read the changes since 76083bc.

## Defects

| Defect | How it appeared | Fix | Test |
| --- | --- | --- | --- |
| `OPTIMIZE ... FINAL` succeeded while a replica still had the dropped column. | With `fdatasync` delayed by 400 ms, the old parts were in `parts/`: they are retired only after a sync of the journal. With `unlinkat` delayed, one was in `tmp/`. | It waits for each part that the inventory lacks, and for the running unlink. | `TestRemovalOfDroppedColumnsWaitsForUnlink` |
| `OPTIMIZE ... FINAL` beside inserts got code 246, `corrupt part`. | 1 of 8 runs with renames delayed by 5 ms. It opened a part whose rename was in the disk queue. | It uses `OpenSnapshot`. | `TestRemovalOfDroppedColumnsWaitsForQueuedRenames` |
| `ATTACH BACKUP ... ON CLUSTER` loaded two different backups of one partition. | One node had a copy from before a correction, and another a later one of the same name. The partition got the old rows and the correction. | The copies of a shard must have equal rows in the requested partitions. That also refuses a partition that took inserts during `FREEZE ... ON CLUSTER`. | `TestLoadRefusesCopiesOfShardThatDiffer` |
| A retry with `async_insert=1` and `insert_fallback_token` was doubled across mixed builds. | The default of `async_insert_deduplicate` differs, so one build identifies it by content and the other by the token. | `lodestone sql` sends the setting. With it the retry counted once in both directions. Other clients need the upgrade step of that default. | `TestAsynchronousLoadStatesItsDeduplication` |

## The disk queue

| Tried | Result |
| --- | --- |
| Reading: an acknowledgement or a vote before its write | None found. Both follow `HandleJournalSynced`, which is requested inside the queue after the commit. |
| Reading: a deletion before its write | None found. A removal follows a sync of the journal, and is itself queued. |
| Reading: a read before its rename, at each use of `readState` and `waitForState` | The second defect above |
| A history check of 120 s: renames delayed by 30 ms to 7 s on one to three replicas, `kill -9` during those delays, stalled syncs, wipes | No violation in 193,459 observations |
| One of 180 s that adds stalled journal writes and part reads, `SIGTERM`, isolation and corrupt parts, up to three at once | No violation in 485,475 observations |
| `go test -race ./internal/replica/...` | No race |

**Not changed: the wait of up to 1 s for a block ID that was not read ahead.** Reading the IDs of staged files ahead would not end it, because a snapshot transfer or
an indexing outdates every cached value. Failing at once makes a staged part look missing, which a restore could act on. The wait happens once for each stall, and the goroutine with the mutex makes no disk call.

**Open, from reading the code:** only one slow call counts as a stall. A follower with a long queue of short calls makes a read wait up to 5 s before it is refused, where 76083bc waited 1 s for it to catch up.

## Insert identity

| Tried | Result |
| --- | --- |
| 23 kinds of insert, each retried on 76083bc, on mixed builds, on a new disk, after finalization, after a wipe, and five of them after `ADD COLUMN` | Each counted once, except async inserts without a token, as documented, and the fourth defect |
| 64 combinations of two formats, a fallback token and an `ALTER` between the attempts, each across four pairs of builds | None doubled. A column list with the dropped column gets code 16. |
| A skipped Parquet `FLOAT16` | Other row groups are a duplicate, and other skipped values are stored. With a column list it gets code 48 until finalization, as documented. |
| 500, -500 and 500 without `ENGINE`, and in a copy of that table | 500 |
| `lodestone sql` with files, standard input and inline rows, into both engines | As documented |
| An equal insert each second across the end of a window of 20 s | Duplicates, then new rows. Code 117 between them for 4 s after each of the three nodes had crashed, 2 s after a rolling restart, 2 s after a wipe, and never without a fault. |
| 3,402 distinct inserts and as many repeats with the default window, through those faults | No code 117 or 242, and each row once |

## Upgrades

| Tried | Result |
| --- | --- |
| The fixtures of 7db1556 and 9e569eb | Every node refuses an insert without a token with code 242, also after a new disk, a wipe, `ADD COLUMN` and a restart. Tokens and new tables work. Finalization ends it, also for a new disk. `status` says `HEALTHY` meanwhile, and does not name the barrier. |
| A new disk in an unfinalized cluster from 76083bc | No barrier |
| `toDateTime64OrZero` in a key and a TTL | A table from before finalization keeps the old values and has a notice. Its copy and `MODIFY TTL` have the new ones. |

## Tables

| Tried | Result |
| --- | --- |
| The target of a `Distributed` table in subqueries, `IN`, `WITH`, joins, unions and `INSERT ... SELECT`, and in each removal | Code 36, also on another node right after `CREATE`, and if the target is created later or again |
| `read_scope = 'replica'` with the `Distributed` name | It reads one node, as in 76083bc. The page on scopes now says so. |
| `OPTIMIZE ... FINAL` after `DROP COLUMN`: a detached partition, a column that is added again, a node that is down | No file has the value, or the statement fails. |
| 14 rounds of that beside inserts, another `OPTIMIZE` and crashes | All 83,466 rows on each replica. The 7 rounds without a slowed replica left no value. The 7 with one failed with code 341 or 369. |
| `OPTIMIZE ... FINAL` with expired rows | Code 341 for a mixed part, unless `ttl_only_drop_parts = 1`. A whole expired part is dropped. |
| `ATTACH BACKUP` into three kinds of table: dropped, rewritten and detached partitions, repeats, six at once, a missing copy, a node that is down | Exact rows or the documented refusal. A named partition that the backup lacks gives no error. |
