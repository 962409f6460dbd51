# The load generator and its checker

## Problem

The reference drill sends 2.4 billion rows in about a minute, and then has to show that each of 120 replicas holds
exactly the acknowledged ones. The client must cost well under the servers' goal of 2 CPU-seconds per million rows, and
cannot keep the rows.

## Generating

A batch is a pure function of (seed, batch number), filled column by column from a counter-based random generator.
Zipf values come from a 4 KiB interpolation table of the inverse distribution function. URLs are computed from the page
rank, because a table of a million URLs would miss the cache on most rows.

All figures are from a shared 32-core AMD EPYC machine, and varied with its other load.

| Option | Measured | Result |
| --- | --- | --- |
| Generate 10,000 rows | 57 ns per row, no allocation | Kept |
| The same, plus Native and `pierrec/lz4` | 630 ns per row in the first run; LZ4 was 68% of the profile; 72 bytes per row | Kept |
| Find matches with the assembly Snappy encoder of `klauspost/compress/s2`, and rewrite them as LZ4 | 404 to 506 MB/s against 300 to 390 MB/s, and 5% more bytes | Removed. I expected a factor of 3, and 1.35 does not pay for a second encoder. |
| A pool of pre-compressed column templates, with fresh IDs | Not built | Repeated columns would compress better in the server's merged parts than new data does, which would flatter the stored bytes. |
| Encode the backlog before the clock starts (`--prepare-mib`) | No encoding during the drain, for 69 MiB per million rows | Kept as an option. A real backlog also exists before the restore. It is off because a shard's backlog needs 4 GiB. |

My wrong guess was that generating would dominate. Compression costs several times more.

## Checking

Counting rows misses a lost batch that a doubled one offsets, and per-column sums miss values that moved between rows,
which is the typical bug of a sort or a merge. The check is therefore a sum of `cityHash64` over all columns of each row,
for each batch.

The table has no batch column, and adding one would change the schema and the stored bytes. Instead `event_id` is an
invertible permutation of (batch number, row index): multiply, xor-shift, multiply. It looks random to an encoder, cannot
collide, and one SQL expression inverts it, so a single `GROUP BY` scan checks a replica. The client computes its side
with its own implementation of the hash; ClickHouse 26.7 returns the same value for the same rows and query. A test swaps
two values in each column in turn and requires the checker to notice.

## Several generators without a controller

Each generator owns a range of shards and names the shard in its inserts, so its record is complete for those shards and
it can verify them alone. Stages start at fixed offsets from one wall-clock time. Each generator wipes its own shards'
keys, so it knows exactly when its outage began; a single wipe by one machine would have needed a signal to the others.
Reports keep every latency sample, which is a few thousand numbers for a shard, so merged percentiles are exact.

A stall is measured as the longest time without an acknowledgement from a shard. Backlog connections stay with one replica
until it fails. If they rotated, all of them would soon wait at a frozen node, and the figure would show the client's
timeout instead of the cluster's failover.
