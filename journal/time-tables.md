# Where the time of the main job goes

## Questions for separate machines

1. On 120 two-core machines: what holds the rate at 30 million rows/s while the median node is a quarter idle? One machine cannot say, because a byte between its nodes costs almost nothing and no node is slower than another.
2. On 12 shards of such machines, one of them slowed: which rule for the start of a batch, and which node for its build, gives the highest rate? On one machine every node is saturated and a round trip is free.
3. The noise of those machines hid the answer. So on 40 shards, with the rules in rotation within one drain: which is fastest?
4. With 999 nodes on the 120 machines: do fewer and cheaper handshakes bring the resume under 10 s, and what is left in the profile?
5. On 4 shards of eight-core machines: is a shard within reach of 2.5 million rows/s, beside 1,000 queries a second and a frozen zone? Only then do all 40 run.
6. After the changes: what are the worst of three runs, the rollup, and the three losses with 999 nodes? And do 40 shards of eight-core machines reach 100 million rows/s?

## Method

[The reference drill](../docs/drill.md#on-separate-machines) with a wipe and `--degraded 15s --outage 15s`: 120 storage machines, 5 coordinators and 20 generators, 2 ms apart, with TLS.

| Figure | Source |
| --- | --- |
| Phases | `shards` in the drill's JSON. A shard has finished a phase when its three machines have. A generator has when its last backlog insert is acknowledged. |
| Busy, stolen and idle time; bytes | `/proc/stat`, `/proc/net/dev` and `/proc/diskstats` of every machine, each 2 s |
| The division of busy time | `process_cpu_seconds_total` and `lodestone_scheduler_slot_seconds_total` of every node, and a CPU profile and `perf record -a` of seven, for 10 s each |
| What inserts wait for | `lodestone_insert_stage_seconds_total` of every node |

### The limit

These machines' network is a tunnel that runs on their own cores. On three pairs of them, a plain TCP stream of 2 GiB cost 3.0 to 4.8 ns of CPU time for each byte sent, and 4.2 to 5.7 for each byte received.
A direct, synced write cost 0.11 to 0.23 ns, at over 1.6 GB/s. So CPU time is the only limit, and most of it is the network's.

| For each row | Bytes | ns, at the median costs |
| --- | --- | ---: |
| It arrives from its client. | 69 x 1.05, for the retries | 340 |
| It is sent to three replicas, because the node that receives it is in its shard only once in 40 times. | 3 x 42 | 1,080 |
| It is written three times, and once more after a merge. | 6 x 42 | 40 |
| Decoding, hashing, sorting, encoding and three merges, at [their own limits](drain-cpu.md) | | 220 |
| Sum | | 1,680 |

A shard has 6 cores, 60 million rows of backlog and 50,000 live rows a second. **The limit is 17 s.** It counts no TLS, no query and no log, and requires equal machines that are never idle.

## Before: 7a64445f

Zen 5 machines. All rows were verified.

| | |
| --- | --- |
| Time to current; the limit | **73.1 s**; 17 s. That is 4.3 times the limit. |
| Writes resume: half; 90%; last | 0.5; 0.8; 1.1 s |
| Replicas in sync | 2.4; 3.2; 3.7 s |
| Backlog acknowledged, by generator | 70; 71; 71 s |
| Current | 70.7; 70.8; 73.1 s. The long tail is 2.3 s. The rate also falls from 63 s, as connections finish their shares. |
| Live insert: median; p99 | 75; 304 ms |
| Dashboard query | 0.67; 8.2 s |
| Backlog insert: mean; longest | 0.31; 20 s |
| Until 71 s, the mean storage machine: computing | 25%. Its slots went to decoding and builds (0.27 cores), merges (0.27) and dashboard scans (0.24). |
| Sending and receiving | 33%: 28 in the tunnel and the kernel, and 5 in the server's system calls and TLS |
| On disk | 4% of CPU time, and 1% waiting. The disk was busy for 10% of the time. |
| Taken by other tenants | 7%, and up to 33% |
| Idle, because all 1,280 connections wait for an answer | 30%, and from 6 to 40% |
| Those connections wait for | The start of a batch 27%, two copies on disk 15%, a core to decode 13%, the commit 13%, the build 12%, input 6%, memory 6%, the choice of a replica 3%, a ticket 2% |
| Why the last was last | Slower machines. All three of shard 8 needed 2.5 to 3 times the mean slot time for the same rows, and were 6 to 8% idle. It held 199 connections on average, and no other shard over 35. One of its replicas was 130 parts behind with its merges. |
| Coordinators; generators | 50%; 58% idle |

So there are two limits at about the same rate. The slowest shard is saturated, and each connection needs it for every 40th insert. Without it, 1,280 connections with 0.27 s for an insert would reach 44 million rows/s.

## Rules for batches

The table suggested two remedies: less work for the slowest shard, and less waiting in the others. No gain exceeded the noise then. [One rule returned later](#the-idle-core-again). 8d983a14 has all but the last.

| Rule | 12 shards, one beside a busy loop: time to current, s; CPU-seconds per million rows | 40 shards: million rows/s in its windows |
| --- | --- | --- |
| As before | 56.8; 2.57 | 36.5, 34.6, 30.6, 28.5 |
| Hold a batch for up to 1 s while inserts wait for a core or for memory | 53.8; 2.45 | 36.3, 34.2, 35.0, 27.6 |
| That, and start it after 20 ms, or 50 on 40 shards, while a core is idle | 53.7; 2.65 | 39.7, 41.9, 34.9, 33.2 |
| The receiving node builds the part if both probed replicas have 12 MiB of inserts. | 50.5; 2.34 | 36.7, 33.8, 30.5, 21.6 |
| Hold, and let the next shard's replicas build for a saturated one | Not valid | 38.8, 40.0, 35.7, 30.1, 18.2 |
| Hold, and let one replica build at a time, for 100 ms | 71.9; 2.68 | Not run. It ignores which replica is slow. |

Each 12-shard figure is one run of 45 million rows for each shard. The same machines then took 58.7 s **without any queries**, so other tenants outweighed the rules.
A second series on them was lost: removing the previous data took longer than my fixed schedule allowed, and I returned the machines before their samples had been copied.

On 40 shards the rules therefore took turns within one drain of 180 million rows for each shard, for 10 s each and in mirrored order. The third rule's windows were earlier than the others', and 2 to 10% above their neighbors, for about 5% more CPU time.
The trend within that drain was larger than any difference, and was the real finding: [uneven batches defeated the merge planner](merge-selection.md#uneven-batches).

| Also tried on 12 shards, with the hold and without queries | Time to current, s | |
| --- | ---: | --- |
| 96 connections for each shard | 68.9 | Inserts were queued around the slow shard, and the smaller parts made the leaders pace them. |
| `GOGC=400` | 56.4 | 370 MB more memory |

While a shard was saturated, waiting less only moved the wait: every stage that computes or sends became slower by about as much.

## Eight cores: 9c674a97

4 shards of Zen 3 machines, and two generators, with `--rollup --backlog-rows 120000000 --live-rate 500000 --connections 64 --attempt-timeout 3s`. One zone was frozen from 22 to 34 s. Rows were not verified.

| Campaign queries a second | Result |
| --- | --- |
| None | 3.5 million rows/s for each shard, with the nodes 45% idle, and 2.8 million in the freeze. The backlog was acknowledged after 52 s, and current after 54 to 72 s. The tail was one merge of 83 million rows, which takes one core for 27 s. |
| 1,000 | **A collapse** to 0.25 million rows/s, until both generators ran out of memory. Descheduled scans counted as blocked, so up to 48 ran on 8 cores. Each waiting fragment opened a connection, and handshakes took 13% of the CPU time. |

## The idle core, again

[Cached aggregate states](dashboards.md) cut the scans from 0.24 to 0.05 cores. No shard was saturated after that, and the wait for a batch was a third of an insert's time. So I tried the third rule without its hold:
a relayed backfill starts its batch after 40 ms while a core is idle. **I had wrongly concluded that the idle time could not be used.** The runs are on one set of Zen 5 machines, in this order and not alternating, and all rows were verified.

| | Without: 84235ffa | With it |
| --- | --- | --- |
| Time to current, s | 60.0, 63.7 | 54.1, 59.1, 56.8 |
| CPU-seconds per million rows | 1.98, 2.02 | 1.98, 2.08, 1.98 |
| Parts that a node builds in a second | 9.8, 9.5 | 14.7, 14.6, 14.4 |
| Live insert p99 in the drain, ms | 286, 338 | 329, 432, 375 |
| Dashboard p99, s | 1.5, 1.6 | 1.9, 8.3, 1.7 |
| Idle time | 30, 32% | 22, 27, 26% |

It costs latency, and stays because the time to current matters most. The 8.3 s came with a saturated shard, around which inserts were queued.

## After: the worst of those three runs

| | |
| --- | --- |
| Time to current; the limit | **59.1 s**; 17 s. That is 3.5 times the limit, and 3.2 in the best run. The table before is of other machines. |
| Writes resume: half; 90%; last | 0.4; 0.7; 1.5 s |
| Replicas in sync | 2.7; 4.1; 6.9 s |
| Backlog acknowledged, by generator | 58; 59; 59 s |
| Current | 59.0; 59.0; 59.1 s. The long tail is 0.1 s. The first 3 s and the last 9 are below the plateau of 48 million rows/s, which costs about 6 s. |
| Live insert: median; p99 | 96; 432 ms |
| Dashboard query | 0.65; 8.3 s |
| Backlog insert: mean; longest | 0.25; 13 s |
| The mean storage machine: in the server | 33%. Its slots went to decoding and builds (0.40 cores, with preemptions), merges (0.34) and scans (0.08). In the table before, 27% of the server's time was its network and disk calls. |
| In the tunnel and the kernel, outside the server | 31% |
| Waiting for the disk | 1%. It was busy for 12% of the time. |
| Taken by other tenants | 8%, and up to 38% |
| Idle | 27%, and from 9 to 38% |
| The connections wait for | The commit 23%, two copies on disk 17%, the start of a batch 15%, the build 11%, a core to decode 10%, input 10%, memory 6%, the choice of a replica 5%, a ticket 4% |
| Why the last was last | Slower machines again. Those of shard 39 lost 13 to 28% of their time, and held 162 connections. No other shard had over 48. |

## 40 shards of eight-core machines

ee0d76a1, with the flags of the four shards above and 40 generators of 4 cores. The mean machine lost 10 to 18% of its time to other tenants. Neither run produced a report, so the rates are the nodes' `lodestone_inserted_rows_total`.

| Run | Million rows/s in each 6 s from the restore | Idle |
| --- | --- | --- |
| 1,000 campaign queries a second | 16, 11, 11, 9, 10, 9, 8, 4, 4, 4, 7, and then 0 | 19% at first |
| None, with 2,400 parts and one generator dead | 63, 63, 57, 42, 36, 37, 42, 52, 51, 46, 38. The zone was frozen from 22 to 34 s. | 45 to 66% |

**The first run collapsed, although overloaded nodes now refuse queries and bound their fragments.** One sampled node was saturated by queries before the restore, with 11 scans in its 8 slots and 800 waiting.
TLS handshakes took 18% of the servers' CPU time, and scans 30%. Inserts exceeded the clients' 3 s and were repeated, the live inserts queued without a bound, and at least 11 generators ran out of memory.
I had run this size without first repeating the four shards after those fixes, which would have cost a tenth as much.

In the second run half of the cores were idle, at under half the rate for each shard that four shards had reached. That is not traced. The timeout of 3 s may have caused repeats there too.

## 81409328 against 2788604b

One set of machines, in alternation, with the method above and `--steady 5s --degraded 12s --outage 10s --prepare-mib 8400`. Both builds had the later one's drill, and the same leader of etcd.
One replica of each shard was down from 10 s before the wipe until 5 s after it. The rows of 2788604b were verified, and those of 81409328 were not. The limit was not measured again.
Each column is the worst of three runs, and [Performance](../docs/performance.md#120-two-core-machines) has all six. [Another entry](time-to-current.md) has the attempts.

| | Before: 81409328 | After: 2788604b |
| --- | --- | --- |
| Time to current; over the limit of 17 s | **74.7 s**; 4.4 | **65.6 s**; 3.9 |
| Writes resume: half; 90%; last | 0.5; 1.0; 1.3 s | 1.3; 1.9; 2.2 s. A replica is behind, so [the checkpoint comes first](bugs/LOSS-207.md). How much of the rise that is was not measured. |
| Replicas in sync | 3.0; 6.0; 7.5 s | 2.8; 4.3; 10.2 s |
| Backlog acknowledged, by share | 71.6; 73.1; 74.3 s | 57.6; 58.0; 58.3 s |
| Current | 74.5; 74.6; 74.7 s | 58.5; 58.5; 65.6 s. The long tail is 7.1 s, and was 0.2 and 1.7 s in the other runs. |
| Connections end: first; median; last | 49; 65; 74 s | 47; 55; 58 s |
| Plateau, million rows/s | 38.2. The other runs had 43.1 and 42.5. | 46.0. The other runs had 44.0 and 43.5. |
| Live insert: median; p99 | 111; 615 ms | 107; 375 ms |
| Dashboard query | 0.60; 2.5 s | 0.48; 2.0 s |
| The mean storage machine: in the server | 36% | 38% |
| In the tunnel and the kernel, outside the server | 31% | 33% |
| Waiting for the disk | 1% | 1% |
| Taken by other tenants | 11%, and up to 46% | 10%, and up to 31% |
| Idle | 22%, and from 1 to 37% | 17%, and from 2 to 27% |
| Busy time of all machines for a row | 4.2 µs. The other runs had 3.9. | 3.7 µs. The other runs had 3.9. |
| A backlog insert waits, in ms | Commit 69, a core to decode 49, two copies 49, its batch 38, the build 33, input 27, a ticket 13, a replica 13, memory 3 | A core to decode 63, commit 53, the build 37, copies 32, its batch 16, a builder 12, a ticket 12, input 11 |
| Why the last was last | Slower machines. Four shards held 76 to 147 connections each, and the median one 17. | No shard held over 36 connections, and the median one 27. One generator's shards were current 7 s after the backlog, which was not traced. |

### Eight cores

12 shards show the fault of [the 40](#40-shards-of-eight-core-machines): half of the cores are idle, at 2.5 million rows/s for each shard. These are single runs on 36 eight-core machines, with `--rollup --loss none --parts 300`,
`--backlog-rows 120000000 --live-rate 500000 --connections 64 --attempt-timeout 3s`.

| | 81409328 | 08f7748e | That, beside 1,000 campaign queries a second |
| --- | ---: | ---: | ---: |
| Backlog acknowledged; current, s | 65; 71.0 | 51; 60.6 | 58; 64.4 |
| Plateau of a shard, million rows/s | 2.5 | 3.0 | 2.8 |
| Idle | 50% | 48% | 44% |
| A backlog insert waits for the commit, ms | 93 | 32 | |
| For two copies; the third; merges | 65; 17; 12 | 39; 42; 32 | |
| Connections of the slowest shard, and of the median one | 563; 49 | 151; 59 | |
| Live insert p99 of the median generator, s | 2.4 | 0.7 | 1.0 |
| Rows verified | No | No | Yes: 5.5 billion on 36 replicas |

No insert waited for a core. Two things took the time. The commit waited for etcd, whose followers lost up to 59% of their time, and which [scrapes stalled](bugs/HANG-620.md). Both costs grow with the cluster, which four shards had hidden.
And the slowest shard has a machine that loses a third of its time, so inserts wait for its copy and its merges. Its tunnel has one thread, which may be why its idle cores do not help. The second cause remains.

The queries were all answered before the drain, and only 150 a second in it. 2c84674d has since let them use idle cores, which was not measured there.
**All 40 shards did not run.** Twelve predict at most 94 million rows/s until current, and nowhere near the 1,000 queries.

## What stands in the way

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| Idle time is too small | At the present cost of a row, machines that are never idle would take 0.81 of the time of 2788604b, or about 0.72 of that of 81409328. | Less CPU time for a row |
| The network's CPU time | The tunnel and the kernel outside the server take 46% of the busy time, and the server's sockets and TLS about a sixth more. A row's bytes can fall by at most 12%. | Only another network |
| The write path | [No function has over 1.7% of a machine.](time-to-current.md#what-a-row-costs) Kernels that are 10 to 20% faster changed the whole by less than the noise. | |
| 1,280 connections that each wait for their answer | Batches of two or three inserts keep 83% of the cores busy. Larger ones leave more idle, and smaller ones cost more. A call between two nodes takes 12 ms there, on a network of 2. | More connections, which the workload fixes |
