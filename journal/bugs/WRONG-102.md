# WRONG-102: a retry was doubled after a salvage without a forced restore

**Found by** an independent test of the core. Only the leader logged a shard's first insert, and died during a wipe. After `DROP COLUMN` it returned and salvaged the insert.
A retry without a token then selected the other shard, and was stored again.

**Cause.** The fix of [WRONG-91](WRONG-91.md) recorded the fence of an empty shard only after a forced restore. Any election can precede a salvage.

**Fix.** A history with more than one epoch records each fence.

**Cost.** That of WRONG-91, for an empty shard that has had an election.

**Test.** `TestEmptyShardRecordsFenceAfterElection` fails without the fix. The case on real processes passes with it.
