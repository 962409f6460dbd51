# WRONG-310: a returning leader doubled rows of a running RESTORE

**Found by** a model that wrote none of the code, by cutting off a leader during a wipe, and starting it while the next table loaded. Four parts counted twice.

**Cause.** Salvage replayed its uncommitted parts under the block IDs of their inserts, which a staging table has not indexed. The rows were compared with the backup only after each load.

**Fix.** Salvage discards the files of a staging table: the backup has them. All shards are compared again before the publication, which names the compared versions, and refuses a table with a delete, a drop or other columns.
Letting the salvage wait for the publication was rejected: a replica with a pending salvage serves no export, so the comparison could wait for it.

Tables that were restored before cannot be checked from their files. Compare their counts with a new restore.

**Cost.** One more read of each list of parts.

**Test.** `TestTablesChangeDuringStatements`.
