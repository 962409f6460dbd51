# WRONG-820: The repair of a dropped partition stored values in other columns

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** `BACKUP`, `DROP COLUMN clicks`, `ADD COLUMN refund`, and the runbook's `INSERT INTO events SELECT * FROM lost`: `cost` got the clicks, and `refund` the cost.

**Cause.** An insert matches columns by position. The check of copies compared only `MATERIALIZED` columns.

**Fix.** In each branch of the query that has an asterisk, a field with the name of a column of the copy must go into the column with the same ID. The name must be equal too unless the target is the backed-up table,
because two tables of a lineage can give one ID to different columns. Matching by name instead was rejected: accepted SQL has ClickHouse's result. A list of columns in the `SELECT` is the user's choice, and is not checked.

**Cost.** A copy plans each later branch of a union with an asterisk twice. A column that was renamed in a restored target needs a list of columns.

**Test.** `TestStatementsOnThreeShards/positions`.
