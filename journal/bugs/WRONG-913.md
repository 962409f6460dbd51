# WRONG-913: A table that was not restored returned deleted rows when it replaced another

**Found** while fixing [WRONG-821](WRONG-821.md) and [WRONG-911](WRONG-911.md).

**How it showed.** An original is exchanged with its restored copy, the copy gets a `DELETE`, and the two are exchanged back. Or `CREATE TABLE filled AS SELECT * FROM copy` is followed by `EXCHANGE TABLES t AND filled`.
So is `CREATE OR REPLACE TABLE t AS copy` with `INSERT INTO t SELECT * FROM copy`. The deleted rows were back under the name.

**Cause.** Only a restored table recorded which deletes of other tables it had applied. After `REPEAT RESTORED DELETES`, nothing told a new delete of the replacement from one that the original has too.

**Fix.** Each case gets code 36, which `allow_deleted_rows = 1` overrides.

- The catalog marks repeated deletes. An original cannot return to its name after any other delete that its replacement has had, or has applied in its restore. The name under which the copy was restored is exempt, because each exchange gives it to one of the two.
- An `INSERT ... SELECT` or a `REPLACE PARTITION` that reads a restored copy first records that copy in its target. Such records pass to further tables, and are checked like the copy itself. A `TRUNCATE` removes them, and so does the rename that checks them.
- A copy into a table that has the name of the backed-up one is checked at once.

**A wrong first version** took the temporary name of a restore for the first name of the copy, and refused an exchange in the harmless direction.

**An independent test** found that a truncated and reloaded original could never return, which broke a job that exchanges two tables in turn. A `TRUNCATE` after it has lost the name now ends that check. Any since the backup did at first, which exempted a table with a nightly reload.
It also returned deleted rows by copying the original into its replacement, which now has the check of an exchange. A table that is emptied by `DROP PARTITION` keeps its records, and needs the setting.

**Cost.** The first such copy from each source commits one more entry of the catalog, and each confirms the catalog. It was not measured. A query that only joins or filters by the copy counts as a copy, as it did before.
After the loss of a cluster every table is a restored one, so a table under the name in its backup is not recorded: ordinary reports would all pay that cost.

**Left.** A `DELETE` in a table that a query has filled. To the catalog, its replacement by an earlier table equals any exchange of two tables, so a refusal would hit every rebuild of a table that has ever had a `DELETE`. That was not built.
Also left: rows that pass through a `Null` table, or from an original through a third table, a source under the name in its backup, the seventeenth source, a backup of the filled table, and a table that was filled before finalization.

**Tests.** `TestStatementsOnThreeShards/original` and `/filled` fail without the fix. `TestExpectedFailureDeleteOfFilledTableIsNotChecked` shows what is left.

A `TRUNCATE` exempts an original, but keeps its detached and frozen rows. A tester returned deleted rows that way. No fix was attempted: `ATTACH BACKUP` leaves no record in the catalog.
