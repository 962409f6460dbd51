# Garbage collector settings

The guess was that a node's small live heap, under heavy ingest, would be collected many times a second at the default
`GOGC=100`. Commit 9496892 therefore raised the percentage after each collection, so that the heap could always grow by at
least 170 MiB. Alternating runs of one shard on a busy, shared 32-core VM, with `--node-cores 2`:

| Workload | Figure | Adaptive | `GOGC=100` |
| --- | --- | --- | --- |
| Drain of 10 million rows | CPU-seconds per million rows | 1.72, 1.93, 2.04 | 1.78, 1.96, 1.99 |
| | Peak memory of a node, MB | 680, 565, 553 | 636, 655, 574 |
| 8 s of 50,000 rows/s with queries | CPU-seconds of three nodes | 9.4, 7.7, 6.9 | 8.2, 8.3, 8.4 |
| | Collections on three nodes | 6, 6, 6 | 68, 69, 68 |
| | Resident memory of a node, MB | 240, 241, 244 | 183, 185, 184 |

A tenth as many collections saved no CPU time beyond the noise, and cost 58 MB on each node. The likely reason is that the
heap is column vectors and byte buffers without pointers, so marking is cheap. The adaptive setting was removed. A node sets
only the soft memory limit, to 7/8 of `limits.memory_mib`.

Not measured: a node with 300,000 parts, whose manifest has far more pointers.
