# HANG-10: a node that was cut off from one leader refused that shard's inserts

**Found by** an independent test of power and network faults. Inserts got code 242 for 45 s, while `status` was `HEALTHY`.

**Cause.** A node called only the leader, although it reached two replicas that reached the leader.

**Fix.** After a failed or slow call, the node probes the leader directly and through each follower (`shard/relay.go`). If only a follower gets an answer, it relays the
requests until the leader answers directly again. The rows are staged on the two reachable replicas, and the leader fetches them. A handover would not do:
another node can be cut off from the next leader.

A node that reached only one replica still could not stage two copies. After a failed staging it now probes all three replicas in the same way, and sends the parts through
the one that answers. With dropped packets and only a follower reachable, an insert with retries was saved after 2.8 s.

**Cost.** On a link that drops packets, the first request waits for two probes of 1 s. Relayed requests and parts take one more hop. A node that reaches only one replica
refuses inserts with a retryable error until its probes end.

**Tests.** `TestUnreachableLeaderIsCalledThroughFollower` and `TestNodeThatReachesOneReplicaSavesInsert`.
