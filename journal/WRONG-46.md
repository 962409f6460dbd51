# WRONG-46: an older backup doubled a partition after the load of a newer one (one case is open)

**Found by** an independent test of the fix of [WRONG-38](WRONG-38.md). Day 1 in shard 1 was frozen and dropped. One insert put its correction and day 2 into shard 2,
which was frozen too. After a drop of either day and a load of the newer backup, the older one loaded without a setting, and day 1 had both versions.

| Second drop | Cause | Now |
| --- | --- | --- |
| Day 2 | The newest record of the insert decided whether a backup had returned its rows, whatever its partitions. | Only the records of the partition count, so the load gets code 36. |
| Day 1 | Rows that a backup has returned to another shard never counted as a rewrite, so that one backup could load shard by shard. | They count if a drop separates the two backups, so the load gets code 36. |

**Fix of the second case.** A load gives rows the present table version, but part format version 4 also keeps the version that they had in their backup. The other shards
now report those versions. The load is refused if DDL dropped the older of the two sets of rows at or before the version of the newer, in either order of the loads.
That is never so for rows of one `FREEZE`. A backup's name does not identify it, because a copy can have any name. Counting all returned rows, or those of a partition with two
drops, would refuse ordinary loads from their second shard on.

**Cost.** Two peer messages have versions beside their partition IDs.

**Open.** If the TTL removed the older rows, the table has no operation between the two versions, and a tombstone has no version. Taking every expiry for such a drop would refuse
the ordinary load after a mistaken TTL whenever the shards' rows differ in version. A fix needs the table version in each tombstone, which changes the checkpoint format, and was not built.

**Tests.** `TestLoadDetectsRewriteAfterLoadOfOtherPartition` and `TestLoadDetectsReloadedRewrite` fail without their fixes.
`TestExpectedFailureExpiredBackupDoublesReloadedRewrite` shows the open case.
