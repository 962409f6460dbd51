# HANG-700: a dispatcher that is cut off from its shard takes every relayed insert

**Found by** a model that [checked the insert path](../check-transport-and-inserts.md), by reading 064be050 and then on real processes. No release has it.

**How it showed.** The first replica of a shard was cut off from the other two, while the nodes of other shards still reached all three. Every relayed insert into that shard
got code 285 or 202, after up to 17 s, for as long as the cut lasted. The other two replicas were healthy, and small inserts succeeded. That breaks the promise that a shard takes inserts while two replicas reach each other and etcd.

**Cause.** That replica is the shard's dispatcher. Its polls failed, so it named itself as the builder of every interval. It answered each probe, so no origin suspected it, and a builder's retryable
error is final for the origin. A replica that could call no node also kept its share of the inserts, because it answered the polls.

**Fix** (2788604b). A node that suspects two replicas of a shard builds nothing for it. A dispatcher without an available replica names no builder, and the origin asks the next replica.

| Successful inserts a second, and share of errors | v0.4 | 064be050 | Fixed |
| --- | --- | --- | --- |
| The first replica is cut off from the others | 66, 4.7% | 0, 100% | 124, 0.2% |
| The third replica can call no node | | 25, 37% | 131, 0.2% |

Each is one run on a busy machine: 12 clients send 0.6 MB through the other shard's nodes, and are measured for 15 s from 8 s after the packets begin to be dropped. Before the cut they saved 92 to 172 a second.

**What remains.** A suspicion lasts 3 s, so a node that is cut off can still get an interval now and then. That is the probable cause of the remaining errors, which came after up to 17 s.

**Tests.** `TestRelayAvoidsDispatcherThatIsCutOffFromItsShard` failed without the fix, and passed 12 times with it. `TestUnusableReplicaGetsNoInserts`.
