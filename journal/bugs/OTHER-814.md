# OTHER-814: after one failed unlink, the files of a dropped table stayed until a restart

**Found by** [a long run with failing disks](../mixed-faults.md), on real processes, after the fix of [HANG-305](HANG-305.md).

**How it showed.** Ten minutes after a `DROP TABLE` beside failing unlinks, three replicas still had its parts, and `status` did not mention them. Another node kept 79 links of a failed `FREEZE` or `UNFREEZE` in `shadow/`.

**Cause.** The catalog repeats the removal of each running group of a dropped table, but the first attempt had stopped the group. Only the next statement with the same name removed an incomplete backup.

**Fix.** The node repeats a failed removal of either directory each second, and reports it as [failing work](../failing-work.md). A start has always removed the tables that this bug has left.

**Left.** After a crash during `FREEZE`, its directory `<uuid>.tmp` stays until a `FREEZE` or `UNFREEZE` of that name.

**Test.** `TestFailedRemovalOfDirectoryIsReportedAndRepeated`.
