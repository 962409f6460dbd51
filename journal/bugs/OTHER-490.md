# OTHER-490: An export did not load after ADD COLUMN of an array with another size

**Found by** a model that wrote none of the code, by following the changelog and the runbook on real processes.

**How it showed.** After `ADD COLUMN n.c Array(UInt8) DEFAULT []` beside `n.a`, the load of the table's export got code 190. So did an insert that omits `n.c`, although the changelog advised that statement.

**Cause.** As in ClickHouse, the added array belongs to the structure, and `ADD COLUMN` does not check the existing rows. The table thus had rows that no insert could store.

**Fix.** An insert of whole rows with `insert_allow_materialized_columns = 1` is a copy, and already keeps values outside their range. It now keeps such arrays too. By reading, that also covers
the tables of v0.3 with unequal arrays, and `REPLACE PARTITION` from such a table. The changelog advises another prefix. An insert that omits `n.c` still gets code 190, as in ClickHouse.

**Options.** Refusing the `ADD COLUMN` would not help the existing tables. Leaving the array out of the structure would not survive `SHOW CREATE TABLE`.

**Cost.** An insert with that setting and no column list is not checked for equal sizes.

**Test.** `TestRunbookExportsStoredValues`.
