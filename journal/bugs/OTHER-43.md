# OTHER-43: `status` was `HEALTHY` beside a coordinator with a stalled disk

**Found by** an independent test of the operator's procedures. Every `fsync` of one follower blocked. `status` exited with 0, and the stop of another coordinator then stopped all inserts.
With two stalled followers, it blamed only the intact member.

**Cause.** A member counted as healthy if it named a leader. One whose Raft loop is blocked keeps naming the last.

**Fix.** Each coordinator confirms a linearizable read on itself twice a second. After two consecutive timeouts of 5 s under one leader, it adds an error to etcd's `Status`
response, which `status` and `lodestone_failing_coordinators` report. The read that `status` makes itself has only 1 s, so a busy machine can fail it too.

**Cost and limits.** Two read-index requests a second for each member, and no write. A stall shows about 10 s after the first write that it blocks.
The members of `etcd_endpoints` have no such probe.

**Tests.** `TestStalledMemberIsReportedUntilItResumes` and `TestEvaluateCluster`.
