# Where an insert becomes a part

## Problem

A part costs the same fixed work whatever its size: a file and an fsync on three replicas, a registry transaction,
a journal write, and later a merge. Inserts can share a part only if they meet on one node. That node can be the one that
received them, or the leader of their shard, which costs one more transfer of the uncompressed rows.

## Method

`go test ./test/ingest -run '^$' -bench 'Flood/Native' -benchtime 1x`, with `maxForwardedBytes` set to 0 or to no limit. One
shard, one coordinator, `GOMAXPROCS=2` for each node, ext4, 32 connections over the three nodes, three alternating runs.
CPU time covers all four processes up to the last acknowledgement, so it leaves out the remaining merges. Other jobs
kept the load average of the 32-core machine above 45, so compare CPU time and parts, not rates.

| Rows per insert | Receiving node: CPU-s per million rows | parts | Leader: CPU-s per million rows | parts |
| --- | --- | --- | --- | --- |
| 100 | 45.3, 36.9, 41.2 | 3,800 | 22.0, 20.3, 20.2 | 1,270 |
| 1,000 | 6.06, 4.81, 5.02 | 1,520 | 3.71, 3.73, 3.53 | 555 |
| 3,000 | 2.79, 2.82, 2.38 | 790 | 2.46, 2.36, 2.27 | 450 |
| 10,000 | 1.68, 1.65, 1.76 | 470 | 1.29, 1.39, 1.66 | 220 |

I expected forwarding to lose at 10,000 rows. In CPU time on loopback it did not: half as many parts saved more than the
copy cost. It lost elsewhere. The leader built everything, so the shard took 2.2 to 2.8 million rows/s instead of 2.9 to
3.4, and the leader's peak memory doubled to 1.1 GiB.

## Choice

Forward up to 256 KiB of values, about 2,000 rows of `ads.events`. A real network costs about 3 ms of CPU per MB, which
I estimate at 0.4 CPU-seconds per million of these rows. That is well below the gain at 1,000 rows, and it cancels the
gain at 3,000.

## Combining

Both paths end in one queue for each table and shard. An idle queue starts a batch at once. A further concurrent batch
starts for each 4 MiB that waits, or after 20 ms (live lane) or 200 ms (bulk lane). `-bench Live/three`: 10,000-row
inserts on three pinned 2-core nodes, on tmpfs, three alternating runs.

| Variant | Parts | CPU-s per million rows | Million rows/s | Live p99, ms |
| --- | --- | --- | --- | --- |
| No combining | 4,100 | 1.33, 1.29, 1.33 | 4.3, 4.6, 4.5 | 71, 57, 74 |
| 4 MiB for each running batch (chosen) | 1,260 | 1.30, 1.10, 1.09 | 4.6, 5.4, 5.5 | 115, 72, 63 |
| 12 MB for each | 865 | 1.39, 1.22, 1.32 | 4.0, 4.5, 4.2 | 54, 60, 52 |
| 24 MB for each, and batches of 24 MB | 855 | 1.25, 1.17, 1.22 | 4.3, 4.8, 4.4 | 61, 54, 45 |

Larger batches were a wrong guess: with one batch at a time, a node waits for its commit instead of building.

Combining cannot help inserts that go to different tables. Each of those still pays for its own part and transaction.

## A forward that gets no answer

After 300 ms the receiving node makes its own attempt, which follows a failover, and leaves the forward running. Both
have one block ID. Cancelling the forward instead would discard the only answer that says whether the insert was a
duplicate. If the forward stays silent, a local refusal becomes "unknown", and a local "duplicate" is reported as plain
success, because the rows that it found can be the forward's.
