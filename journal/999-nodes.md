# What broke at 120 and at 999 nodes

`docs/performance.md` has the hardware and the last figures. Every figure here is one run.

## 999 nodes: the rate of a restore

333 checkpoints of 455 kB are 150 MB. The pace was 64 MiB/s, from a measurement on loopback.

| Wipe | Pace | Resume: median, slowest | Transactions: median, most | Undamaged table p99 | Live p99: steady, drain | Query p99 | Current | Peak MB: node, coordinator |
| --- | --- | --- | --- | ---: | --- | ---: | ---: | --- |
| 1 | 64 MiB/s | 3.5, 6.1 s | 3, 8 | 1,095 ms | 991, 979 ms | 4.3 s | 23.7 s | 590, 1,656 |
| 2 | 64 MiB/s | 7.1, 9.7 s | 14, 22 | 5,919 ms | 688, 997 ms | 5.3 s | 23.6 s | 469, 1,854 |
| 3 | 20 MiB/s | 7.3, 10.1 s | 3, 7 | 707 ms | 147, 987 ms | 4.0 s | 20.0 s | 447, 1,072 |

Wipe 1 looked good by accident: its generators were late by different amounts, which spread the commands over 2 s. In wipe 2 they came
together. The ensemble wrote about 30 MB/s, requests timed out and were sent again, and candidates gave up and claimed again. A third of
the rate resumes as soon and spares the other tables, so 20 MiB/s was chosen (af4f5ba). It costs 40 shards 0.6 s on paper; the measured
time was 1.68 s before and 1.70 and 1.51 s after. etcd kept its leader in all three, and the replicas fetched 0.99 to 1.00 of what they lacked.

The goal of 5 s is out of reach while a shard must write its checkpoint before it resumes. A shard could publish an empty base first and
the checkpoint later, but then the registry alone no longer proves a history. That was not built.

## The first query after a start

Pruning a partition needed the footer of each of its parts, and every query that arrived meanwhile read them all again.

| Change | Effect |
| --- | --- |
| One reader for each partition (5b037cb), with the background preload | 999 nodes, steady query p50 9.1 s to 0.52 s. The two were not measured apart. |
| Bounds from the partition ID, for daily and monthly keys | 120 nodes, cold start: query p90 13.5 s to 3.4 s, current 92.4 s to 81.7 s. The p99 stayed: 18.3 s and 18.5 s. |

The second change was expected to fix the p99. But the campaign report filters on `event_date`, a materialized column, and not on the
key's `event_time`. Deriving its bounds too was at first rejected, because the expression of a column could be altered. That was wrong:
there is no `MODIFY COLUMN`, a column ID is never reused, and no insert can supply a materialized column. So `MATERIALIZED toDate(time)` now gets
bounds too. The TTL check, which read every footer on each leader, uses them, and the preload starts with the newest partitions. Storing each
partition's ranges in the journal would cover every column, but was not built.

With those three changes together, on one machine with 30,000 parts outside the page cache, the first report over 7 days took 0.58, 0.70 and 0.55 s,
against 3.42, 4.18 and 3.13 s in alternating runs. At 120 nodes the cold start's query p99 fell from 18.5 to 5.1 s, which still misses the target.
Its time to current was 96.2 s against 81.7 s, and its CPU time 3.68 against 3.26 s per million rows. Simulations ran on 30 other machines of that cluster
meanwhile, which is my unconfirmed explanation: the wipe on the same machines, without them, took 75.0 s and 2.75, against 80.6 s and 3.08 before.
That wipe's first verification reported 1,320 violations, because I gave it the record of the cold start, whose partition I had dropped. With the right records it passed.

The first cold start at 120 nodes, without the bounds, also had: writes resumed in 6.8 s, 10 transactions and 532 kB per shard, live p99 85 ms
when steady and 556 ms in the drain, and 1,594 MB on a node. All replicas were verified.

