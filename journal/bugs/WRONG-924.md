# WRONG-924: a node that had missed its replacement read an old view of constants

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** A node was paused during `CREATE OR REPLACE VIEW`. It then answered from the earlier definition without a mark, and `INSERT ... SELECT` stored those rows.

**Cause.** The replacement of a view fences the stored tables that it reads. This one read none.

**Fix.** A query through such a view or dictionary confirms the catalog, as one of a `Null` table does. Without a catalog it is marked, or refused if it may not be stale.

**Cost.** One confirmation for each such view of a query.

**Test.** `TestLaggingNodeReadsReplacedViewOfConstants`.
