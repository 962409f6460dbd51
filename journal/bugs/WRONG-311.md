# WRONG-311: RESTORE returned deleted rows although the destination had lost nothing

**Found by** a model that wrote none of the code, on real processes, in three ways.

| Trigger | Cause | Fix |
| --- | --- | --- |
| An empty mount point | The record went to the local disk, because only an absent directory was an error. | The destination has an ID, which the catalog keeps, and no write precedes its check. Tables of 81409328 are proven by the markers of their backups. |
| Two destinations | A restored table knew only the destinations of its backup. | A restore asks each destination for backups of the lineage, and a backup registers every table of the lineage. A restore is refused if its catalog or another destination has a delete that this one lacks, which also reports the earlier damage. |
| The first node is down, and the table is a restored one | Only that node repeated a record, and a restore asked the catalog only about the backup's own UUID. | The other nodes of its shard repeat it too. A restore records and expects the deletes of the whole lineage. |

The listing of a directory also skipped what it could not read. It now fails.

**Cost.** A restore lists each destination, and waits 10 s for one that does not answer. The restored table then needs that one for its deletes, or `FORGET BACKUP DESTINATION`. An emptied destination needs that command too. [The design](../delete-records.md) has the options.

**Tests.** `TestDeleteRecordsOfThreeClusters`: `mounts`, `destinations` and `pending`.
