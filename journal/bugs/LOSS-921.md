# LOSS-921: two concurrent backups to one path of a directory could both succeed

**Found by** a model that wrote none of the code, by reading, and then on real processes.

**How it showed.** In 3 of 221 rounds of nine statements, two returned `BACKUP_CREATED`, and only one backup existed.

**Cause.** The library implements an exclusive write to a directory as a check and a rename. The records of deletes use the same call.

**Fix.** The store links the temporary file to its key, which fails atomically, also on NFS. `RENAME_NOREPLACE` was rejected, because NFS lacks it. A file system without hard links can no longer be a destination.

**Test.** `TestExclusiveWriteReplacesNoObject`. A first version with eight concurrent writers passed 1,000 rounds without the fix, so it was replaced by a deterministic one.
