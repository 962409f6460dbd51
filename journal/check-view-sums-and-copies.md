# Check of the sums of views, dropped views, and copies

A model that wrote none of them read the fixes of [WRONG-532](bugs/WRONG-532.md), [WRONG-578](bugs/WRONG-578.md), [WRONG-571](bugs/WRONG-571.md), [WRONG-569](bugs/WRONG-569.md) and [WRONG-511](bugs/WRONG-511.md),
and [the shortcut of the row check](stored-expressions.md#segments-that-need-no-check), and tested them on real processes. Nobody has checked its own three fixes.

## Finds

| ID | Trigger | State |
| --- | --- | --- |
| [WRONG-680](bugs/WRONG-680.md) | A view of a `Null` table is replaced while its inserts are queued, and they are retried. | Fixed |
| [WRONG-681](bugs/WRONG-681.md) | A copy has applied a later `DELETE` but not an earlier one. Good copies from a later backup were refused too. | Fixed |
| [HANG-682](bugs/HANG-682.md) | Any DDL during the build of a large copy | Fixed |

## What held

| Change | Tried |
| --- | --- |
| WRONG-532 | About 90 sums and expressions into `Float64` and `Decimal(38, 2)`, each also `Nullable`, with totals that wrap. 726 reads, without and with projections and after an archive, were compared with three times the result for one insert. Only a sum of `Decimal(38, 2)` into that same type differed: it wraps at 128 bits, as the function `sum` does. |
| WRONG-532, WRONG-578 | 39 views that v0.4 accepts, with sums or chained defaults that read times. Their rows stayed equal on nodes of both builds, with mixed shards, after the finalization, and after an archive. No total wrapped there. |
| WRONG-571 | Retries of acknowledged inserts beside a dead shard, and `MODIFY QUERY` meanwhile. After the fix of WRONG-680, 30 s of retries while two views kept handing their rows to each other and a shard kept freezing, also with a view from the target. That load does not show WRONG-680 on the earlier build. |
| WRONG-569 | Copies from whole and partial backups through three generations of restores, with a TTL and `IN PARTITION` |
| WRONG-511 | After the fix of HANG-682, ten copies of 5 million rows with a `DELETE` at different moments |
| The row check | One string of 1 MiB under a `concat` of 301, in 36 combinations of type, content and part: inserted, merged, alone and detached. Each `DELETE` and `ADD COLUMN` got code 241. 18 defaults, most with a failing conversion, were refused exactly where a query fails. |

## Costs for ordinary use

The sums, the zones and the row check refused nothing that was tried and had worked.

WRONG-571 has a lasting cost. One replacement of a view by `CREATE` and then `DROP` leaves a dropped sibling for good, and no statement removes it. On three shards and two shared cores:

| Inserts of one row with a token | One view | With a dropped sibling |
| --- | --- | --- |
| Milliseconds each, in three alternating runs of 500 | 12.4, 12.8, 12.2 | 12.9, 14.9, 15.1 |
| CPU milliseconds of the nodes for each | 11.0, 11.1, 10.8 | 12.4, 12.8, 13.0 |
| Failed among 120 while one shard is dead, without a queue | 35 | 81 |

With `insert_queue = 1` and two present views that had never changed, 10 of 30 inserts were refused while one of three shards was dead. The documents say so. `MODIFY QUERY`, or `DROP` before `CREATE`, leaves no sibling.

## Leads

- A target could record that its views have never changed, and then let the queue bypass their lookups again.
- By reading, DDL during the build of a large insert into the source of a view restarts that build, as in HANG-682.
- A copy that reaches its table through a `Null` table is not checked for deletes, by reading.
- Not tried: ClickHouse as the reference, a clone's deletes on real processes, and kills of nodes during a copy.
