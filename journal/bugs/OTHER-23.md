# OTHER-23: an earlier release's backup of an empty shard was refused

**Found by** a check of the first fix of [LOSS-46](LOSS-46.md), which caused it. `ATTACH BACKUP ON CLUSTER` of a backup of 9e569eb got code 232 if one shard had been empty.

**Cause.** That backup is an empty directory, and so was a copy of a new backup that was interrupted before its first file.

**Fix.** An empty directory loads again if an earlier release can have frozen the table. The definition of a new table [rules that out](LOSS-46.md).

**Cost.** For an earlier release's table, a copy that was interrupted before its first file also loads, as it did on 9e569eb.

**Test.** `TestStoredBackups/*/empty_shard` fails on ae6e74a, with backups that 7db1556 and 9e569eb wrote.
