# LOSS-46: an interrupted copy of a backup loaded as a complete one

**Found by** an independent test of the operator's tools. It killed the runbook's `cp -r` at 14 points. Each time `ATTACH BACKUP` succeeded, with 0 to 200 of 300 rows.

**Cause.** The copy ended before `backup.json`, and a directory without that file counted as a backup of an earlier release.

**Fix.** Such a directory must have parts, and all must have format version 1 or 2. A `FREEZE` or `UNFREEZE` of one partition is refused too, because it would write a list of the remaining files.
The runbook renames its copy once it is complete.

**Cost and limit.** The empty directory that 9e569eb froze for an empty table is now refused. Parts of an earlier release do not show whether their backup had a list,
and a backup of that release must load without one. So only the runbook's rename protects a copy that has no newer part.

**Test.** `TestBackupLoadsExactlyOrFails/copy_without_list`, which fails on 46cb31c.
