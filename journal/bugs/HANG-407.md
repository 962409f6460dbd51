# HANG-407: One insert into a Null table with two views deadlocks with itself

- **Found by:** A model that wrote none of the code, by large inserts into an idle cluster.
- **How it showed:** After 150 MB of rows for one view, the first row for another got code 202 after 10 s, in every retry.
- **Cause:** The insert of a view waited for admission at its first row, while that of the other view held the memory.
- **Fix:** That of [HANG-302](HANG-302.md): the insert of a view never waits.
- **Cost:** The same.
- **Test:** `TestDerivedInsertUsesMemoryOfItsSource` (`statements/ingest`)
