# Deletes and the rows that are sent again after a restore

A backup lacks the later inserts, so loaders send those again. A `DELETE` can have removed some of their rows, and the tokens that would make them duplicates are gone with the table
([WRONG-312](bugs/WRONG-312.md)). [Backups](../docs/backups.md#rows-that-are-sent-again) has the behavior. The options were compared on paper.

| Option | Result |
| --- | --- |
| Only tell the operator to repeat the deletes | Kafka and streams resume without one, and the conditions are in no log. |
| Omit matching rows from every insert | Loses acknowledged new rows: after `DELETE ... WHERE day = today()`, all of them. |
| Omit them on request | An insert without rows records no token, so a later retry returns them. One with fewer partitions differs from its retry. The views would lack rows that they had counted. |
| Record with each delete the block IDs of the inserts that it has changed | Exact for tokens, but unbounded, and Kafka forms other batches the second time. |
| **Refuse matching rows. On request store them, and then run the deletes again.** | Tokens, offsets and views end as they were, through the ordinary `DELETE`. The rows are visible meanwhile. The repeat also removes matching rows that had followed the delete. |

The refusal is decided after the reservation, so that the retry of a restored insert stays a duplicate. Such an insert is neither forwarded nor queued, so no call has a new field.

The table stores only the versions of the records. Copying the conditions to the nodes would put erased values on their disks again, and could fail a restore on the budget of unfinished deletes.
The price is that the first insert of each process needs the destination.
