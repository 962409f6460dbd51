# WRONG-100: a salvage undid the drop of a retry (partly open)

**Found by** an independent test of the core, on real processes.

**Symptom.** Only the leader journaled an insert, and crashed during a wipe. `DETACH PARTITION`, a successful retry, `DROP PARTITION` and `ATTACH PARTITION` left no rows.
The old leader returned, and salvaged the 10 rows of the first attempt.

**Cause.** Salvage judges a file by the table version of its own attempt, whose rows count as detached during that drop. The record of the dropped retry makes no replay a duplicate.

**Fix.** If the last drop of a partition happened while it was detached, salvage looks for a later attempt of each insert whose rows DDL has dropped there, and leaves those rows out.
The index keeps such records until the partition is dropped while attached. A dropped attempt from before the file, or a dropped load of a backup, excludes nothing.

- If the log proves that the first attempt was never acknowledged, its file becomes `salvage-dropped`.
- Otherwise the detach may have protected saved rows. The file becomes `salvage-retried`, and `status` reports it. It is replayed if an operator moves it back under that name.

**Failed attempt.** The first version left the recovery of such a file to `ATTACH BACKUP`. That refused an insert without a token whose retry still had rows in another partition.

**Cost.** Those index records, and one local lookup for each salvaged insert of such a partition. A saved insert that was repeated and dropped in this way needs an operator.

**Tests.** `TestSalvageDoesNotUndoDropOfRetryOfUnsavedInsert`, `TestSalvageReportsSavedInsertWhoseRetryWasDropped` and `TestSweepKeepsRecordOfDropInDetachedPartition` fail without the fix.
`TestSalvageReturnsDetachedRowsWhoseEarlierAttemptWasDropped` guards against a loss.

**Open.** The first attempt still appears if its retry was dropped from other partitions, as under a key with `DEFAULT now()`, or from another shard. Any drop can do that, and a replica
can return at any time, so the evidence would be a permanent record of every dropped insert. Without it, this history equals one without a retry, in which the rows must return.
The same holds if the replica lacks the record: an earlier build has deleted it, or the index was rebuilt from part files.
`TestExpectedFailureSalvageUndoesDropOfRetryInOtherPartition` shows the first case.
