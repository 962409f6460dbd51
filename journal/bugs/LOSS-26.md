# LOSS-26: a restart deleted the rows of an acknowledged ATTACH BACKUP

**Found by** an independent test of backups under power losses. All three disks had the staged file before the start, and none after it.

**Cause.** A replay keeps the attempt IDs, and staged files were matched to entries by content. The replay of the journal gave the file to the original insert, whose drop then deleted it.
By the same match, a follower that was behind could acknowledge the load on the staged file of the original.

**Fix.** An entry counts and takes only the files of its own ticket. Where no record has the ticket of a missing part, a file can supply it only once its own ticket is closed.

**Cost.** None measured. The rule that kept a file of a closed ticket for a journaled entry is no longer needed. Its scenario now detects the mutation `staged-file-matches-ticket`.

**Test.** `TestStagedFileOfReloadIsNotGivenToDroppedInsert`, for each snapshot and applied index.
