# WRONG-312: The runbook's repairs changed stored values, doubled the rows of views, and returned erased rows

**Found by** a model that wrote none of the code, by running the page on real processes. No test had executed its SQL.

| Procedure | Cause | Fix |
| --- | --- | --- |
| A partition, and rejected inserts | `SELECT *` omits `MATERIALIZED` columns, so `now()` and UUIDs were computed again. | The page has the two settings, and the server refuses the statement without them. |
| The same, with a view | A view keeps dropped rows, and counted the copy too. No statement could avoid that. | `insert_view_mode = 'skip'` stores the insert with the flag that salvage already uses for counted rows. Without a choice, the copy is refused. |
| A partition, with a `DELETE` between the restore and the copy (by reading) | The copy is another table. | A restored table records the deletes that it has applied, and the copy is refused if the target has another. |
| A dropped table or a lost cluster | The recorded deletes were applied only to the backup's parts, and not to the inserts that were sent again. | The table refuses matching rows until the operator suspends, and then repeats, [those deletes](../restored-deletes.md). |

**Cost.** An ordinary insert has one more function call for each batch, which tests two fields; a source of views also looks up each target. Until its deletes end, a restored table evaluates their conditions
on each batch, and needs its destination once for each process. New rows that match such a delete wait for one statement of the operator. None of this was timed.

**What remains.** Between `SUSPEND` and `REPEAT` the erased rows are visible, and the status is `DEGRADED`. An export knows of no later delete. Earlier repairs left no trace, so the changelog has the steps.

**Tests.** `TestRunbookRepairs...` and `TestRunbookExportsStoredValues` read their statements from `docs/runbook.md`.
