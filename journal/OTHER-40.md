# OTHER-40: a restore request on an isolated replica repaired later damage

**Found by** an independent test of restores on real processes. In `manual` mode, `SYSTEM RESTORE REPLICA` failed with code 285 on an isolated follower, while its group
had a leader. The registry was wiped later. When the links returned, the group restored it without a new command. No row was lost.

**Cause.** A request outlives its command until the group has a leader. The replica ended it only when it heard of a present leader.

**Fix.** `PreVote` and `Vote` carry the time since their sender last knew of an elected leader. A replica ends its request if that is after the end of the command,
before it passes the request on or decides with it.

**Cost.** One duration in two peer messages, which is part of protocol version 6. A late message makes the leader look more recent, and can end the request of a
command that has already failed. The operator then repeats it.

**Limit.** That time is not stored. If both peers restart before the links return, the request still applies.

**Test.** The scenario `restore-request-at-isolated-replica` failed with 20 of 20 seeds without the fix. It also requires that a request from after the wipe is kept.
`TestExpectedFailureRestoreRequestSurvivesRestartOfPeers` shows the limit.
