# LOSS-42: --assume-lost deleted the last copy of rows that a backup had returned

**Found by** an independent test of the fix of [WRONG-20](WRONG-20.md), which had caused it. While one replica was down, a mistaken TTL dropped a row, the TTL was corrected,
and `ATTACH BACKUP` returned the row. The other two disks were then lost. `--assume-lost` deleted the survivor's part without a report, where 9e569eb kept the row.

**Cause.** The adopted history repeated the drops that the catalog had recorded. The load was only in the lost entries.

**Fix.** No survivor can tell whether the rows were returned, so such parts are voided instead of dropped. Salvage keeps their files as `salvage-expired`, and
`lodestone status` reports them. The files of a returning disk get the same reason: they were `salvage-dropped`, which is not reported.

**Cost.** The cluster is `DEGRADED` until the operator moves the files, also if the rows were meant to expire. The block IDs of voided rows are forgotten, so a
retry after such a restore stores them again.

**Limit.** No query reads those files, and moving one to `salvage/` sets it aside again. The rows return from the backup or the client. The dry run does not count them.

**Test.** `TestAssumedLossKeepsAndReportsFileOfExpiredRows` fails without the fix.
