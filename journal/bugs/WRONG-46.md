# WRONG-46: an older backup doubled a partition after the load of a newer one (two cases are open)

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

**Fix if the TTL removed the older rows.** No operation separates the two versions then. But at each change of the TTL, the catalog records which block numbers have expired.
Rows of that version or a later one cannot be from the same `FREEZE`, so they count as a rewrite. A load stores the version in its block records, which covers the other order.
Taking every expiry for a drop would refuse the ordinary load after a mistaken TTL whenever the shards' rows differ in version.

**Cost.** Two peer messages have versions beside their partition IDs, and the block of an expired insert has one more field.

**Open.** The rewrite can precede the next change of the TTL, if the TTL reads a column in which it differs. That record is then too late. A version in each tombstone would not
close the case either: without DDL, the older rows, their expiry and the rewrite all have one table version, and shards share no other order. The case also stays open for rows
that the catalog [has not recorded](WRONG-20.md).

**Tests.** `TestLoadDetectsRewriteAfterLoadOfOtherPartition`, `TestLoadDetectsReloadedRewrite` and `TestLoadDetectsReloadedRewriteOfExpiredRows` fail without their fixes.
`TestExpectedFailureExpiredBackupDoublesReloadedRewrite` shows the open case, and `TestExpectedFailureUnrecordedExpirySeparatesNoBackups` an expiry that the record omits.

**Regression.** An independent test of the TTL fix found that the second shard refused an ordinary backup. A merged part spanned the tombstone of other rows, and any overlap
counted as its expiry. The tombstone must now have the part's last block. `TestPartThatSpansExpiredRowsHasNoExpiredVersion` fails without that.

**Open after format version 1.** The same test found that a drop which 7db1556 has discarded separates no backups, so both versions load. An attempt counted any two different
versions as separated if the lower precedes `OperationsAfter`. It refused that load. But it also refused the second shard of one ordinary backup after a `TRUNCATE`, with code 36 and
10 of 20 rows, where the discarded operations had dropped only other partitions. The remaining operations do not distinguish the two cases, so the attempt was not kept.
`TestExpectedFailureDiscardedDropSeparatesNoBackups` shows the open case.
