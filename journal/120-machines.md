# The main job on 120 machines

## Questions

One machine with 32 cores holds about five shards at their real rate. They share one disk, and a byte between two nodes costs almost nothing. So it cannot answer these:

1. With 40 shards and clients that name none, do inserts still combine, and does flow control hold a steady rate without refusals? 76083bc took 141 s, with 207,000 refusals.
2. Does passing a compressed request to its shard pay when the network costs CPU time?
3. Is direct I/O a gain on a disk for each node, and does it keep every saved row through a power loss?
4. Do the five large queries finish on the drill's 3.4 billion rows?

The first and the last need all 40 shards: 120 storage machines with 2 cores, 5 coordinators and 20 generators with 4. 76083bc runs once on the same machines.

The same machines then run 999 nodes, which saturate one machine even when idle: do writes resume within 10 s with TLS, and what does a query over 333 shards cost?
