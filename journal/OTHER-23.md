# OTHER-23: an earlier release's backup of an empty shard was refused

**Found by** a check of the first fix of [LOSS-46](LOSS-46.md), which caused it. `ATTACH BACKUP ON CLUSTER` of a backup of 9e569eb got code 232 if one shard had been empty.

**Cause.** That backup is an empty directory, and so was a copy of a new backup that was interrupted before its first file.

**Fix.** New backups have [another directory name](LOSS-46.md), so an empty directory with the earlier name loads again.

**Cost.** An earlier release's backup whose copy was interrupted before its first file also loads, as it did on 9e569eb.

**Test.** `TestStoredBackups/*/empty_shard` fails on ae6e74a, with backups that 7db1556 and 9e569eb wrote.
