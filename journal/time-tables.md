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

## What stands in the way

| Obstacle | Measurement | What would remove it |
| --- | --- | --- |
| The network's CPU time | A row costs 3.6 µs of busy time on all machines. At the measured 8.5 ns for each byte between two of them, 1.6 µs is the network, against a limit of 1.4. | Only another network. Twice the limit needs the present cost with no idle time and no slow machine. |
| The write path | [3.2 times its limit](drain-cpu.md#roofline), and flat | |
| 1,280 connections that each wait for their answer | An insert passes nine stages, of which none has a quarter of its time. | A second registry transaction in flight, for the commit's 23%. Not built. |
| The slowest shard | It holds up to an eighth of the connections. | Building its parts elsewhere, which showed no gain above the noise |
