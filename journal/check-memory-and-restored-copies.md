# A check of query memory, zero sums and restored copies

By a model that wrote none of the code, on real processes of 750d26ca, on four cores. It covers 4f0f0d9a, 1fe78f9f, a65c0779, 769a5a0a, 98a3f368, 65eaa2a3, d6da7eb6, 8fbe28ef and aa5b1987.

## Found

| Case | Cause |
| --- | --- |
| **New with [HANG-208](bugs/HANG-208.md).** A coordinator freezes while a node fetches its dictionary. Queries of healthy coordinators that need the dictionary on that node take 30 s. Before, 40 attempts took at most 1.2 s. | `acquireOrLoad` waits for any running load, and the fetch has only `progressTimeout`. A waiting fragment reports that it computes, so no other replica starts. |
| **New with LOSS-13.** An insert without a token in a restored table is frozen and dropped, and so is its retry. A load of both backups gives two rows, and gave one before. It needs no fault. Only the known limits of the guarantees name it. | The retry keeps its own origin, and `mayHaveUnknownRetry` does not refuse the second load. |
| `RENAME TABLE t TO live`, `RESTORE TABLE t`, a `DELETE` in `live`, and `EXCHANGE TABLES live AND t` return the deleted rows. The manual promises code 36. | `checkReplacedTable` exempts a restored table that has the name in its backup. |
| `CREATE OR REPLACE TABLE t AS SELECT * FROM copy` returns the rows that `t` has deleted since the restore of `copy`. | The new table has no lineage ([WRONG-821](bugs/WRONG-821.md)). The manual does not say so. |
| So does a restore of a backup of `copy`, if it gets the name `t` by `EXCHANGE` or by `RESTORE ... AS`. | The check knows only the backed-up table, and not its ancestors. |
| **New with [WRONG-820](bugs/WRONG-820.md).** After a change of columns, `INSERT INTO t SELECT * FROM staging WHERE id NOT IN (SELECT id FROM copy)` gets code 36. | `compareCopiedFields` matches names against each copy that the statement reads. |
| `SELECT intDiv(100, c) AS q, sum(x) ... GROUP BY q` gets code 153 for a key that a `SummingMergeTree` omits. It did so before too. | The filter of zero sums follows the computed keys. |

## Tried without a find

| Area | Runs |
| --- | --- |
| Zero sums | 47 queries of 14 tables and views against rows that the checker had combined, also with one new coordinator among nodes of v0.4. The native protocol, `DELETE` with a subquery, and 600,000 keys under a memory limit. |
| Spills and exchanges | 16 queries on four shards at three memory limits, against their unlimited results. Two shards dead; one frozen during an exchange, which costs 35 s. Five queries with large single groups, and once a `DISTINCT`, got code 241 at some limits of 12 to 32 MiB. |
| Concurrency | 32 clients for 60 s with changing dictionaries, long texts, cross joins and abandoned requests, on nodes of 512 MiB. No result was wrong or outdated, and later queries got slots and memory. The slowest query took 55 s. |
| Dictionaries and inserts | Nine sources with `now()`. Sort keys around the limit. An insert of 108 MB with a priority, and its retries. |
| Restored copies | 23 sequences of restores, renames, exchanges and copies, with the runbook's statements for a dropped partition and a dropped table. The seven scripts of the earlier tester pass. |
| Counted inserts | 24 backups beside inserts, drops, kills and wipes. Eight were restored, backed up and restored again. After a retry of all 629 tokens, the view had each once. |

A cluster with nodes of v0.4 still omits rows of a spilled group ([WRONG-800](bugs/WRONG-800.md)), as v0.4 alone does for the same query.

## Changed tests

None is weaker. `TestExchangeMatchesCoordinator` keeps its assertions: one query groups by a string instead of a number, and others still group by that number.
Each of the four removed expected failures has a successor that requires the right result. `TestStepsOfCoordinatorSpillWithManyShards` compares only row counts.

## Not tried

Exchanges through relays beside skipped shards, `DISTINCT` on 20 or more real shards, memory cgroups, stalled exports that hold the budget of long queries, a priority beside queries, and the runbook's shell commands.
