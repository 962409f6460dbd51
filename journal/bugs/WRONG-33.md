# Two processes of a node confirmed an old read, or both exited

**Found by** an independent test of the core, from LEAD-05.

**Symptom.** The older process and one follower, cut off from the rest, returned an unmarked old result. Under changing partitions, both processes exited with code 3.

**Cause.** One follower confirmed a read, but with two processes of a node, two pairs of replicas need not share a process. Separately, one process superseded the other through etcd,
and the other superseded it through a peer.

**Fix.** A read needs both followers, or one follower and a guarded registry transaction that began after the read. The leader asks the registry at once if a follower is absent,
and otherwise in its first step 20 ms or more after the read. Nodes record who supersedes whom. Of two opposite claims, that of the process which a peer counted later holds, because its journal is newer.
The higher ID decides a tie. A process knows its own claim when it learns of the other's, so both decide alike.

**Cost.** A read waits for the slower follower. With a replica down, it takes a read of etcd; such queries took 3 to 9 ms on loopback. With a replica and etcd down, reads are marked
stale, and `select_sequential_consistency = 1` fails: the two replicas cannot tell that from the partition above. The key of an incarnation and the heartbeat have new fields.

**Tests.** The scenario `read-without-third-replica`, `TestProcessCountedLaterPrevailsOverRegistration` and `TestOneOfTwoMutualSuccessorsRemains` fail without the fix.
