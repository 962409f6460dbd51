# OTHER-40: a restore request on an isolated replica repaired later damage

**Found by** an independent test of restores on real processes. In `manual` mode, `SYSTEM RESTORE REPLICA` failed with code 285 on an isolated follower, while its group
had a leader. The registry was wiped later. When the links returned, the group restored it without a new command. No row was lost.

**Cause.** A request outlives its command until the group has a leader. The replica ended it only when it heard of a present leader.

**Failed attempt.** In 057f3a2, `PreVote` and `Vote` carried the time since their sender last knew of a leader, and a replica ended a request from before that.
An independent test of that change paused a follower, killed the leader, wiped the registry and requested a restore. When the follower resumed, the shard stayed read-only
in 8 of 16 trials, against none before. By reading, a buffered `Append` made the dead leader look recent. That is worse than a repair that loses nothing, so the change was reverted.
Positions cannot replace times, because an idle leader logs nothing.

**Fix.** Only the leader's own knowledge counts. A vote has the age of the sender's request, and of the last read in which the sender, as the leader, found every key intact.
The candidate drops the requests if all precede such a read. It takes the latest time that a request can have, and the earliest that a read can have, so a pause or a buffered message can only keep a request.

**Tests.** `TestRestoreRequestOfIsolatedReplicaDoesNotRepairLaterWipe` with each replica as the candidate, and `TestRestoreRequestOutlivesBufferedAppend` for the case that ended the first attempt. Both run in the simulator.

**What remains.** Nobody knows of that read if the leader has stopped or restarted, and a large registry is read only every 10 minutes. `TestExpectedFailureRestoreRequestRepairsLaterWipeAfterRestartOfLeader` shows the first.
