# The main job on 120 machines

## Questions

One machine with 32 cores holds about five shards at their real rate. They share one disk, and a byte between two nodes costs almost nothing. So it cannot answer these:

1. With 40 shards and clients that name none, do inserts still combine, and does flow control hold a steady rate without refusals? 76083bc took 141 s, with 207,000 refusals.
2. Does passing a compressed request to its shard pay when the network costs CPU time?
3. Is direct I/O a gain on a disk for each node, and does it keep every saved row through a power loss?
4. Do the five large queries finish on the drill's 3.4 billion rows?

The first and the last need all 40 shards: 120 storage machines with 2 cores, 5 coordinators and 20 generators with 4. 76083bc runs once on the same machines.

The same machines then run 999 nodes, which saturate one machine even when idle: do writes resume within 10 s with TLS, and what does a query over 333 shards cost?

## The run of d36fd5a3

[Performance](../docs/performance.md#120-machines-with-ordinary-clients) has its figures.

- **Flow control holds.** The rate stayed between 32 and 42 million rows/s for about 60 s, and no insert got code 252.
- **The slowest machines set the rate.** The median node spent 26% in user code, 33% in the kernel and 8% in soft interrupts, and was 27% idle. Three had under 5% idle time, with 15 to 29% stolen.
  The next gains are fewer bytes and system calls, and moving builds and scans off a shard's slowest replica.
- **The lagging replicas lacked only 32 MB**, because they started before the wipe and caught up. The reference drill has them lack a million rows each, so this run is easier.

| Query on 3,366,296,160 rows, without live inserts | Seconds |
| --- | ---: |
| `uniq(user_id)` by campaign | 27.9 |
| `uniqExact(user_id)` | 12.2 |
| `count() - uniqExact(event_id)`, which was 0 | 35.4 |
| Top users | 16.8 |
| Top URLs | 15.6 |

**Not run:** 76083bc on the same machines, the build without the relay, and 999 nodes. The machines were lost before those runs. The 141 s of 76083bc are from other machines, so they give no ratio.

## Direct I/O

Two shards on six two-core machines, with 10e06720 and `drill load --reference --loss none`.

| 30 million rows for each shard, alternating | Direct I/O and recycled files | `limits.disable_direct_io` |
| --- | --- | --- |
| Time to current, s | 23.9, 26.9, 24.9 | 28.6, 30.8, 25.5 |
| CPU-seconds per million rows | 1.86, 1.96, 1.97 | 2.13, 2.15, 2.05 |

It won each pair, and stays on. In a drain of 60 million rows for each shard, all six machines lost power three times, and one alone twice. Every replica then held exactly the saved rows.
That power loss drops unsynced buffered writes and keeps direct ones, so it cannot show a missing sync after a direct write.
