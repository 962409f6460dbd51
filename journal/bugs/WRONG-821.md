# WRONG-821: The replacement of a table by a restored one returned deleted rows

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `RESTORE ... AS`, a `DELETE` in the original, and `EXCHANGE TABLES`, as the manual describes it. The rows were back, and the status was healthy.

**Cause.** The rule of [WRONG-511](WRONG-511.md) was in the engine's code for inserts, and a change of names did not pass it.

**Fix.** The rule is now `State.CheckAppliedDeletes` of the catalog, for `INSERT ... SELECT`, `REPLACE PARTITION`, `EXCHANGE` and `RENAME`. For the last two the planner of the entry runs it, so no `DELETE` can come between.
The replaced table can have lost its name in an earlier statement, so the state of the catalog remembers the former names of tables with backups. It derives them from the log.

| Option | Result |
| --- | --- |
| Compare any two tables of a lineage that exchange their names | Refuses the ordinary case in which the replacement was repaired by a `DELETE`, if the replaced table is a restored one too. |
| Apply the missing deletes to the copy | Not built. It would remove the rows that were sent to the copy after the original `DELETE`, without a request. |
| **Check only the table that takes the name in its backup, or that of the backed-up table** | Those are the deletes that a new restore applies. The restored table stores that name. |

**Cost.** An undo of a wrong `DELETE` needs `allow_deleted_rows = 1` in the `EXCHANGE` too. The check begins with cluster format version 5.

**Left.** A table that was never restored, and returns to its name, keeps the rows that its replacement has deleted: after `REPEAT RESTORED DELETES`, nothing tells a new delete of the replacement from a repeated one.
A table that `CREATE ... AS SELECT` fills from a copy is of no lineage, and has no check.

**Test.** `TestStatementsOnThreeShards/replaced`.
