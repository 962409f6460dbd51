# LOSS-474: RESTORE applied a DELETE that was older than the backup

**Found by** a model that wrote none of the code, on real processes. It undid a delete by a restore, backed that table up to another destination, and later copied `.deletes/` there. A restore had 10 of 60 rows. One failed read of a directory did the same.

**Cause.** A backup knew the earlier deletes of other tables of its lineage only from one listing, and the library's listing skipped what it could not read.

**Fix.** A backup also lists the deletes in its catalog, of dropped tables too. A listing fails instead, and must show the backup's own marker.
For a delete of another cluster, and in the backups of 81409328, only the times remain: a record that is 15 minutes older than the backup is not applied, and a closer one gives code 608.

**Cost.** A cluster whose clock is over 15 minutes behind can have a later delete taken for an earlier one.

**Test.** `TestDeleteRecordsOfThreeClusters/copied`.
