# OTHER-45: `status` was `HEALTHY` with a cut link between two followers

**Found by** an independent test of the operator's procedures. `status --wait` exited with 0, so a rolling restart continued. The stop of the leader then failed the shard's inserts and reads.

**Cause.** For a writable shard, `status` named only the links of the node that answered it ([OTHER-27](OTHER-27.md)).

**Fix.** Each node reports the replicas of its shard from which it has had no heartbeat for 10 s. Two that name each other make the shard `DEGRADED`. The existing list of
unlinked nodes does not serve, because a busy machine exceeds its timeout of 400 ms. One side alone does not either, because it also names a peer that has just restarted.

**Cost and limits.** A field of the report, within peer protocol 6.

**Regression.** An independent test renamed a replica in the cluster files of one shard. `status` on another shard panicked, because that name had no report. Such a name is now skipped.

**One direction.** The same test dropped the connections from one follower to the other. After 20 s `status --wait` exited with 0, and the stop of the leader failed inserts with code 242.
The rule needs both sides to name each other. A node now also names a peer whose heartbeats have not listed it for 10 s, so a failure in one direction shows at both ends.

**Tests.** `TestFailedLinkBetweenFollowersIsDegraded` and `TestLinkFailsOnlyAfterTimeout`.
`TestFailedLinkToUnknownReplicaIsIgnored` covers the regression. `TestLinkIsReplacedIfReachablePeerReceivesNothing` covers one direction.
