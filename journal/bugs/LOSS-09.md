# LOSS-09: backups that succeeded without their rows

**Found by** independent tests of the operator's tools and of the core.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After the runbook's commands ran twice, 10 of 100 rows loaded. | `cp -r` to an existing directory nests the copy, and the load read only the outer one. | The runbook copies to a new name and renames it. A load refuses a nested copy, and files that its list does not name. | `TestRunbook/Backup_and_load`, `TestBackupLoadsExactlyOrFails/mixed_copies` |
| A repeated `FREEZE` kept the corrupt file of a repaired part. | An existing link counted as success. | The link is replaced by a rename. | `TestBackupLoadsExactlyOrFails/repaired_part` |
| Both statements succeeded on a node of a shard that lacks the table. | The fan-out had no target. | The statement fails and names the shard. So does any `ON CLUSTER` operation on replicas if the node's cluster file lacks a shard of the table. | `TestNewTableUsesAddedShard` |

Loading the nested copy would have been a guess: nothing says which of the two the operator means.

**Cost.** Scripts with the old `cp -r` now fail at the load, with an error that says which directory to move.
