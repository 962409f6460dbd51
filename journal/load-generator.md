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

## Overload

A flood must be offered at its rate whatever the servers do, and must not end the generator. The first version omitted queries once those of 5 s were outstanding,
and repeated a failed one for 10 minutes, so a stalled cluster was offered less than a healthy one. A query now ends 15 s after it was due, which bounds the outstanding ones by itself.
Live inserts cannot be given up, so they [wait without memory](bugs/CRASH-651.md).

| Decision | Why |
| --- | --- |
| A histogram for each second, with two significant digits | 5,000 queries a second with three refusals each are a million samples a minute. Histograms add up across generators and seconds, so every stage follows from the series. |
| An outcome counts when it occurs, and a latency when the request was due | By its end, the slowest inserts of a stage belong to the next one. In a burst against 81409328 the p99 of the steady stage was 10.6 s by that rule, and 17 s by this one. |
| A failed query does not mark its node as unreachable | Timeouts of queries would steer the inserts, which are the thing to measure. |
| Changes of leader are `lodestone_epoch_changes_total` | 81409328 has it, the drill already reads the metrics, and a missed sample loses nothing. A query of `system.replicas` can be refused. |

One generator and a mock server in one process, on 3 shared cores, one run each:

| The mock | Asked for | Offered per second | CPU time of both | Peak memory of both |
| --- | --- | --- | --- | --- |
| Answers | 5,000 | 4,999 | 0.22 ms for each query | 49 MB |
| Refuses | 5,000 | 4,382, in 11,705 attempts. The others were reported as unsent. | All 3 cores | 0.9 GB |
| Never answers | 500 | 500 | | 1.2 GB for 7,500 connections |

So 15,000 requests a second need several generators. One of 20 sends 750.

## The cost of the phases

Two shards of 81409328, their coordinator and two generators shared 3 cores and a `tmpfs`, with the reference seed and a backlog of 8 million rows for each shard. One run.

| Phase | Wall time | CPU time of one generator | What was done |
| --- | --- | --- | --- |
| `setup` | 2.9 s, with the start of the nodes | 0.1 s | Nothing |
| `seed` | 36 s | 10.5 s for 15 million rows | Nothing. The nodes take most of the time, and with more connections they would combine inserts into other parts than the reference seed has. |
| `load` | 29 s | 7.9 s for 9.3 million rows, and 400,000 repeated ones | A connection encodes its next batch while it waits. |
| `verify` | 25 s | 5.5 s for 25 million rows | The generator computes its checksums while the replicas compute theirs, instead of before. |

`BenchmarkEncode` takes 496 ns for each row, of which LZ4 has 65%. A connection used to encode after the previous answer, and so was idle for 5 ms of each batch, or more on a busy generator.
At 3.5 million rows/s and 64 connections a batch has 183 ms, so that was at least 3% of the rate. This is computed: on these 3 cores the nodes limit the rate either way.
At the 0.85 CPU-seconds per million rows of that `load`, such a generator uses 3 of its 4 cores, so give it `--prepare-mib`. `generator_utilization` shows what it has used.
A faster compressor would change the bytes of the reference workload.
