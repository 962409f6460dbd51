# WRONG-934: a stale read of a view's target lacked the rows of the last archive

**Found by** a model that wrote none of the code, by [a recorded history](../check-final-histories.md), and then in 4 of 9 directed trials.

**How it showed.** A replica that was cut off returned a marked result without 8 inserts that it had returned 0.9 s earlier. Later reads were exact.

**Cause.** The plan had the end of an archive from the catalog, so it no longer derived those inserts. The replica had not logged that end, so it still hid their stored rows.

**Fix.** If a snapshot with a pending archive is older than the plan, the replica takes the archives from the planned version in its own catalog. Without that version it answers code 369.

**Rejected.** To refuse every such read would stop the stale reads of a target during a registry loss. To send the archives with the plan needs a new field, which v0.4 ignores.

**Test.** `TestStaleReadOfTargetFollowsPlannedArchive`.

**Trials on real processes.** The counts are trials in which a replica lacked rows that it had returned before. Archives ran in a loop.

| Trials | Before the fix | With it |
| --- | --- | --- |
| The finder's script: 50 s, with one node cut off at random times | 4 of 9 | Not run |
| The same, for the author of the fix | 0 of 3 | 0 of 8 |
| The same, for a later checker, with both builds side by side | 3 of 9 | 0 of 9 |
| That checker's script: 90 s, with 25 partitions of all nodes, timed to fall within an archive | 3 of 3 | 0 of 3 |
| That script in two shards: five trials with timed partitions, and one each with wipes, an unreachable etcd and an isolated node | Not run | 0 of 8 |

The last two rows also compare the sum of each batch. With the fix, they had 4,125 stale results, no doubled batch and no refused read. The trial with wipes had no stale result.
