# LOSS-42: --assume-lost removed the last copy of rows that a backup had returned

**Found by** an independent test of the fix of [WRONG-20](WRONG-20.md), which had caused it. While one replica was down, a mistaken TTL dropped a row, the TTL was corrected,
and `ATTACH BACKUP` returned the row. The other two disks were then lost. `--assume-lost` deleted the survivor's part without a report, where 9e569eb kept the row.

**Cause.** The adopted history repeated the drops that the catalog had recorded. The load was only in the lost entries.

**First attempt.** Such parts were voided instead of dropped, and their files kept and reported as `salvage-expired`. No query read them, so the row was still absent.

**Fix.** The load is recorded where the expiry is. Before `ATTACH BACKUP` succeeds, it commits to the catalog the highest expired block number of each partition of the backup.
No earlier or later record of expiry applies up to that number. A load that writes nothing is recorded too, because it relies on the rows that exist.
`--abandon-ddl` discards the records of expiry, because it can give up the record of a load.

**Cost.** One catalog entry, with a new field, for a load into partitions with expired rows. Positions do not say which rows a backup has, since a load gives them new ones.
After a forced restore, the survivor's other expired rows of those partitions therefore return too.

Files of other partitions are still kept as `salvage-expired`, and the cluster is `DEGRADED` until the operator moves them. A client can have sent those rows again as a new
insert, which the flag gives up like any other. So can a load by 46cb31c, which recorded none.

**Tests.** `TestAssumedLossKeepsExpiredRowsThatBackupReturned` fails on 46cb31c. `TestReloadExcludesOnlyRowsThatHadExpired`.
