# WRONG-204: RESTORE revived deleted rows if the newest records were lost and the table was gone

**Found by** a model that wrote none of the code, by reading the manual.

**Cause.** Each record named the previous one, so nothing named the last.

**Fix.** The object `end` names the last records, and each backup keeps its random ID, so neither its loss nor a new one goes unnoticed. The catalog also keeps the deletes of dropped tables, which it derives from its entries. [The design](../delete-records.md) has the options.

**Limit.** A consistent older copy of a whole destination is, to a cluster that never had the table, equal to one in which nothing was deleted since.

**Cost.** A read and a write of `end` for each `DELETE`, and about 150 bytes of memory for each delete of a dropped table.

**Test.** `TestDeleteRecordsOfThreeClusters/ends`.
