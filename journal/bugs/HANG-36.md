# HANG-36: a restore failed on a follower without a link to its leader

**Found by** an independent test of link faults. `SYSTEM RESTORE REPLICA` of an intact registry got code 242 after 35 s. With `restore = "manual"`, a wipe 20 s later was repaired without a command.

**Cause.** The command went to the first replica that answered, which knew no leader to redirect to. Its request outlives the command on purpose, until the group has a leader.
Only a message of that leader ended it, and none could arrive.

**Fix.** The command goes to a replica that names the leader, if one does. A replica that waits for a leader asks the other two every 2 s, and redirects to theirs, which covers
a leader that is elected during the command. A vote now says whether the voter has an elected leader, and such a vote ends the request. `HasLeader` would not do, because it
also stands for a candidate, which can still need the request.

**Cost.** One field in `Vote`, within version 5 of the peer protocol. The same restore now succeeds after 5 s.

**Tests.** `TestDiscoveryPrefersResponderThatNamesLeader`, `TestReplicaWithoutLinkToLeaderRedirectsRestore` and the scenario `restore-request-without-link-to-leader` fail without the fix.
