# HANG-303: the insert queue is never delivered, and every query of its table fails

**Found by** a model that wrote none of the code, as a tester, on real processes with small disks, a firewall and a low limit of open files. **Open.**

**How it shows.** Queued inserts stay queued although their home is up, and queries get code 369. It takes one of three faults: the leader of the queueing shard has no space for inserts; only that leader cannot reach the home; or an insert has more partitions than the node has free descriptors (1,200 and 1,024).

**Cause.** A delivery rebuilds its parts in temporary files (`recovery/replay.go`), under the space limit of inserts, up to which the queue can fill the disk. It keeps one file open for each partition. Only the leader delivers, and a failing delivery does not make it hand over.

**Options, not built.** Give deliveries the space limit of merges, build all parts in one file, and hand over after repeated failures.

**Test.** `TestExpectedFailureFullDiskBlocksDelivery`. The other two faults have no test.
