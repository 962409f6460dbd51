# WRONG-934: a stale read of a view's target lacked the rows of the last archive

**Found by** a model that wrote none of the code, by [a recorded history](../check-final-histories.md), and then in 4 of 9 directed trials.

**How it showed.** A replica that was cut off returned a marked result without 8 inserts that it had returned 0.9 s earlier. Later reads were exact.

**Cause.** The plan had the end of an archive from the catalog, so it no longer derived those inserts. The replica had not logged that end, so it still hid their stored rows.

**Fix.** If a snapshot with a pending archive is older than the plan, the replica takes the archives from the planned version in its own catalog. Without that version it answers code 369.

**Rejected.** To refuse every such read would stop the stale reads of a target during a registry loss. To send the archives with the plan needs a new field, which v0.4 ignores.

**Test.** `TestStaleReadOfTargetFollowsPlannedArchive`.
