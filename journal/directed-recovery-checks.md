# Directed checks of recovery

## Problem

The evidence, fork, void and catalog rules had just been replaced. Random histories had missed the faults of the former rules, which directed
scenarios found. So new scenarios were derived from the code by a reader who had written none of it, and run on real processes on loopback.

Each ran once, at 1aa6fa0, b9744f8 or ef8957c, unless it says otherwise. "Fixed" means that the same scenario passed on a later build, the last of which
was eb12b1b. "Open" means that no build was seen to pass it. Faults were kills, pauses and changed directories; no network was partitioned and no clock changed.

A *fork* below is: one replica lags, the holder goes down, the third disk is erased, the registry is wiped, and the operator runs `--assume-lost`.
A *forced fork* is that in a cluster of one shard, with `--abandon-ddl`.

## Scenarios that failed

| Scenario | Result | State |
| --- | --- | --- |
| Two forced forks from one ancestor, with `ADD COLUMN` on each | Salvage served the values of `clicks` as `cost`. | Fixed |
| The same, with a drop on the abandoned branch, whose node returns and leads | It logged the drop: 100 later rows became 0. | Fixed |
| The same, with the drop on the surviving branch | 10 dropped rows returned. | Fixed |
| A branch that was forced twice is given up for one that was forced once, and returns | It prevailed, and its drop deleted 100 later rows. The first fix only postponed that to `--abandon-ddl`, whose dry run said that it kept them. | Fixed |
| A drop is pending in a shard that cannot reach the others; reload when `pending_operations` is 0 | It was 0 on every node that was asked, and the reload was deleted. | Fixed: `SYSTEM SYNC REPLICA ON CLUSTER` waits |
| The same with `DROP TABLE` and `CREATE TABLE` | An insert was acknowledged into the dropped table. | Fixed in the same way |
| A diverged node has dropped a table that the others use | After 105 s it deleted the table's registry keys. | Fixed |
| A diverged node, and a restart of the shard | It led 2 of 6 tables, which refused inserts. | Fixed |
| A void, a resend, and `--from-parts` with the returned merged part | Sequential reads gave 10 of 4,000,010 rows until the salvage ended. | Fixed |
| The same, with a restart during the salvage | The same | Fixed |
| Inserts A and B have no token, and differ only in an added column. A expires or is voided, and B is resent. | B was doubled. | Fixed |
| The same after a fork, or after `TRUNCATE` and before `ATTACH BACKUP` | B was doubled, and A was not loaded. | Fixed |
| A restart with one replica down, directly after `status` reports a wipe, copy or snapshot restore as `HEALTHY` | It waited for the third replica. It did not 8 s after a wipe or copy, or 30 s after a snapshot restore. | Open |
| Detached rows wait in `salvage/`, and that disk is replaced | `HEALTHY` before it, and the rows were lost. | Open |
| One replica missed `CREATE TABLE`, one disk predates it, one is empty, and a wipe | The group started empty. The fault model excludes this, but the catalog records that the shard had started. | Fixed |
| Two of three shards return with abandoned DDL | `status` named the prevailing nodes as the other history. | It still does, but adds which history prevails. |
| Equal inserts without a token on both branches, further apart than the window | One of two was kept. | Open |
| A TTL drop, `REMOVE TTL`, and a fork | The expired rows returned for good. | Open |
| Dry runs with detached parts, missed drops or corrupt files | "Would keep" was 0 for 20 rows, 80 for 40, and 30 for 20. | Open |
| Texts | A fork from an empty journal counts as "intact". A table that waits for an unavailable catalog "recovers by itself". | Open |

## Scenarios that passed

