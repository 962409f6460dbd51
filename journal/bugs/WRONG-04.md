# WRONG-04: a backup statement ran after its timeout

**Found by** an independent test of the operator's tools. `ATTACH BACKUP ON CLUSTER` timed out on a paused node, and undid a later `DROP PARTITION` when
that node resumed. A late `FREEZE` replaced the node's backup with an empty one after `TRUNCATE`.

**Cause.** The request waited in a socket, had no table version, and started with a new relative timeout.

**Fix.** There are two fences, and neither is a timer.

- A load writes only at the table version that the statement's node confirmed at its start. The leader enforces that, so a pause at any later step is harmless.
- After it has locked the backup and read the table, a node asks the statement's node whether the client still waits.

The version alone was the first plan. It does not order a late `UNFREEZE` against a later `FREEZE`, or a late `FREEZE` against the TTL, because neither changes the version.

**Cost.** One call for each node. Any DDL on the table ends a load with code 341, and a load needs a confirmed catalog.

**Tests.** `TestBackupLoadsExactlyOrFails/late_request`, `TestEndedBackupStatementHasNoEffect`, `TestLoadDoesNotUndoLaterDrop`.
