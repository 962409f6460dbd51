# WRONG-911: Further replacements by a restored copy returned deleted rows

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** After `RESTORE t AS copy` and a `DELETE` in `t`, the rows returned through `CREATE OR REPLACE TABLE t AS SELECT * FROM copy`, and through a backup of `copy` that was restored as `t`
or exchanged with it. So they did if `t` had been renamed before the restore, and was then exchanged with it.

**Cause.** The check of [WRONG-821](WRONG-821.md) knew only the last backup of a table, ran only for `EXCHANGE` and `RENAME`, and exempted every table that left the name in its backup.

**Fix.** A restored table stores all tables from which it descends, in `earlier_sources`. `findReplacedTable` uses them for each statement that assigns a name, in the planner of its entry, so no `DELETE` can come between.
An exemption for the name of a dropped table let a later tester return deleted rows by `DROP` and `RENAME`, so none remains. Applying the deletes of earlier sources in a restore was rejected on paper: a `DELETE` in an original would change the backups of its copies.

**Cost.** One element in the definition for each restore in a chain. `CREATE ... AS SELECT` is refused only after its query. Exchanging a replacement back needs `allow_deleted_rows = 1` if it lacks a `DELETE` of the original.
A table that was restored before cluster format version 5 does not record which deletes it lacks, so a restore of its backup under the name of the first table is refused after any `DELETE` in that.

**Test.** `TestStatementsOnThreeShards/lineage`.
