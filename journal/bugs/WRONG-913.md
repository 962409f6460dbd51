# WRONG-913: A table that was not restored returns deleted rows when it replaces another

**Open.** Found while fixing [WRONG-821](WRONG-821.md) and [WRONG-911](WRONG-911.md). No fix was built.

**How it shows.** An original is exchanged with its restored copy, the copy gets a `DELETE`, and the two are exchanged back. Or `CREATE TABLE filled AS SELECT * FROM copy` is followed by `EXCHANGE TABLES t AND filled`.
So is `CREATE OR REPLACE TABLE t AS copy` with `INSERT INTO t SELECT * FROM copy`. The deleted rows are back under the name.

**Cause.** Only a restored table records which deletes of other tables it has applied. After `REPEAT RESTORED DELETES`, nothing tells a new delete of the replacement from one that the original has too.
A table that a query has filled belongs to no lineage, so its own deletes are not checked either.

**A possible fix.** Mark repeated deletes in the catalog, and refuse the return of an original after any other. Let a table inherit the lineage of the copies that its inserts read.

**Test.** `TestExpectedFailureTableThatWasNotRestoredReturnsDeletedRows`.
