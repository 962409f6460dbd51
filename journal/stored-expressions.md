# One mechanism checks and applies a stored expression

## The problem

The condition of a `DELETE`, a TTL and an added default are stored, and each replica evaluates them later. Each had a check in the form of a `SELECT`, or none.
A query differs from that later evaluation in its rows (combined, without detached ones), its memory limit, and the operands that it skips. Each difference was a bug:
[LOSS-300](bugs/LOSS-300.md), [LOSS-301](bugs/LOSS-301.md), [LOSS-302](bugs/LOSS-302.md), [WRONG-306](bugs/WRONG-306.md). And a failure that no check can prevent had three different effects:
a silently kept row ([WRONG-205](bugs/WRONG-205.md)), a stopped expiry ([WRONG-307](bugs/WRONG-307.md)), or failing reads ([LOSS-38](bugs/LOSS-38.md)).

## The decision

**The check is a delete that removes nothing.** `deletes.Check` gives each file of a snapshot a `part.Deletes` with the new expression, and runs `VisitDeletedRows`, as a rewrite does.
An added default is a condition that reads its column. All three replicas of a shard start, and the first answer counts.

**A row that fails later is kept and reported.** `part.IsolateFailures` bisects a block that fails, for conditions, TTLs and defaults alike.

| Option | Why not |
| --- | --- |
| Leave the delete unfinished while a row fails | Deletes finish in order, so one row would block every later erasure. |
| Delete a row that fails | It cannot be undone, and the condition may not hold for the row. |
| Refuse defaults that can fail | It refuses `toUInt8(text)` on valid tables, and repairs no existing one. |
| Let reads of a failed default fail, and merges omit the column | A part has a column for all its rows or none, so one row would stop the merges of its partition. |
| Refuse an insert for which the TTL fails, as ClickHouse does | It breaks loaders that v0.4 accepts, and evaluates the TTL in each insert. |
| Record kept rows in the catalog | It needs format 5, and tables that v0.4 has left unreadable must work before finalization. A file of the replica needs no version. |

The limits of a block grew with its row count, so a row could pass in a large granule on one replica and fail alone on another. `expr.NewStoredRowResources` gives a block the limits of one row.

A default that has failed is stored as the type's default value. For a time that is 1970, which a TTL would expire. The TTL already recognized defaults that have overflowed, and now also these.
A panic in a condition counts as a failing row, because the delete can be repeated. A panic in a default fails the merge, because its substitute would be stored for good.

## Timeouts and panics

Scans evaluated conditions and defaults without a context. They now pass their own. That was not enough: regular expressions and `arraySort` watched the context of their *compilation*,
which for a stored expression never ends. `graph.WithContext` binds them to the evaluation (`TestLongKernelsWatchContextOfEvaluation`).
`errcode.CatchPanic` covers the search for deleted rows, the compilation of a condition, the TTL, and the build of a part. It does not wrap whole tasks, which hold the group's mutex at times.

## The status

`Host.ReportWork` takes the result of each attempt of any background work on a table. Two consecutive failures make the status `DEGRADED` until a success. Reads need no report of their own:
the pass of deletes applies every delete that a read does, so it fails too.

## Cost

CPU milliseconds of three nodes, for 10 million rows on a busy machine. v0.4 and this build alternated three times.

| Statement | v0.4 | Now |
| --- | --- | --- |
| `sum(u)` without a delete | 18 to 20 | 20 to 21 |
| `match(s, ...)` | 408 to 490 | 446 to 506 |
| `sum(u)` with one unapplied delete | 88 to 97 | 93 to 100 |
| The same with two, of which one can fail | 595 to 614 | 579 to 625 |
| `DELETE ... WHERE toUInt32(s) = 5` | 600 to 800 | 1,580 to 1,680, because three replicas check |

A first version had a new evaluator for each granule, and took 954 to 1,125 ms in the fourth row. A pool for each condition, as before, grows with the count of deletes, so all now share one.

A statement with an expression that can fail needs one upgraded replica in each shard. A condition with a computed string, such as `lower(email)`, now has a check too, because it can exceed the limits.

## Segments that need no check

Most checks had only one reason: a computed string can exceed the 256 MiB of a row. [HANG-565](bugs/HANG-565.md) left that, for want of a bound on the inputs.
The index of a segment has one: the size of the largest column of each granule. It is an estimate for strings that are coded with symbols or are short, so the bound is 8 times that size, plus 256 bytes.
`Program.IsSafeForStoredRows` carries it through the steps that are marked `IsBoundedByOperands`, and requires a total of at most a quarter of the limit. Such a segment is not read.
Any other is checked as before: with a step that can fail or has no bound, an array or a map, a column that the part lacks, a large value, or a TTL.

| Option | Why not |
| --- | --- |
| Trust every kernel without `EstimateBytes` to stay near the size of its operands | That rule is loose: `encodeURLComponent` triples its input without an estimate. An explicit mark can be tested for each function. |
| Exempt `lower` and its kin whatever the data | A `concat` of 300 values of 1 MiB fails, and its statement would be accepted. |
| Check on one replica, and start the others late | It saves two thirds of the CPU time but no wall time on separate machines, and a slow replica would decide the duration. Not built. |

20 million URLs, three nodes on three shared cores, and three alternating runs. Each cell has the milliseconds of wall time, and then those of the three nodes' CPU time.

| Statement | v0.4 | Before | After |
| --- | --- | --- | --- |
| `DELETE ... WHERE lower(s) = 'x'` | 43 to 60; 89 to 130 | 1,251 to 1,298; 3,643 to 3,804 | 44 to 61; 87 to 116 |
| `ADD COLUMN ... DEFAULT domain(s)` | 1,474 to 1,972; 4,298 to 5,695 | 2,482 to 4,525; 7,261 to 12,932 | 59 to 87; 181 to 327 |

`DEFAULT JSONExtractString(s, 'a')` still reads every row, in about 4 s, as does any conversion that can fail.
`TestCheckReadsOnlySegmentsWhoseRowsCanFail` fails without the shortcut, and with one that ignores the sizes. `TestSafeFunctionsNeitherFailNorExceedTheirOperands` fails for a wrongly marked function.
