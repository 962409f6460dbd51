# OTHER-45: `status` was `HEALTHY` with a cut link between two followers

**Found by** an independent test of the operator's procedures. `status --wait` exited with 0, so a rolling restart continued. The stop of the leader then failed the shard's inserts and reads.

**Cause.** For a writable shard, `status` named only the links of the node that answered it ([OTHER-27](OTHER-27.md)).

**Fix.** Each node reports the replicas of its shard from which it has had no heartbeat for 10 s. Two that name each other make the shard `DEGRADED`. The existing list of
unlinked nodes does not serve, because a busy machine exceeds its timeout of 400 ms. One side alone does not either, because it also names a peer that has just restarted.

**Cost and limits.** A field of the report, within peer protocol 6. A link that still carries the heartbeats of one side is not reported this way.

**Tests.** `TestFailedLinkBetweenFollowersIsDegraded` and `TestLinkFailsOnlyAfterTimeout`.
