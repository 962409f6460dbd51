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

The table suggested two remedies: less work for the slowest shard, and less waiting in the others. **None of these rules was kept**, because no gain exceeded the noise. 8d983a14 has all but the last.

| Rule | 12 shards, one beside a busy loop: time to current, s; CPU-seconds per million rows | 40 shards: million rows/s in its windows |
| --- | --- | --- |
| As before | 56.8; 2.57 | 36.5, 34.6, 30.6, 28.5 |
| Hold a batch for up to 1 s while inserts wait for a core or for memory | 53.8; 2.45 | 36.3, 34.2, 35.0, 27.6 |
| That, and start it after 20 ms, or 50 on 40 shards, while a core is idle | 53.7; 2.65 | 39.7, 41.9, 34.9, 33.2 |
| The receiving node builds the part if both probed replicas have 12 MiB of inserts. | 50.5; 2.34 | 36.7, 33.8, 30.5, 21.6 |
| Hold, and let the next shard's replicas build for a saturated one | Not valid | 38.8, 40.0, 35.7, 30.1, 18.2 |
| Hold, and let one replica build at a time, for 100 ms | 71.9; 2.68 | Not run. It ignores which replica is slow. |

Each 12-shard figure is one run of 45 million rows for each shard. The same machines then took 58.7 s **without any queries**, so other tenants outweighed the rules.
A second series on them was lost: my fixed schedule started most runs before their table existed, and I returned the machines before their samples had been copied.

On 40 shards the rules therefore took turns within one drain of 180 million rows for each shard, for 10 s each and in mirrored order. The third rule's windows were earlier than the others', and 2 to 10% above their neighbors, for about 5% more CPU time.
The trend within that drain was larger than any difference, and was the real finding: [uneven batches defeated the merge planner](merge-selection.md#uneven-batches).

| Also tried on 12 shards, with the hold and without queries | Time to current, s | |
| --- | ---: | --- |
| 96 connections for each shard | 68.9 | Inserts were queued around the slow shard, and the smaller parts made the leaders pace them. |
| `GOGC=400` | 56.4 | 370 MB more memory |

**Wrong guess: that the closed loop was the limit and the idle 30% could be had by waiting less.** Every stage that computes or sends became slower by about as much as the wait became shorter. With two cores, one of them half used by the network, little of that idle time can be used without a queue.

## Eight cores: 9c674a97

4 shards of Zen 3 machines, and two generators, with `--rollup --backlog-rows 120000000 --live-rate 500000 --connections 64 --attempt-timeout 3s`. One zone was frozen from 22 to 34 s. Rows were not verified.

| Campaign queries a second | Result |
| --- | --- |
| None | 3.5 million rows/s for each shard, with the nodes 45% idle, and 2.8 million in the freeze. The backlog was acknowledged after 52 s, and current after 54 to 72 s. The tail was one merge of 83 million rows, which takes one core for 27 s. |
| 1,000 | **A collapse** to 0.25 million rows/s, until both generators ran out of memory. Descheduled scans counted as blocked, so up to 48 ran on 8 cores. Each waiting fragment opened a connection, and handshakes took 13% of the CPU time. |
