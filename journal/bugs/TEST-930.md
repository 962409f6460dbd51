# TEST-930: the simulator took a group with a running slow sync for healthy

**Found by** the simulator, with seed 9530003289 of `TestSchedules`.

**How it showed.** "The restore of a healthy group does not complete."

**Cause.** The product was right. The faults stop at 5 s, but `r3` had by then requested two syncs of 5.6 s each, which end at 10.3 s and 16.0 s.
The restore began at 9.1 s and was checked at 15.1 s. A restore waits until every reachable replica has journaled the log (`haveReplicasChecked`).

**Fix.** `checkIdleRestore` first lets such syncs end. Its limit of 6 s and its assertions are unchanged, and so is every schedule without such a sync.

**Tests.** `TestScheduleWithLateSyncCompletesRestore` has the seed. The scenario `restore-waits-for-slow-sync` checks the case that the random schedules now leave out:
the restore is incomplete during the sync, and complete within 1 s after it.
