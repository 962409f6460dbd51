# When a backup may load

**Problem.** `ATTACH BACKUP` compared table versions, tombstones and recorded expiries to tell a mistaken drop from a rewrite. It still returned erased partitions, and
doubled a partition from two backups in three ways.

**Rule.** In a table with rows, a load returns only the partitions that it names, and only if no shard has other rows in them. `allow_non_empty_tables = 1` waives both.
The node with the client inspects every shard once, and no node loads before that. No version of a drop or an expiry is compared.

| Question | Tried | Result |
| --- | --- | --- |
| Do the backup's inserts count as absent when the table is tested for rows? | Yes, always | An erased partition returns: all that the table has left is in the backup. |
| | Never | An interrupted load cannot be repeated. |
| | Only those that a load has written at the present table version | Chosen. Every drop raises the version. |
| Is a load refused if it would return nothing? | No | A repeat of a finished load succeeds, also beside newer rows. |
| How does a table of several shards load? | Shard by shard | A node cannot know another shard's backup, so this needs the setting, which also returns detached rows. |
| | `ON CLUSTER`, from the nodes that have a copy | Chosen for the runbook. It used to need a copy on all three replicas. |

76083bc ignores unknown fields of a call, so it would load all partitions. The load therefore has a new action, which that release refuses.

**A backup without a list** needs `backup_row_count`. That replaces three guards: the suffix `.frozen.part`, the check of each part's format, and `requires_backup_list`.

**An insert without an assignment hash** is no longer completed under a key that can vary. The comparison of attempt IDs had no evidence if the backup and the table shared no partition.
The refusal also hits the backup of the same attempt, which then loads after a drop of all its partitions.
