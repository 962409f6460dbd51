# LOSS-302: ADD COLUMN checked its default on visible rows, and computed it on stored ones

**Found by** two models that wrote none of the code, by reading and on real processes.

**How it showed.** After a `DELETE` of the rows for which a default fails, `ADD COLUMN` succeeded, and that delete never finished. A second delete on the column made every read fail.
An older version in a `ReplacingMergeTree` broke reads and merges in the same way.

**Cause.** The check was a query. Reads and merges compute the default before they omit deleted rows or combine versions.

**Fix.** [The check reads the stored rows](../stored-expressions.md), and refuses an older version that fails. A deleted row needs no refusal: a failing row gets the default value of the type,
which a rewrite then discards. That also repairs existing tables. The check had also been skipped if the statement renamed or modified a column that the default reads.

**Option not taken.** Waiting for unfinished deletes before `ADD COLUMN` would need every node.

**Cost.** The check runs on three replicas, and is now skipped for a default that cannot fail.
**Tests.** `TestStatementsCheckTheStoredRows`, `TestRowsForWhichExpressionsFailAreKeptAndReported`, `TestStoredFeaturesOpen`.
