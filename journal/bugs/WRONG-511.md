# WRONG-511: Copies from a restored table returned deleted rows

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** A table had a `DELETE` that its restored copy lacked, and the rows returned without `allow_deleted_rows`.

| Case | Cause | Fix |
| --- | --- | --- |
| `REPLACE PARTITION ... FROM` the copy | Only `INSERT ... SELECT` had the check. | The same check, after the entry that begins the replacement. A later `DELETE` interrupts it. |
| The `DELETE` ran while the insert read 20 million rows. | The check preceded the read. | It is repeated before the commit, on a confirmed catalog. |
| The table was itself restored, from an older backup. | The check compared the versions of two tables. | A restored table stores the UUID of the backed-up one, whose versions alone count. |
| The `DELETE` ran between that second check and the reservation of the insert. | The shard admitted the insert under its own, later version, which the `DELETE` spares. | The insert accepts only a reservation at its version ([HANG-682](HANG-682.md)), and repeats the check before it adopts a later one. |

A `DELETE` that fences the table would also have closed the last case, but would make every concurrent insert plan again.

**Cost.** One confirmation of the catalog for each such copy, and another for each statement that changes the table while it waits.

**Tests.** `TestStatementsOnThreeShards/copies`, `TestDeleteBeforeAdmissionRefusesCopy`. The first draft of the latter passed without the fix, because a small insert is forwarded, and then follows no DDL.
