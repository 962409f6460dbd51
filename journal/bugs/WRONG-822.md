# WRONG-822: A backup during SUSPEND RESTORED DELETES was restored with deleted rows and a healthy status

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** Rows were sent again while the deletes were suspended, and a backup took them. Its restored table enforced the deletes, showed the rows, and advised `FORGET RESTORED DELETES`.

**Cause.** A restore passed the open deletes on, but not their state.

**Fix.** The restored table is suspended too, so the status is `DEGRADED` until the operator decides. Applying those deletes in the restore was rejected: it would remove matching rows that `FORGET` is meant to keep.

The same mistake was in the check of copies, which took the deletes of a suspended table as applied. `INSERT ... SELECT` and `REPLACE PARTITION` from such a table now get code 36. A change of names keeps the state, and so the status.

**Test.** `TestStatementsOnThreeShards/suspended`.
