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

It was current after 71.9 s, with 2.55 CPU-seconds per million rows. Writes resumed after 2.8 s. The live p99 was 176 ms, and 376 in the drain, and the dashboard p99 2.7 s.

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

## The second set of machines

Further questions: does a slow machine set the pace, what does the insert queue cost and gain at 40 and 333 shards, and how long does a zone stall a shard?
These machines were more contended: the median lost 10 to 14% of its time, and the worst 65%. [Another entry](earlier-measurements.md#120-machines-with-ordinary-clients) has the final figures.
Each row is one reference drill with a wipe, in which the lagging replicas lacked about 2 GB.

| Build | Change | Time to current, s | Resume, s | CPU-s per million rows | Dashboard p50; p99, s |
| --- | --- | ---: | ---: | ---: | ---: |
| 76083bc | | 217.8 | 4.3 | 6.77 | 2.3; 16.8 |
| 67d36b3c | | 126.2 | 3.7 | 3.92 | 1.5; 5.4 |
| 67d36b3c | Without the relay | 108.0 | 4.7 | 3.69 | 1.6; 7.2 |
| bda6af8f | [Slow replicas](slow-replicas.md), and [the queue](insert-queue.md) with slowness by latency | 116.1 | 3.5 | 4.05 | 5.4; 23.4 |
| e9b06a67 | Slowness by rate; [writes before the checkpoint](partial-checkpoint.md) | 127.5 | 2.8 | 4.50 | 6.0; 40.4 |
| 4ca0f3ca | No bypass of a leader that waits for merges | 117.2 | 2.7 | 3.57 | 1.7; 10.6 |
| 4ca0f3ca | With the rollup | 136.7 | 1.8 | 3.78 | 2.8; 17.1 |
| 331226eb | Deliveries first; later probes | 121.7 | 1.6 | 3.58 | 0.8; 3.0 |

The time to current of these builds differs by no more than the machines do. The rate stayed near 30 million rows/s in all of them, and the cause of that plateau is not traced.
The generators and coordinators were contended too.

A drain with faults ran twice. A frozen zone halved the rate both times, and a killed one left 80% and 71%. On bda6af8f the longest stalls were 2.4 s for the freeze and 2.8 s for the kill.
On f4c29138 they were 7.6 s and 1.6 s. The 7.6 s were in one shard, began 5 s into the freeze, and are not traced.

The executables called 4ca0f3ca and 331226eb here were built before those commits were rebased, so they lack a few minutes of other changes.

Runs without a full verdict:

- 76083bc's rows were not verified.
- In the run of e9b06a67, one generator started 21 s late and inserted two batches after the drop that was to remove them. The check reported those, and nothing else.
- The rows of the rollup run were verified, but the next run began before its groups were compared.
- With 999 nodes, the first rollback had too short a degraded stage. The next cold start and rollback lost their first generator to a `DROP PARTITION` that stayed pending on a starved machine.
- A wipe of 999 nodes with 30,000 parts **failed** on fc1e8982, and a cold start on 331226eb, both from the queue's probes. The first also answered new inserts as duplicates. That wipe was not repeated after the fixes.

| Query on 3,638,768,680 rows, beside live inserts | Seconds |
| --- | ---: |
| `uniq(user_id)` by campaign | 56.7 |
| `uniqExact(user_id)` | 26.7 |
| `count() - uniqExact(event_id)`, which was 0 | 64.7 |
| Top users | 42.7 |
| Top URLs | 28.9 |

## Where the time goes

The next question for the same 145 machines: what holds the rate at 30 million rows/s while the median node is a quarter idle? [The time tables](time-tables.md) answer it.

## Direct I/O

Two shards on six two-core machines, with 10e06720 and `drill load --reference --loss none`.

| 30 million rows for each shard, alternating | Direct I/O and recycled files | `limits.disable_direct_io` |
| --- | --- | --- |
| Time to current, s | 23.9, 26.9, 24.9 | 28.6, 30.8, 25.5 |
| CPU-seconds per million rows | 1.86, 1.96, 1.97 | 2.13, 2.15, 2.05 |

It won each pair, and stays on. In a drain of 60 million rows for each shard, all six machines lost power three times, and one alone twice. Every replica then held exactly the saved rows.
That power loss drops unsynced buffered writes and keeps direct ones, so it cannot show a missing sync after a direct write.

## 999 nodes after the cheaper connections

[Performance](../docs/performance.md#999-nodes) has the three verified runs. The wipe's generators started 45 s behind my schedule, so no replica was down while the lag rows were written.
An earlier wipe on Zen 3 machines kept its schedule, and resumed in 3.2 s, but its rows were not verified.

One start of a new cluster on the same machines never finished its setup. Its log names the table of the previous cluster, which had the same cluster file, so a node had probably
heard that catalog from a process that my script had not killed yet. The empty disks then refused to serve it, as they should.
