# LOSS-46: an interrupted copy of a backup loaded as a complete one

**Found by** an independent test of the operator's tools. It killed the runbook's `cp -r` at 14 points. Each time `ATTACH BACKUP` succeeded, with 0 to 200 of 300 rows.

**Cause.** The copy ended before `backup.json`, and a directory without that file counted as a backup of an earlier release.

**First fix.** Such a directory must have parts, and all must have format version 1 or 2. A `FREEZE` or `UNFREEZE` of one partition is refused too, because it would write a list of the remaining files.
The runbook renames its copy once it is complete.

That refused the empty directory which 9e569eb froze for an empty shard ([OTHER-23](OTHER-23.md)). It also still accepted the interrupted copy of a new backup
if the copied parts were all from before the upgrade, because a part does not show whether its backup had a list.

**Failed attempt.** 6f65e21 named the directory `<table UUID>.listed`, because a copy creates it before any file. That detected every interrupted copy of a new backup.
But 9e569eb documents `shadow/<name>/<table UUID>/`, so it broke the scripts that copy a table's backup, and it was reverted before a release.

**Second fix.** `FREEZE` links a part of format 1 or 2 as `*.frozen.part`. Each file of a new backup then shows, by its name or its format, that there was a list.
A marker file could not, because a copy writes files in any order. `CREATE TABLE` also sets `requires_backup_list` in the definition, so even an empty directory is refused for a new table.

**Cost.** `FREEZE` reads the footer of each part, and a definition has one more field.

**What no fix can detect.** An earlier release's backup has no list. Its copy without one partition has the same files as that release's `FREEZE PARTITION` of the others,
and an empty copy equals its backup of an empty shard. Both of those must load. Under the documented name, the empty copy of a new backup of that release's table is the same directory.
Only the runbook's rename protects such copies.

**Tests.** `TestBackupLoadsExactlyOrFails/copy_without_list` fails on 46cb31c, and `TestInterruptedCopyOfStoredPartsIsRefused` on ae6e74a.
`TestExpectedFailureIncompleteCopyOfStoredBackupLoads` and `TestExpectedFailureEmptyCopyOfStoredTableLoads` show the open cases.
