# WRONG-205: a DELETE silently kept a row for which its condition fails

**Found by** a model that wrote none of the code, by reading the documents.

**Cause.** The check was a query, which sees no detached row and none that arrives later. The delete took a failure for a mismatch.

**Fix.** [The check includes detached rows](../stored-expressions.md). Any other such row is kept, and the replica records that in `failed_rows.json`, for `system.mutations` and the status.
The record has a partition ID and an error code. The message could quote the condition, which a finished delete must not keep.

**Not repaired.** The deletes that v0.4 has finished have no condition left to evaluate.

**Cost.** One small file write for each delete that has such a row. **Tests.** `TestUncheckedRowsAreKeptAndReported`, `TestRowsForWhichExpressionsFailAreKeptAndReported`.
