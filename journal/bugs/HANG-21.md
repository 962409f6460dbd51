# With a replica down, a full, slow or stalled etcd failed reads

**Found by** an independent test of the fixes of [WRONG-33](WRONG-33.md) and [OTHER-04](OTHER-04.md), which caused it.

**Symptom.** Default reads got code 369 during a `NOSPACE` alarm (38 of 38) or with an `fsync` of 0.7 s (2 of 20), and code 279 after 32 s with a stalled `fsync`.
With all three replicas up, the stall did the same after a restart of the leader, and the alarm delayed reads by 2 s.

**Cause.** The leader's confirmation queued behind its failing writes, while the stale fallback saw a readable registry. A stalled member still sent bytes, so it was never silent.
A follower whose claim of a new epoch kept failing confirmed no read.

**Fix.** A leader that has only one follower's confirmation returns its position with the refusal, and the reader compares that with etcd's claim and head itself.
The reachability check sends probes that etcd rejects without Raft or its disk. A slow node or link delays them too, so probes that overtake a read show a delay inside etcd:
45 of them are an outage. A `NOSPACE` alarm allows a stale read once the confirmation has failed. With two replicas up and slow requests to etcd, a read waits up to 20 s,
and after 8 s it is answered stale if three probes overtake a read. A candidate confirms reads until it has promised its epoch.

**Failed attempt.** The longer wait alone left 2 of 27 reads failing at an `fsync` of 2 s, where the follower deposes the leader and the election does not end in time.

**Cost.** The leader's reply has a new field. Runs of 70 s with a follower down, on a busy machine, had no failed read:

| etcd | Reads | Stale | Slowest |
| --- | --- | --- | --- |
| Full | 442 | 0 | 1.7 s |
| `fsync` of 0.7 s | 38 | 0 | 12.9 s |
| `fsync` of 1.2 s | 23 | 0 | 13.4 s |
| `fsync` of 2 s | 323 | 322 | 11.6 s |
| Stalled | 107 | 106 | 6.5 s |

**Tests.** Those of `internal/replica/degraded_registry_test.go` fail without the fix. The slow link of `TestSlowRegistryAllowsNoStaleRead` now delays rejections too, as a real one does.
