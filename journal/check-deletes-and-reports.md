# An independent check of deletes, reports and inline parts

By someone who wrote none of them, on loopback clusters of two or three shards, with ClickHouse (chdb) as the reference. The machine had a load average of 90 to 340, so no timing counts.

## Faults

| Fault | Cause | Outcome |
| --- | --- | --- |
| **Loss.** With `TTL last_seen + INTERVAL 1 DAY` on an `AggregatingMergeTree`, the total of a live key fell from 101 to 1. | The expiry judged stored rows, and reads combine them. `DELETE` had that rule, and the TTL did not. | Refused now |
| **Loss.** `DELETE ... WHERE id NOT IN (SELECT ...)` with `read_scope = 'replica'` removed 50 of 100 rows that the subquery should have kept. | The subquery read one shard, and the delete acted on all. | Refused now |
| **Wrong answer.** With `read_scope = 'replica'`, `dictGet` returned the default for the keys of other shards. | The source inherited the setting. | Fixed |
| **Wrong answer.** `toDate(1700010000)` and `CAST` of a Unix time to a date ignored `session_timezone`. | Neither type has a zone, so nothing applied that of the session. | Fixed |
| After `is_done`, three files `detached/broken_*` had erased values, and `older_files` was 1. | It omitted files with a damaged footer. | Fixed |
| `ATTACH BACKUP` with `allow_deleted_rows = 1` succeeded after `DELETE ... WHERE 1`, and loaded nothing. | The table still had the inserts, without rows. | An error with the steps |
| A scalar subquery without a row made a `DELETE` "not deterministic". | Not traced here | Fixed |

Each was repeated on the fixed build. Both losses, and the dictionary, are crossings of two features that are right alone.

These remain, and lose nothing:

- (Since fixed: [HANG-208](bugs/HANG-208.md), also the next.) Idle dictionaries stay cached while a query lacks memory. With `memory_mib = 512`, a statement got code 241 on a node that had some, and a similar one passed on another.
- Concurrent statements each load a dictionary whose source has changed. Six clients of four dictionaries with 300,000 keys got 12 answers with 512 MiB, and 460 with 4 GiB.
- The condition of a refused `DELETE` stays for 30 minutes, also after its retry is done.
- Beside nodes of 76083bc, `MATERIALIZE TTL` of a table with `ttl_only_drop_parts = 1` got code 242, and not 48.
- A `DELETE` refuses `materialize(now())` and `now64(1 + 2)`.
- `MODIFY TTL` makes a table of 76083bc expire single rows, and no statement reverts that.
- Now documented: `status` counts deleted rows, the keys `0.0` and `-0.0` of a `ReplacingMergeTree` differ, `toUnixTimestamp` of a date uses the zone of the session, and the query log quotes the value for which an insert failed.

## What passed

| Check | Extent |
| --- | --- |
| Conditions | 137, with NULLs, NaN, arrays, zones, subqueries and added columns. The rows were compared while merges were stopped, and after the rewrite. |
| Deletes under faults | Three runs of 90 to 100 s with kills, wipes, empty and old disks and flipped bits, beside packs, a projection, a dictionary, detaches and token retries. Two also had a view and a stream. Every read equaled a model. |
| Erasure | After `is_done`, a search of all directories, etcd and the logs found the values only in `deletes/` and in the broken files above. As a control, it found nearly all before their delete. |
| Rewrites | 3 million rows with three nodes killed after each of three deletes, a row TTL across a wipe, and a disk from before all of them |
| Two lost disks | A pending delete stayed. After a finished one, an old third disk was held as `deleted`, and a void, a replay and a second delete gave the right rows. |
| Backups | Loads from before and after a delete, a TTL, a dropped column and a rename |
| Names | 3,302 inserts beside `EXCHANGE`, `RENAME`, `CREATE OR REPLACE`, kills, pauses and wipes: each was stored once, and no view or lookup was outdated. A kill in `AS SELECT` left only the staging table. |
| Reports | About 400 statements, and 1,059 expressions of times under `session_timezone` |
| 76083bc | A mixed cluster refused the new statements, and rolled back. After finalization, its tables kept their expired rows. A new `CREATE TABLE ... AS` such a table did not, as the changelog says. |
| The query log | Each user saw only their own rows, also through a view, a dictionary and `clusterAllReplicas`. It had 26 MiB after 47 MB of statements, and opened after damage. |
| Inline parts and packs | 15 columns of all kinds through `ALTER`, corruption, a delete, `--from-parts` twice, a fetch and a merge. `inspect` rejected all 60 damaged packs. |
| CSV as users save it | 38 forms with `session_timezone`: 30 equal, 3 changed on purpose, and 5 refused with their cause |
| Schedules from seed 280400000 | 4,000 each of the general, delete, queue and growth schedules on 1e918f25, and 49,998 of 50,000 stream schedules on 069189f0 |

