# One admission for the queries of a cluster

**Problem.** On 40 shards of two-core nodes, 100 queries a second cut a drain from 35 to 10 million rows/s, and nearly none was answered ([HANG-200](bugs/HANG-200.md)). Each node refused on its own, after the
fan-out, and only when scans waited for slots. Planning, small scans, messages and the encoding of results were not counted at all ([HANG-300](bugs/HANG-300.md), [HANG-207](bugs/HANG-207.md)).

**Choice.** [The manual](../docs/scheduling.md#the-start-of-a-query) has the rules. They replace the refusal of statements and of fragments by waiting scans, the two admission stages of a scan with their timeouts, and the exemption of small scans.

1. Each node has one queue, in which a query waits before it costs anything.
2. Queries leave it within a token bucket of CPU time, which refills at a fifth of the cores beside a backfill.
3. The length of the queue gives a threshold of priority. The share of admitted queries is exp(-threshold).
4. Coordinators apply the highest threshold before the fan-out.

The random priority and the threshold that the caller learns are those of WeChat's DAGOR. Its controller, which changes the threshold by a few percent in each window, is not used.

## Options that were rejected by reasoning

| Option | Why not |
| --- | --- |
| Only lower weights for queries | A drain that waits for the network loses to queries without ever waiting for a slot, and most of a small query's cost is outside the slots. |
| A token bucket that refuses, without a queue | It would refuse a single client that waits for each result, whenever a backfill runs. A queue slows that client instead. |
| A threshold that integrates the overload | It needs many windows to reach a tenfold overload, and as many to leave it. The queue is already the integral of arrivals less starts. With an exponential share, the loop's time constant is 0.4 s at any overload, and no state outlasts the queue. |
| Thresholds only in the replies | Of 120 coordinators that together admit 25 queries a second, each gets a reply every 5 s. So the node with the highest threshold also calls its coordinators. |
| A limit on the queries of each coordinator | Even one for each of 120 coordinators is 40 fragments on every node. |
| The CPU time of a thread in place of slot time | Go has none for a goroutine. Slot time also includes what a busy host steals, so a slow node admits less. |

## What went wrong on the way

These are single runs on a machine with a load average of about 80 on 32 cores.

| First version | What happened | Change |
| --- | --- | --- |
| A statement waited in its coordinator's queue by age, like a fragment. | 8 shards on 3 cores, 800 queries a second: 2,000 timeouts in 14 s. By reading, the backlog was spread over the coordinators' queues, and each tolerated its own burst. | Statements precede fragments. |
| They did so without bound. | On one shard some answers took 15 s. By reading, redirected fragments never reached the front. | The lead is 3 s. |
| A queued query was never refused. | The same 8 shards from idle to 1,600 a second: 400 to 550 queries in each queue, and 917 timeouts. | A flood evicts the lowest priorities: no timeout, and 575 answers in place of 81. That run also had warm connections. |
| Eviction only above the size of a burst | When a drain began, the capacity fell from 600 to 38 a second, and the queue that had been right took 12 s. | Once more than a burst has been offered, the limit is a time. The median became 2.3 s. |
| Only arrivals were evidence of a flood, and the rate of starts was a moving average. | A burst of 600 a second on 2 shards left 200 in each queue. The highest threshold then stopped all arrivals, and the queues needed 6 s to become short. | A node's own refusals count too, and the budget gives the rate at once. It took 3 s, and the drill was normal 1 s after the burst. |
| Only the class `bulk` lowered the share. | A slow drain of 4 shards had almost no slot time in `bulk`, and up to a quarter in `live`. | Three tenths of `live` count. The gain was not measured. |
| Redirects followed the speed of merges alone. | One replica of three had an empty queue, but refused queries for the others' thresholds. | Replicas with a queue compare their delays. The gain was not measured. |

The first version also ran on 120 two-core machines, with raw rows, 10 queries a second, and 1,000 a second for 25 s. The drain kept 87% of its rate, live inserts had a p99 of 0.67 s, and no leader changed. But:

| Observed | Cause, from the nodes' metrics | Change |
| --- | --- | --- |
| 1,104 admitted queries exceeded their client's 15 s, and refusals lasted for 33 s after the burst. | The onset put up to 480 fragments in a queue that started 13 a second. The timer was only 2 ms late, and slow machines were not the cause. | The eviction above |
| At 10 a second, one node started 8 fragments a second and another 1. | Redirects by speed. A fragment held a slot for 35 to 70 ms, so 8 are the whole budget. | The comparison of queues above |
| The dashboard's own 2 queries a second had a p99 of 50 s. | They were refused like the flood, and retried. | Rare shapes get a higher priority. |
| Afterwards long queries held 1.5 of 2 slots on the median node, and `bulk` fell from 0.43 to 0.23. | The budget counted only the first 100 ms, and the queue was empty. | A second bucket limits their weight and slots. |

A second run had the eviction and the comparison of queues, and a burst of 3,000 attempts a second. The drain kept 84%, but admitted queries still took 8.7 s, and refusals lasted for 23 s:

| Cause, from the nodes' metrics | Change |
| --- | --- |
| A node started 5 fragments a second, and a threshold of 5 needed 8 + 4 × 5 waiting ones. The minimum counts were meant for faster queries. | In a flood they are 2 and 1.5. |
| After the burst, two to six slow nodes with 1 to 4 starts a second kept the threshold of the cluster at 4. | A waiting fragment looks for a shorter queue twice a second. A node whose fragments go elsewhere announces no threshold. |
| A slow node had passed its builds on, so it saw no backfill and gave queries 1.5 of its 2 slots. | Received parts count too. |

A third run had 12 shards of eight-core nodes with the rollup, and 1,000 queries a second. It answered 983 a second before the drain, and only 150 in it, with a median of 1.7 s. The drain kept 96%, and the nodes were 44% idle.
The share therefore now rises while more than a quarter of the machine is idle. The two-core nodes had 18% idle in a flood, so it should leave them alone. That change was checked only in the simulation and on one machine.
There it first counted the CPUs outside the nodes' affinity as idle, and a drain kept 59%. With only their own CPUs, two pairs of runs took 10.8 and 37 s, against 10.8 and 44 s without the change and 7.1 and 24 s without queries, on a very busy machine.
One shard set the threshold there. Its fragments cost 30 to 100 ms against a median of 15 to 35 ms, and why is not known.

24 nodes on 3 cores each believe that they have two, and their slots are nearly idle while the kernel's run queue grows. The lateness of a timer shows that, and is charged to each query that has company.
A single client pays nothing, because otherwise a busy machine would limit it to 20 queries a second.

## Measurements

`TestFloodIsAnsweredAtCapacityAndEnds` runs the schedulers of up to 40 nodes on a simulated clock. One node is half as fast, and coordinators learn its threshold 50 to 150 ms late.

| Capacity, queries a second | Flood | Answered, of the capacity | Latency of the admitted, s |
| --- | --- | --- | --- |
| 100, beside a backfill | 10x | 1.00 | 1.1 to 1.3 |
| 100, beside a backfill | 50x | 1.00 | 1.8 to 2.0 |
| 8, beside a backfill, 40 shards | 10x | 1.00 | 0.7 to 1.8 |
| 5, beside a backfill | 200x | 1.00 | 2.0 to 3.2 |
| 500 | 10x | 1.00 | 1.2 to 1.3 |
| 2, of 1 s each | 10x | 1.01 | 8 to 15 |

| Real processes, one run each | Without the flood | With it |
| --- | --- | --- |
| One shard of one-core nodes with the rollup, 1,500 queries a second: time to current, s | 29.3 | 30.8 |
| 4 shards on 6 cores with the rollup, 600 a second | 22.9 | 26.3 |

Against the build before, on two shards without inserts: 3,000 lookups of one client took 10.4, 11.7 and 12.0 s in place of 11.7, 10.3 and 12.7 s. Of 200 simultaneous scans of 25 ms on each shard, none was refused in two runs, where 8 and 0 had been.

## Limits

- A flood whose queries all differ in shape refuses those of every user alike.
- An admitted query waits for 1 to 3 s under overload. Queries of a second each wait far longer. Up to 63 of them delay no lookup ([HANG-710](bugs/HANG-710.md)), and more do ([HANG-711](bugs/HANG-711.md)).
- The costs of messages are constants, not measurements.
- The first second of a flood is admitted as a burst. On 24 nodes that share 3 cores, a step to 16 times the capacity delayed some inserts by 5.8 s.
- `numbers()` and system tables are outside the queue and the budget, and the coordinator's steps outside the slots ([HANG-712](bugs/HANG-712.md)).
