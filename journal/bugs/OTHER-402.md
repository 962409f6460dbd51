# OTHER-402: ATTACH BACKUP refused a backup that never left the node

**Found by** a model that wrote none of the code, on real processes.

**How it showed.** After a finished `DELETE`, the load got code 36 if the condition's column had been dropped, or if the node had been down during the statement.

**Cause.** A condition counted as erased once the table lacked one of its columns. And a node fetched a missed condition only for a served file, so the peers erased the last copies.

**Fix.** The load reads the dropped column from the frozen file, as in [WRONG-401](WRONG-401.md). Before a node lets a delete finish, it fetches the conditions that its backups and held files need.

**Left.** The load is still refused if the dropped column was `MATERIALIZED`, widened, or added after the backup. A condition that all nodes have erased cannot return.

**Cost.** A listing of those files for each attempt to finish. **Tests.** `TestFinishedDeleteAppliesAfterItsColumnHasChanged`, `TestNodeThatMissesDeleteKeepsItsConditionForBackup`.
