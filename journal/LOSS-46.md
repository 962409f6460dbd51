# LOSS-46: an interrupted copy of a backup loaded as a complete one

**Found by** an independent test of the operator's tools. It killed the runbook's `cp -r` at 14 points. Each time `ATTACH BACKUP` succeeded, with 0 to 200 of 300 rows.

**Cause.** The copy ended before `backup.json`, and a directory without that file counted as a backup of an earlier release.

**First fix.** Such a directory must have parts, and all must have format version 1 or 2. A `FREEZE` or `UNFREEZE` of one partition is refused too, because it would write a list of the remaining files.
The runbook renames its copy once it is complete.

That refused the empty directory which 9e569eb froze for an empty shard ([OTHER-23](OTHER-23.md)). It also still accepted the interrupted copy of a new backup
if the copied parts were all from before the upgrade, because a part does not show whether its backup had a list.

**Second fix.** `FREEZE` names the directory `<table UUID>.listed`, and such a directory needs its list. A copy can write files in any order, but creates their
directory first, so no marker file could do the same. A `FREEZE` into an earlier backup renames it once it has a list. A table with both directories under one name is refused.

**Cost.** Scripts that name a table's directory need the suffix.

**What no fix can detect.** An earlier release's backup has no list. Its copy without one partition has the same files as that release's `FREEZE PARTITION` of the others,
and an empty copy equals its backup of an empty shard. Both of those must load. Only the runbook's rename protects such a copy.

**Tests.** `TestBackupLoadsExactlyOrFails/copy_without_list` fails on 46cb31c, and `TestInterruptedCopyOfStoredPartsIsRefused` on ae6e74a.
`TestExpectedFailureIncompleteCopyOfStoredBackupLoads` shows the open case.