A listing of `system.parts` formatted 30,000 names under the group's mutex, for about 150 ms in a profile. It now formats them after it.

## 999 nodes: shard 1 in a cold start

In a cold start, 332 shards resumed within 15 s and shard 1 after 32.7 s. It hosts the catalog, which every node asks when it starts.

**Wrong guess: the retries.** Each node asked three replicas every 20 ms, so the interval was made to grow with the cluster. On 2-core machines with 8 nodes
each and 80 parts, shard 1 then had a leader after 24.7 s, over 21 s, 9.4 s and 9.2 s. Without the change it took 4.8 s and 7.7 s, and once
it did not answer for over 70 s. The other shards needed 3 to 6 s. The change bounds the request rate and was kept, but it is not the fix.

**Cause: TLS handshakes.** A profile of shard 1 had 68% of its time in them. A call that finds no idle connection opens another one, and a
call or a handshake that times out closes its connection, so an overloaded node receives ever more of them. Its three replicas then miss
each other's votes, and a lost registry needs all three.

This is not fixed. The candidates are to spread the nodes' reconnections over time, and to limit the handshakes in progress for each pair of nodes.

The cold start could not be repeated on the present build. On one machine with 26 cores, even a light `--secure` drill of 999 nodes overloaded it.

## 120 nodes: stalls after the etcd leader is killed

The median shard stalled for 0.7 s, and some for 1.9 s. The chart shows that the long stalls came 5 s after the kill, when the shards handed
their leaderships back. 13 of 41 leader changes took 1.4 to 1.5 s and the others under 0.35 s. A follower does not use etcd, so it had not
noticed that its member was dead, and its first read had the timeout of a full read. A store that has been idle for 5 s now probes first.
On one machine with a dead member, five leader changes took at most 1,273 ms before and 65 ms after. It was not repeated at 120 nodes.

## Runs that are not valid

- A second cold start at 999 nodes began 3 minutes behind its schedule, because a failed build had skipped the step that sets the start time.
  It reported one dropped batch as present on each replica. The drill had marked the batch dropped before the `DROP`, which never ran; it now marks it afterwards.
- Two cold starts with 80 parts overlapped the table's setup. The first ended before its `DROP`, and the second dropped that partition, so 951 replicas
  reported exactly that batch of the first run as lost, and the column that was never added as missing. There was no other violation. Shard 1's generator did not finish its verification.
- A steady run at 33,300 inserts a second lost one generator to timeouts. It had started 3 s late and opened thousands of connections. The other seven, whose
  shards were on the same machines, had no error and a p99 of 2.3 s, so the generator is the likely cause. All replicas were verified.
- A flaw of every run with 30,000 parts on 999 nodes: the layout gave all nodes of a machine the same preferred leadership, so a third of the machines led every shard of a table.

## Every process on one machine

Commit cc0f649, on 24 of 32 cores and a tmpfs, with 5 coordinators, beside a run of the history check. Both drills passed, with every
replica verified. They show correctness under overload, and not the targets.

| `lodestone drill` with | `--shards 40 --parts 8000 --backlog-rows 500000` | `--shards 333 --parts 240 --backlog-rows 20000` |
| --- | ---: | ---: |
| Other flags | `--part-rows 10 --live-rate 2000 --live-batch-rows 200 --lag-rows 20000 --connections 4 --second-table` | `--part-rows 10 --node-cores 1 --live-rate 100 --live-batch-rows 100 --lag-rows 1000 --connections 1 --query-rate 0.5` |
| Writes resume, and time to current, s | 1.1, 10.3 | 49, 80 |
| Registry transactions per shard | 3 | 15 |
| Live insert p99, steady and in the drain, s | 0.09, 2.6 | 21, 32 |
| Elections in etcd | 0 | 3 |
| Threads on the machine | 3,018 | 16,149 |

With 999 processes the load average was near 1,000, so that run measures the lack of cores.
