# WRONG-824: The check of copies missed a DELETE after a restore had repeated an archive

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** The source of a view took inserts during the backup, and had a `DELETE` later. `INSERT ... SELECT` from the restored target then returned rows that the original target had deleted after the restore.

**Cause.** `Restored.Version` had two meanings: the highest version of a restored insert, which the repeated archive raises, and the version of the backup, up to which the deletes count as applied.

**Fix.** `Restored.SourceVersion` has the second.

**Test.** `TestStatementsOnThreeShards/derived`.
