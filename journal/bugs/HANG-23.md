# A leader that could not read its parts stayed the leader

**Found by** an independent test of the fix of [HANG-02](HANG-02.md).

**Symptom.** With a hanging `pread64` on the leader, merges stopped on all replicas (1,320 parts after 70 s). With that or `EIO`, an expired part stayed. `status` said `HEALTHY`.

**Cause.** Only a merge that had returned an error was an impairment. A hanging merge or a failing TTL check was none.

**Fix.** The part cache notices a read that fails or takes over 5 s. That is an impairment of each of the node's replicas, and `status` names it.
A healthy replica then had 28 and 51 parts in the two cases, and the expired part was gone.

**Cost.** Two atomic additions for each read. One failed read counts for 15 s, so it can move all leaderships of its node once.

**Repeated repairs.** A replica whose reads all failed with `EIO` detached and fetched 120 and 135 files in 70 s. The first repair of a file still starts at once.
Each further one within 5 minutes waits, from 2 s doubling to 60 s. It occupies no fetch slot meanwhile ([HANG-38](HANG-38.md)). Each repair still leaves a file in `detached/`.

**Tests.** `TestLeaderThatCannotReadPartsHandsOverAndReportsIt` fails without the impairment. `TestReadMonitorReportsOnlyRecentErrorsAndStalls` covers the detection.
`TestUnreadableReplicaDelaysRepeatedRepairs` fails without the backoff, and `TestOnlyRepeatedRepairIsDelayed` has its delays.

**Failed attempt.** While reads failed, each fetched file was read back from the disk before its use. A follower still detached 129 files in 70 s, and a healthy replica had 134 parts (one run).
