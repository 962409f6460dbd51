# WRONG-821: The replacement of a table by a restored one returned deleted rows

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `RESTORE ... AS`, a `DELETE` in the original, and `EXCHANGE TABLES`, as the manual describes it. The rows were back, and the status was healthy.

**Cause.** The rule of [WRONG-511](WRONG-511.md) was in the engine's code for inserts, and a change of names did not pass it.

**Fix.** The rule is now `State.checkAppliedDeletes` of the catalog, for `INSERT ... SELECT`, `REPLACE PARTITION`, `EXCHANGE` and `RENAME`. For the last two the planner of the entry runs it, so no `DELETE` can come between.
The replaced table can have lost its name in an earlier statement, so the state of the catalog remembers the former names of tables with backups. It derives them from the log.

| Option | Result |
| --- | --- |
| Compare any two tables of a lineage that exchange their names | Refuses the ordinary case in which the replacement was repaired by a `DELETE`, if the replaced table is a restored one too. |
| Apply the missing deletes to the copy | Not built. It would remove the rows that were sent to the copy after the original `DELETE`, without a request. |
| **Check only the table that takes the name in its backup, or that of the backed-up table** | Those are the deletes that a new restore applies. The restored table stores that name. |

**Cost.** An undo of a wrong `DELETE` needs `allow_deleted_rows = 1` in the `EXCHANGE` too. The check begins with cluster format version 5.

**Left.** [WRONG-911](WRONG-911.md) has four further replacements, and [WRONG-913](WRONG-913.md) those that are open.

**Test.** `TestStatementsOnThreeShards/replaced`.
