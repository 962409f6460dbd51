# A file with another part's content was served

**Found by** an independent test of the core.

**Symptom.** A replica returned one batch twice and another never, and `CHECK TABLE` passed. Without `detached/`, a corrupt part was never replaced.

**Cause.** Only the row count was compared with the file's name. After a failed move to `detached/`, the corrupt file was kept and the fetched one deleted.

**Fix.** The footer's digest and partition ID must match the name, for served, salvaged, extracted and readmitted files. A detach creates its directory.
If it still fails, the fetched file replaces the corrupt one.

**Cost.** One more directory sync for each detached file. A corrupt file that cannot be moved is overwritten.

**Tests.** `TestFileWithContentOfAnotherPartIsReplaced` and `TestBrokenFileOfAnotherPartitionStaysDetached` fail without the fix.
