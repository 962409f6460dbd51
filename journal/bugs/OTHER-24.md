# OTHER-24: a restarted follower was in sync before it had fetched anything

**Found by** an independent test of the core. For a second after a restart, `lodestone status --wait` succeeded although the node lacked older rows, so a rolling restart could stop the next node.

**Cause.** A part counts as in transit until it has been applied for up to 1 s. A new process applies all that it has missed at once.

**Fix.** A part that was in the leader's log at their first confirmed contact is never in transit. It has no cost.

**Test.** `TestRestartedFollowerIsNotInSyncWithoutMissedParts`.
