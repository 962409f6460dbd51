# WRONG-569: a copy into a restored table returns rows that were deleted before its restore

**Found by** a model that wrote none of the code, by reading the fix of [WRONG-511](WRONG-511.md), and then shown on real processes.

**How it showed.** A copy was restored, then the table had a `DELETE`, and then the table was restored too. `INSERT ... SELECT` and `REPLACE PARTITION` from the older copy returned the deleted rows without `allow_deleted_rows`.

**Cause.** The check knew only the target's own deletes, and a restored table begins with none.

**Fix.** It also requires the deletes that the target's restore has applied, and those of the backed-up table before the backup.

**Second fix.** The latter were unknown once the backed-up table was dropped, or in another cluster. The check now also reads the catalog's record of dropped tables.
A backup stores the version of the last `DELETE`, and a restored table keeps that of each earlier table of its lineage. The version that a backup already had can be that of an expiry,
which no restore applies: requiring it would refuse the copies of each table with a TTL for good. A list of all versions would make the definition grow with each `DELETE`.

**What remains.** A backup from before cluster format version 5 lacks that version, so another cluster cannot check the deletes before it.

The last version alone was not enough: [WRONG-681](WRONG-681.md) replaces it with ranges.

**Tests.** `TestStatementsOnThreeShards/inherited`, `TestDeleteRecordsOfThreeClusters/dropped`.
