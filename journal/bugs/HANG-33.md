# HANG-33: a stalled leader without a link to one follower blocked two healthy replicas

**Found by** an independent test on real processes. The followers reached each other and etcd, but every insert got code 319 for as long as both faults lasted. `status` did not name the disk, and said "It recovers by itself".

**Cause.** A stalled leader handed over only with reports of both followers. With one, it committed nothing, and that follower refused the pre-votes of the other.
`status` listed disk faults only for a group with a writable leader, and only from the nodes that the asked node reaches.

**Fix.** If only one follower answers and it reaches the third replica, the leader hands over to it. The follower must still be strictly less impaired, so disks that are all slow change no leader.
It need not reach etcd, because the third replica may. `status` lists the disk faults of a read-only group too, and its action refers to them. The reproduction now saves its insert, and ends after 20 s with the set-up.

**Siblings.** `TestStallCombinations` combines one stalled journal with cut links and lost access to etcd. It requires a saved insert after 45 s wherever the two healthy replicas can hold an election, or the stalled leader can use both.
`-all-stall-combinations` adds one-way cuts, every leader and four orders of the faults. 277 of these 3,534 cases failed. None does with this fix, [HANG-34](HANG-34.md) and [HANG-35](HANG-35.md).

**Cost.** The leader cannot know the state of the replica that it does not reach. If a third fault prevents the election, such as a second stalled disk, it resigns all the same, and confirmed reads stop as well as inserts until one fault ends.

**Tests.** The scenarios `stalled-leader-with-one-link` and `stalled-leader-and-isolated-follower`, each with a mutation, and `TestReadOnlyGroupReportsDiskError`.
