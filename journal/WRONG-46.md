# WRONG-46: an older backup doubled a partition after the load of a newer one (one case is open)

**Found by** an independent test of the fix of [WRONG-38](WRONG-38.md). Day 1 in shard 1 was frozen and dropped. One insert put its correction and day 2 into shard 2,
which was frozen too. After a drop of either day and a load of the newer backup, the older one loaded without a setting, and day 1 had both versions.

| Second drop | Cause | Now |
| --- | --- | --- |
| Day 2 | The newest record of the insert decided whether a backup had returned its rows, whatever its partitions. | Only the records of the partition count, so the load gets code 36. |
| Day 1 | Rows that a backup has returned to another shard never count as a rewrite, so that one backup can load shard by shard. | Open |

**What a fix needs.** The other shard must know whether its returned rows were first inserted before or after the drop of the rows to load. A load gives them the
present table version, and the index can have deleted their first record. The original version would have to be stored with each insert, in the index and in part
files, so that it also survives the next `FREEZE`. That change of the formats was not built. A backup's name does not identify it, because a copy can have any name.
Counting all returned rows, or those of a partition with two drops, would refuse ordinary loads from their second shard on.

**Tests.** `TestLoadDetectsRewriteAfterLoadOfOtherPartition` fails without the fix. `TestExpectedFailureOlderBackupDoublesReloadedRewrite` shows the open case.
