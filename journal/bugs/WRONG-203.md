# WRONG-203: A retry that overtakes its queued copy after ADD COLUMN stores other values

- **Found by:** Documented as a limit by v0.4, and listed as a bug by a review of the documents.
- **How it showed:** The queued copy had skipped an unknown field. The retry read it into the new column.
- **Cause:** `ADD COLUMN` waited for the queue only in a table that had dropped a column.
- **Fix:** Every `ADD COLUMN` waits. So do a change of the columns of a `Null` table and `MODIFY QUERY` of its view, which had the same fault.
- **Cost:** In a table with a queue, those statements get code 242 while a shard is down.
- **Test:** `TestRetryDoesNotOvertakeQueuedCopy`, `TestViewsOfNullTableAreQueued` (`test/queue`), `TestAddColumnWaitsForQueue`
