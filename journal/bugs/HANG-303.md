# HANG-303: the insert queue is never delivered, and every query of its table fails

**Found by** a model that wrote none of the code, as a tester, on real processes with small disks, a firewall and a low limit of open files.

**How it showed.** Queued inserts stayed queued although their home was up, and queries got code 369. It took one of three faults: the leader of the queueing shard had no space for inserts; only that leader could not reach the home; or an insert had more partitions than the node had free descriptors (1,200 and 1,024).

**Cause.** A delivery rebuilt its parts in temporary files under the space limit of inserts, up to which the queue can fill the disk. It kept one file open for each partition. Only the leader delivered.

**Fix.**

| Resource | Change |
| --- | --- |
| Descriptors | All parts of an entry share one file (`recovery/spool.go`), also in a salvage and in the load of a backup. |
| Space of the queueing shard | That file has the limit of merges. After any error of its creation or of a write, the rest goes to memory. |
| Space of the home | Delivered parts may take half of the space that is kept for merges. Otherwise two full shards that queue for each other would wait for ever, and a full shard could not keep a rejected insert. |
| The leader | Followers deliver by [the rule for duties](../single-node-duties.md). |

**Options.** A handover after failed deliveries needs a new impairment on the wire, interrupts inserts, and fails when each replica lacks the route to another home. A relay through a follower only repairs links.
Building always in memory would add up to 64 MiB for each home to every outage.

**Cost.** Up to 64 MiB for each node outside its memory budget, only while its disk refuses the file. Each follower with a queue wakes twice a second, and asks a dead home every 2 or 4 s. With a leader that is cut off, a query waits 2 s for a new queue, or 4 s.

**Limits.** A home that is full beyond that half still blocks the delivery, and so do three queueing replicas without any space and an insert above 64 MiB. The status names the disk.

**Tests.** `TestDeliveryWorksOnFullDisks`, `TestDeliveryContinuesInMemoryAfterFileError`, `TestDeliveryOpensOneFileForAllPartitions` and `TestFollowerDeliversWhileLeaderIsCutOffFromHome`.
