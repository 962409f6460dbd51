# HANG-37: with one cut link, the restore of the catalog failed and advised `--abandon-ddl`

**Found by** an independent test of link faults. After a wipe in `manual` mode, the restore went to a restarted node without a link to one voter. It exited with 3, and DDL got code 242 on all nodes.

**Cause.** The restore and the health check of the catalog use the direct links of one node.

**Fix.** If the restore fails with absent voters, the node asks up to two other replicas of their shards. One that reaches such a voter repeats the restore under the same rules.
A restore with `--assume-lost` or `--abandon-ddl` is never passed on. If `status` has a relayed report of an absent voter, it names the link and advises the plain restore.

**Cost.** One peer method, within version 5. A restore that fails for a silent voter takes up to 4 s longer, and 5 s or more for each relay that repeats it in vain.

**Tests.** `TestRestoreRunsOnNodeThatReachesAbsentVoter` and `TestRelayedVoterNeedsNoForceFlag` fail without the fix.
