# HANG-302: Concurrent inserts into a Null table deadlock on memory

- **Found by:** A model that wrote none of the code, by a load of 80 clients.
- **How it showed:** A quarter of the inserts waited for 10 s, and got code 202.
- **Cause:** The insert held its decoded block while the insert of its view waited for admission to the same memory.
- **Fix:** Only the insert into the `Null` table waits, for an estimate that covers each view. The inserts of the views grow into that estimate.
- **Cost:** An insert reserves its estimate once for each view until it has been read.
- **Test:** `TestDerivedInsertUsesMemoryOfItsSource` (`statements/ingest`)
