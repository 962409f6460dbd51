# A check of stored expressions, reissued deletes and canceled copies

A model that wrote none of this code read the changes since v0.4, and tried them on real processes.

## Found and fixed

[LOSS-500](bugs/LOSS-500.md), [LOSS-501](bugs/LOSS-501.md) and [HANG-502](bugs/HANG-502.md).

## What held

| Attempt | Result |
| --- | --- |
| 33 forms of `ADD COLUMN` and `MODIFY TTL`, also beside other commands | None that fails for a row was accepted. |
| Guarded conversions, and a deleted value that stays in a dictionary | Accepted, with the right rows |
| `MODIFY COLUMN` beside an unfinished expiry, which would then not compile | Refused |
| A failing default in the target of a view that only v0.4 accepts | Refused |
| 8 unfinished deletes of 500,000 IDs from v0.4, 3 million rows, 256 MiB, one replica down; then a rollback of one node | Exact counts and sums. A scan took 11 s until the files were rewritten. |
| A canceled `REPLACE PARTITION` in three mixes of builds, a rollback of all nodes, and a second upgrade | No row of the copy |
| A `catalog.log` of 5.6 MB, damaged on two running nodes, while one node lags and one is empty | Both caught up. A restart repaired the files. |
| 35 ordinary expressions, with a shard that has only v0.4 | 6 got the documented code 48: those with `lower`, `toString`, `domain`, `has`, or an element of a map. No TTL did. |

The restart of queries was only read.

## Cost of the check

20 million rows in one part, with three nodes on four busy cores, one run each:

| Statement | v0.4 | Now |
| --- | --- | --- |
| `ADD COLUMN ... DEFAULT domain(s)` | 0.4 s | 2.1 s |
| `DELETE ... WHERE lower(s) = 'x'` | 0.03 s | 0.9 s |

A replica checks each file on one core. At these rates, a part of a few billion rows exceeds the default `receive_timeout`, and the statement needed a higher one ([HANG-565](bugs/HANG-565.md)).

## Changed tests

Each fault was planted in a build of the simulator.

| Change | Planted fault | Result |
| --- | --- | --- |
| `resemblesClone` | An untouched registry never counts as proof | 20 of 1,500 schedules fail, with and without it. |
| `includesDetached` | A canceled copy is not attached before its drop | The scenario fails. So does one random schedule, which the earlier oracle passes. |
| The same | The cancellation attaches the partition itself | The scenario fails. |
| `readRows` of the deletes | Every erased condition is omitted; old files get no finished delete | 4 of 1,000 schedules fail for each. |
| The same | A file does not record an unfinished delete | No schedule fails, and none does at v0.4. |

The runbook's scenario of a failing merge had stopped the merges of all partitions. It again requires that another partition merges.

## A second reader

It found [LOSS-566](bugs/LOSS-566.md), [LOSS-567](bugs/LOSS-567.md), [WRONG-568](bugs/WRONG-568.md) and [WRONG-569](bugs/WRONG-569.md).

A default that fails for most rows costs two evaluations for each row, of 7 microseconds each. `ATTACH BACKUP` of a million such rows took 26 s on four cores, and later reads took 10 ms, because it had stored the column.
A scan in place of the bisection would only halve that. More needs kernels that name all their failing rows.

| Attempt | Result |
| --- | --- |
| LOSS-500 with a delete ten versions after the fork | The rows stay. |
| HANG-502 with a paused replica, and a TTL that fails for a row that is not archived | Accepted, and the row stays. |
| LOSS-510 with `TRUNCATE`, `DROP PARTITION`, `CREATE OR REPLACE`, `DROP DATABASE` and `DROP TABLE IF EXISTS` on a resumed node | Each is refused. |
| WRONG-511 through a view, and from a restored backup of a copy | Refused |
| HANG-512 in a directory, with deletes before and after the removal | Backups, deletes and restores work, with the right rows. |

## Leads that were not tried

- A default that has overflowed, and is changed before a TTL reads its column, is not recognized as LOSS-501's now is.
- With one replica down and a coordinator of v0.4, upgrading the other two at once left the shard waiting for the third. With the documented order it did not.
