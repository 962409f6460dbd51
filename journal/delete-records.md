# Which records of deletes a restore trusts

[Backups](../docs/backups.md#deleted-rows) has the behavior. The first design trusted any directory under the destination's name, any object under a record's key, and any record in the directory.
[LOSS-303](bugs/LOSS-303.md), [LOSS-203](bugs/LOSS-203.md), [WRONG-311](bugs/WRONG-311.md) and [WRONG-204](bugs/WRONG-204.md) each broke one of those. The options were compared on paper.

## The identity of a destination

| Option | Result |
| --- | --- |
| The marker of any backup of the table | Says nothing for a table's first backup. It remains the proof for tables of format 4. |
| An object named after the cluster, without a stored field | A directory that was used once by mistake would prove itself for ever. |
| **A random ID, kept with each table that has backups there** | `FORGET BACKUP DESTINATION` already ends it. The ID is the key of the object, so two first backups need no agreement. |

## The identity of a cluster

`cluster_id` is not enough: a test cluster or a replacement can have the same cluster file. The secret of the catalog is not enough: a clone has it. The ID is a hash of both, with `clone_id`.

| Whose deletes apply | Result |
| --- | --- |
| Everyone's | A test cluster removes rows from the backups of production. |
| Only those of the backup's cluster | After a disaster, the erasures of the successor are undone by the next restore of an old backup. |
| **Those and the restoring cluster's. The origin ignores the rest, and a third cluster asks.** | No record says whether its cluster was a test, so only the operator can. |

Versions order nothing across two histories of one table, such as a clone or a cluster that has returned to old disks. So a backup lists the deletes that precede it, at 22 bytes each.
The new keys parse as records in 81409328, which then refuses them with code 600. Keys that it ignored would have made it return the deleted rows.

## The end of the chain

| Option | Result |
| --- | --- |
| An object in each backup | A `DELETE` writes once for each backup, and creates removed directories again. |
| Immutable objects, each of which removes the earlier ones | A listing can miss both the old and the new one. |
| **One object that is replaced** | Concurrent writers can lose an update. That weakens only the evidence, and the node that finishes the delete writes it again. |

Times decide only where nothing else orders a delete and a backup: whether one from the catalog or another destination is expected, and [whether a copied record is older](bugs/LOSS-474.md).
