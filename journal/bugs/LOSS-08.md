# LOSS-08: overlapping FREEZE statements deleted each other's files

**Found by** an independent test of the operator's tools. Two `FREEZE` statements with one name both succeeded under live inserts, and 43 to 127 saved
inserts were absent from the backup.

**Cause.** Each statement linked its own snapshot and then removed every other file. If a merge ended between the two snapshots, one removed the merged part and
the other its sources. Nothing recorded what a backup should hold, so a crash or an interrupted copy also left one that loaded in part, without an error.

**Fix.** `FREEZE`, `UNFREEZE` and `ATTACH BACKUP` take a lock on the backup's directory. `backup.json` lists the parts, and its atomic replacement switches
between two versions. A new directory gets its name when it is complete, and a removed one loses it first. A load refuses a missing or unlisted file.

Exchanging two directories needs `renameat2`, which the file system interface and macOS lack. A subdirectory for each version would have changed the documented layout.

**Limit.** A copy that lacks `backup.json` itself looked like a backup of 9e569eb, until [LOSS-46](LOSS-46.md). The runbook names a copy only when it is complete.

**Cost.** Two or three synced writes of the list for each `FREEZE`; not timed. A statement waits for another on the same backup.

**Tests.** `TestStatementsOnOneBackupDoNotOverlap`, `TestInterruptedChangeLeavesWholeBackup` (a failure and a crash at each file operation), and
`TestBackupLoadsExactlyOrFails/incomplete_copy`.
