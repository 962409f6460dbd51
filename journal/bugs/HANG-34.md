# HANG-34: a preferred replica without etcd interrupted its shard every 30 s

**Found by** the enumeration of faults for [HANG-33](HANG-33.md). On real processes, with the leader cut off from etcd, inserts waited for the failover, and again for 2 s after 33 s and 66 s. Now they wait only for the failover.

**Cause.** A follower needs no etcd to be in sync. The new leader therefore handed the leadership back after 30 s, and the shard had no leader until that campaign had failed.

**Fix.** When the transfer is due, the leader asks the preferred replica for the probe of [HANG-31](HANG-31.md), and waits for its success.

**Cost.** One read of etcd before each transfer. A replica without etcd repeats it until it succeeds.

**Test.** The scenario `preferred-replica-without-etcd`, with a mutation. It also requires the transfer once etcd is back.
