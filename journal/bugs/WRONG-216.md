# WRONG-216: SELECT * lacked a column that was just added

**Found by** [the catalog's design](../catalog.md), which named it as a limit.

**How it showed.** A node is paused during `ADD COLUMN`, and gets requests as it resumes. A query that reads the table was right, because [each shard refuses a plan](../stale-schema.md) from before
the change. `SELECT * FROM t LIMIT 0` returned the earlier header in 3 of 3 runs, and `DESCRIBE (SELECT * FROM t)` in 2 of 3. Clients derive the columns of their inserts from such statements.

**Cause.** Neither statement reaches a shard, so nothing compared the version of its plan.

**Fix.** Before a complete result is sent, one shard checks each table that the query has not read. `DESCRIBE` of a query checks its tables as `DESCRIBE` of a table does.

**Cost.** Those statements make one more call for each table, and fail with a retryable error while that shard cannot be read. Not timed.

**The remainder.** That fix left `EXPLAIN`, which lacked the column in 3 of 3 runs, and `Null` tables, which no shard knows: 11 of 12 runs of four statements lacked it.
`EXPLAIN` now shares the check of `DESCRIBE`. A statement that has planned a `Null` table confirms the catalog, and is planned again if the table has changed. That also fixes [WRONG-895](WRONG-895.md).

**Its cost.** Such a statement makes one round of calls to the voters of the catalog; not timed. Without their quorum it waits 3 s. A `SELECT` is then marked stale, unless its settings forbid that.
`EXPLAIN` and `DESCRIBE` have no such mark, so they get code 242, and so does `EXPLAIN` of a view or a dictionary. Inserts are unchanged. A result that is marked stale can lack the column.

**Tests.** `TestAsteriskOnLaggingNodeHasAddedColumn`, `TestLaggingNodePlansWithCurrentColumns` and `TestUnconfirmedNullTableIsMarkedStale`.
