# HANG-31: a leader with a stalled disk resigned although no follower could be elected

**Found by** an independent test on real processes. The two followers could not reach each other. The stalled leader resigned, and the shard had no leader.

**Cause.** A stalled journal cannot store a promise, so the election needs both followers. The leader checked only its own links to them.
The simulator showed two siblings: neither follower can reach etcd, and the transfer to the preferred leader had no such check at all.

**Fix.** Each report names the replicas that the follower cannot reach. A stalled leader also asks its followers to probe etcd. It hands over only if they reach each other, and only to one whose probe has succeeded.
Until then it plans no other handover, except for a shutdown, and saves inserts on the two followers. The handover has only gained conditions, so slow disks cannot make it more frequent.

**Cost.** Three fields in peer protocol 5, and at most one successful read of etcd every 2.5 s by each follower of a stalled leader.

**Limit.** A link that fails during the handover itself leaves no leader until it or the disk recovers. No two replicas can then exchange durable promises.

**Tests.** The scenarios `stalled-leader-and-partitioned-followers`, `stalled-leader-and-partitioned-preferred-replica` and `stalled-leader-and-followers-without-etcd` failed before the fix. Each has a mutation.
