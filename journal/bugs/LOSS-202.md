# LOSS-202: a replaced process counted again after its peers had restarted

**Found by** a model that read the fault model against the first promise. [CRASH-14](CRASH-14.md) is the same fault: a frozen process resumed after a wipe and a restart of the shard, and its replacement exited.
The frozen process is still `verified`, but lacks the entries of its replacement. With a lagging peer it can therefore fork the shard.

**Cause.** Which process supersedes which was known only to etcd and to the memory of running processes.

**Fix.** Each node stores its claims and the processes that it has counted in `processes.json`, from format version 5, and loads them before its first heartbeat.
To the others, a restarted node then equals a paused one, for which the rules already held. No rule changed.

**Options.** To store only the counted processes, as first planned, protects a running replacement. It does not stop a peer from counting the frozen process while the replacement is down, which is the loss.
A key in the journal would be lost with a corrupt journal, and would put the write in the path of inserts.

**Cost.** One small synced file for each change of a shard's processes, in the background. A crash can lose the last change; a running replacement then reports it again.

**Tests.** `TestFrozenProcessExitsAfterWipeAndRestartOfShard` on real processes, `TestFrozenProcessExitsAfterRestartOfPeers` and `TestRestartedPeerDoesNotCountFrozenProcess`.

## A peer that missed the replacement

A replacement on a *copy* of the disk needs only one peer. Let the other be cut off throughout, stop the replacement and the first peer, and wipe the registry.
The frozen process and the isolated peer then forked the shard. A replacement on an empty disk is admitted only by all three replicas, so both peers know it.

**Fix.** Both know that they have heard nobody, and [two isolated replicas no longer suffice](../isolated-replicas.md) beside a damaged registry.

**Tests.** `TestPeerThatMissedReplacementWaitsAfterWipe` on real processes, and `isolationScenarios` of the simulator, with a mutation for each rule.

**An open case.** An independent test ran the replacement as a follower without a link to etcd, beside a peer that reached only etcd. That peer is not isolated and sees no registration, so the shard forks.
The leader could write the process that it counts to that key. That was not attempted. `TestExpectedFailureUnregisteredReplacementIsMissed` shows it.

**What remains besides.** The old process and that peer hear each other after both have lost etcd. Or etcd returns on old data directories. [Each equals an ordinary fault](../isolated-replicas.md#what-remains) after which the shard must resume.
`TestExpectedFailureConnectedPairMissesReplacement` and `TestExpectedFailureIsolatedPairAcceptsOldEtcdDirectories` show them.