ClickHouse was wrong once: after an `ALTER`, `NOT (f < 1)` omitted rows with NaN. A partial batch of a stream beside a delete was checked only by the simulator.

## Two stream schedules

280401518 and 280408969 reported a lost batch. In both, a fork lost it, the producer sent its records again, and salvage rightly set the file aside as `superseded`.
Faults then erased all three disks, and `SKIP STREAM` passed the offsets. **That was a fault of the oracle:** it counted the destroyed copies of the first batch, and not of its replacement.

`hasDestroyedReplacement` now excuses a skipped offset if a later batch had logged its record, and faults but no drop removed that. This widens `isResent`. The three mutations
of superseded batches are still detected. Both seeds pass on 069189f0 with that change. Only the first is a regression seed, because the second has another schedule on later commits.

A second reader, by reading only: **it cannot hide a loss in any row of the fault model that promises none.** It needs all of these: a fork or `--from-parts` in that shard, which
only an operator's flag causes there; a `SKIP STREAM` past the offset; and a later, logged batch with that record, whose last copy a fault has destroyed. `isDestroyed` needs a fault
that changed the copies, so a replacement that the protocol loses on undamaged disks is not excused. If that replacement was acknowledged, `checkRows` also judges it by itself.

It is wider than the two seeds need. It does not check that salvage set the first batch aside as `superseded`, or that it did so before the replacement was destroyed, and `isLogged`
holds for an abandoned branch too. So after a fork, the loss of the replacement and a skip, it would also excuse a salvage that discards an intact first batch instead of holding it as `overlap`.
Recording the verdict `superseded` in `rowFacts`, and requiring that it precedes `damagedAt` of the replacement, would close most of that. That was [done later](queue-order-and-forced-restores.md#the-oracle).

## The loosened checks

| Check | Verdict |
| --- | --- |
| `mayLackProof` accepts a voided batch | Hides no silent loss. It needs `--void-missing` and a fork or `--from-parts`, and the file must be held as `overlap`. No command returns those rows, which is a known issue. After any fork it would also excuse a needless hold, which only the scenario `voided-batch-returns` excludes. |
| `mayReplaceEmptyFork` | Sound. The replaced branch has only epoch starts, both branches were forced, and `checkRows` still requires each acknowledged row. |
| `mayLoseEntries` with a partial checkpoint | A real, small widening of the fault model: until the checkpoint is complete, the registry cannot replace two lost journals. It needs `--assume-lost` or `--from-parts`. |
| The operator of the history check discards `unlogged,incomplete` | Hides a wrong `incomplete` only if the holder never returns. Otherwise `canHide` is false, so discarding an acknowledged insert is a violation. |
| Code 117 for a partial batch | Sound. It needs an earlier fault that loses data, declares nothing consumed, and is a violation if it names the batch that was sent. |
| Code 36 for a retry into the source of a view | Stricter, because it then counts as a success. |
| `canBeUndelivered` | **It hid a wrong answer:** an unmarked read of one replica could lack an acknowledged, queued insert. The check of the queue found that first. It is removed. |
| `isQueuedConflict`, `recordUnfilteredReplay`, `retriedBlocks`, `dequeuedAt` | Each matches a documented behavior, and has a check or an operator's decision in its place. |
| Two tests of the TTL, and the digests of other seeds | They follow changed behavior, and are as strict. |
