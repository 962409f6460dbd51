# OTHER-40: a restore request on an isolated replica repaired later damage

**Found by** an independent test of restores on real processes. In `manual` mode, `SYSTEM RESTORE REPLICA` failed with code 285 on an isolated follower, while its group
had a leader. The registry was wiped later. When the links returned, the group restored it without a new command. No row was lost.

**Cause.** A request outlives its command until the group has a leader. The replica ended it only when it heard of a present leader.

**Failed attempt.** In 057f3a2, `PreVote` and `Vote` carried the time since their sender last knew of a leader, and a replica ended a request from before that.
An independent test of that change paused a follower, killed the leader, wiped the registry and requested a restore. When the follower resumed, the shard stayed read-only
in 8 of 16 trials, against none before. By reading, a buffered `Append` made the dead leader look recent. That is worse than a repair that loses nothing, so the change was reverted.
Comparing positions instead of times was not tried.

**Test.** `TestExpectedFailureRestoreRequestOfIsolatedReplicaRepairsLaterWipe`.
