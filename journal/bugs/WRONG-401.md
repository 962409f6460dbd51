# WRONG-401: a replica on an old disk served expired rows, or never served again

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** After an expiry, `REMOVE TTL` and a drop of its column, a replica on an old disk kept the expired rows for good. After `Nullable`, all its reads failed.

**Cause.** A reader skipped a finished expiry whose column was dropped. It compiled any other with the present types, and that error set no file aside.

**Fix.** An expiry compiles with the types of its version. A dropped column is read from the old file, with the name and type that the table records for deduplication.
Without such a record, the replica sets the file aside and fetches the rows, as for an erased condition. A salvage or a load still skips that expiry.

**Option not taken.** Setting aside every such file is simpler. But after [WRONG-403](WRONG-403.md) all three replicas can have one, and the part would be missing.

**Not repaired.** A file that v0.4 has renamed without applying the expiry looks like any other. To make the replicas equal, erase the disk of the one with more rows.

**Cost.** None in ordinary reads. **Test.** `TestFinishedDeleteAppliesAfterItsColumnHasChanged`.
