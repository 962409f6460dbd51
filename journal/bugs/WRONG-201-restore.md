# WRONG-201: after a RESTORE, a view counted the retry of a dropped insert again

**Found by** a model that wrote none of the code, by reading the manual.

**Cause.** Only the block ID index knows an insert whose rows the source has dropped, and a restore rebuilt that index from the parts.

**Fix.** The backup of a source stores the records of the inserts whose rows are dropped, expired or detached. A restore with the view logs them in entries without rows, and keeps them for 30 days.

| Rejected | Because |
| --- | --- |
| Parts with records and no rows | The retry would be a duplicate, so a reload under the old tokens would silently store nothing. |
| Logging placeholder rows, and dropping them | The drop would have a higher version than the restored inserts, so `--from-parts` would take them all as dropped. |

**Limit.** Backups of 81409328 lack the records, and nothing else has them.

**Cost.** The backup of a source scans its index, and stores about 150 bytes for each such insert.

**Test.** `TestStatementsOnThreeShards/counted`.