| Area | Scenarios |
| --- | --- |
| Forks | From a replica that missed the creation; two in opposite directions, with merges, drops, a detach and column changes; in the sixth shard while two voting shards are down; with a paused leader that resumes over its own keys, in `manual` mode; by an old disk and an old etcd directory |
| Salvage | Beside a detached partition of the same insert; 2,250 parts with a kill; a corrupt file and a resend; a resend after a repeated `ADD COLUMN` |
| Voids | With a detach, `TRUNCATE` and the holder's return; after all three disks were rolled back; of empty disks, with an intact, wiped or restored registry, before the real disks return |
| `--from-parts` | Twice, with missed drops and a detach; with corrupt files; with the files of two branches; after a void and a backup |
| Backups | Loaded beside a detached partition of the same insert |
| `--abandon-ddl` | A suspended TTL across other `ALTER`s; one `Distributed` name with two targets; a whole diverged shard; a diverged node with the newest journal; an empty cluster whose disks return one by one; original disks that return without the forced branch; `--assume-lost` without it; lost `STOP MERGES` and `DETACH`, where the partition stays detached until `ATTACH` |
| Kills | During `--from-parts` (14 times), `--abandon-ddl` and adoption (12), `--void-missing` (8), DDL (24), and of the second shard during DDL (10). They were timed by delays, so not each hit a step. |
| No operator | A cold start of six shards with one replica down in each; restarts and a wipe while another of two or three shards is down; DDL while the first shard is down, then a rollback; six disk replacements with detached rows; a deleted and a truncated catalog file; two shards added after a wipe; a restart after a manual restore of a snapshot |
| Under load | 12 wipes, snapshot restores and copies, each with a killed or erased replica: 5,682 inserts, and no unmarked read with too few rows |
| Refusals | Swapped data directories; two replaced disks that return; `status` while a drop is pending; the first start of one shard with two nodes, as in 7db1556 |
| Late requests | A disconnected client's `ATTACH BACKUP`, `INSERT SELECT`, asynchronous insert, `TRUNCATE`, `DETACH` and `SYSTEM DROP REPLICA` on a paused node; a paused leader that resumes beside its clone (3 times) |

## The changed tests

The changes since 7db1556 in `test/faults`, `test/crash` and `test/restore` were read at 1aa6fa0. They follow the new rules and still compare exact rows.
They had lost this coverage. Later tests restore all of it but the salvage of one shard without a forced generation:

- `TestOlderProcessOfNodeExits` has no paused original that resumes, and no insert through the clone, as the test that it replaced in 356502a had.
- `TestCrashDuringRecoveryOfEmptyDisk` assumes a loss for every image with a lost disk, so it cannot notice a needless wait.
- The salvage tests of one shard now run only across a forced generation, and `forkByOldDisk` no longer forks without an operator.

## What was learned

The worst faults had one cause: a number, such as a table version or a column ID, was taken to identify a history, and a node with another
history still acted on it. Most needed a node to return after a *second* forced decision. The rules of a single group held in nearly every combination.

Three guesses from the code were wrong: that salvage discards a file whose insert is partly detached, that an unrelated `ALTER` resumes a suspended TTL,
and that an abandoned `STOP MERGES` cannot be undone.


## A second, independent set

103 further scenarios ran on 0c7b645 and a47ac2b. They tried no power loss, full disk, clock skew or partition from etcd.

| Finding | Outcome |
| --- | --- |
| Salvage doubled a tokenless retry after `ADD COLUMN`, without a flag | Fixed by [an alias](insert-identity.md) |
| That alias made `--from-parts` remove an equal insert from before the window | Fixed |
| A retry across the drop of a `MATERIALIZED` column was doubled or refused | Fixed |
| `--from-parts` never ended if the leader had the sources of a dropped, merged part | Fixed |
| Repeats alone do not end a window; equal positional bytes are a duplicate after the columns were reordered | Kept |
| A tokenless retry whose values an `ALTER` has changed is another insert | Kept, and documented |

A 10-minute history check of 5f4f21e (3 shards, seed 3475353438) lost and doubled nothing, but had four results marked stale without a registry outage. The load average
was 269, so the probable cause is that the replica's read of the registry exceeded its 2 s. That time included the wait for the group's mutex, and no longer does.
