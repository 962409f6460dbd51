# OTHER-10: no statement releases the backup of a dropped table

**Found by** an independent test of the operator's tools. It was part of LEAD-15.

`UNFREEZE` names a table, and a table that is created again has another UUID, so its `UNFREEZE` leaves the old table's files. ClickHouse has a separate statement for
this, `SYSTEM UNFREEZE`. Letting one table's statement delete another's backup would remove data that nobody named, so the product is unchanged. The runbook now says to delete the directory.
`TestExpectedFailureNoStatementReleasesBackupOfDroppedTable` shows the files that stay.
