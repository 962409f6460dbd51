# WRONG-216: SELECT * lacked a column that was just added

**Found by** [the catalog's design](../catalog.md), which named it as a limit.

**How it showed.** A node is paused during `ADD COLUMN`, and gets requests as it resumes. A query that reads the table was right, because [each shard refuses a plan](../stale-schema.md) from before
the change. `SELECT * FROM t LIMIT 0` returned the earlier header in 3 of 3 runs, and `DESCRIBE (SELECT * FROM t)` in 2 of 3. Clients derive the columns of their inserts from such statements.

**Cause.** Neither statement reaches a shard, so nothing compared the version of its plan.

**Fix.** Before a complete result is sent, one shard checks each table that the query has not read. `DESCRIBE` of a query checks its tables as `DESCRIBE` of a table does.

**Cost.** Those statements make one more call for each table, and fail with a retryable error while that shard cannot be read. Not timed.

**Not fixed.** A `Null` table has no shard, so the header of its empty result is the node's own. `DESCRIBE` of such a table confirms the catalog. A result that is marked stale can lack the column, and so can `EXPLAIN`.

**Test.** `TestAsteriskOnLaggingNodeHasAddedColumn`.
