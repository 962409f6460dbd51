# WRONG-305: a projection kept the result of an undone DELETE

**Found by** two models that wrote none of the code, one by reading and one by a script. After the documented undo of a `DELETE`, and another that removed as many rows, a projection
had the deleted row and lacked the live one, for good. It needed quick statements, or a replica that was down.

**Cause.** States were identified by the attempt IDs of their inserts and the count of deleted rows. A load of a backup returns the same attempt IDs with other rows.

**Fix.** A prefix with deleted rows also has the highest table version of its inserts, which a load or a replay raises, and that of the deletes that have removed its rows, which differs after
`--abandon-ddl`. Both are maxima, so a merge does not change them. The states of v0.4 for such prefixes no longer match, and are computed again.

**Options.** The delete's version alone fails for two backups with different deleted rows, because a load clears it. The first block number of the partition misses a load behind remaining rows.
A generation in the projection's ID would rebuild all partitions.

**Cost.** From the first file with deleted rows in a partition, a replica reads the insert records of each file once.

**Tests.** `TestShortcutsChangeNoAnswer` stops a replica across three loads. `TestProjectionsAndCachesChangeNoResult` has the quick statements.
`TestProjectionForgetsAbandonedDelete` shows the same bug after `--abandon-ddl`, in 3 of 3 runs of v0.4.
