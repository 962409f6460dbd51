# Attempts at a shorter drain

## Questions for separate machines

1. On 8 shards of two-core machines: which functions, packets and waits make up a row's cost, outside the server too? On one machine a byte between nodes is almost free, and a round trip takes no time.
2. On 40 shards, where the slowest machines and the number of connections matter: what does each change of the insert path gain, and why do the connections end so far apart?
3. There too: the time to current against 81409328, the table of overload, a zone's power loss, and a wipe of 999 nodes on the new transport.
4. On the smallest cluster of eight-core machines that shows it: why does the rate for each shard halve while cores are idle?

[The time tables](time-tables.md) have the final runs and the answer to question 4, and [the admission of queries](query-overload.md) the floods. This page has the attempts on the insert path.
**The target of 0.70 times the time of 81409328 is missed.**

## Method

Unless a row says otherwise, a figure is one run of `drill load --reference --loss none`, without a verification. A plateau is the mean from the fourth second until 88% of the rows.
Variants that rotated did so every 4 s within one drain, and the first second of each turn is left out. The 40 shards of this page lost 12 to 16% of their time to other tenants, and their worst machines half.

## What a row costs

`perf record -a -g` on eight machines of 8 shards, at 10.9 million rows/s with both builds. In percent of the machine:

| | 81409328 | With the changes of this page, of [the transport](peer-transport.md), [the commit](commit-latency.md) and [the kernels](merge-and-build-cpu.md) |
| --- | ---: | ---: |
| The machines' tunnel | 21.9 | 21.2 |
| The server's sockets, TLS and scheduler, with the decoding and staging that read from them | 25.0 | 25.7 |
| Merges | 10.3 | 9.2 |
| Builds | 4.2 | 4.5 |
| The log: state machine, journal and etcd's client | 6.7 | 6.8 |
| Dashboards | 1.8 | 1.9 |
| Idle | 24.4 | 25.2 |

No function of the server has over 1.7%. A node has 24,000 context switches and 3,000 packets each way in a second, of which about 1,500 are full. The processors have AVX-512, where the new kernels gain least.
Both builds were current after 29.7 s. No shard of those eight was saturated for long.

## One builder for each interval

**Before.** An origin probed two replicas, and chose the one with fewer outstanding bytes. Each replica then waited up to 40 ms for further inserts, of which it got a third.
Equal outstanding bytes give a replica that is ten times slower a third of the shard's connections. And a shard with three slow machines held 180 to 300 of the 1,280.

**Now.** The shard's first reachable replica names one builder for all inserts of an interval, in one call. The builder starts its batch when the interval has ended and its inserts are decoded.
The dispatcher chooses by the slot time for a decoded byte, times one plus the demand for slots. Each request carries that cost for its origin, and the cheapest origin builds if the replicas cost 2.2 times as much.
The input follows the request at once, unless the builder has 32 MiB.

**Wrong guess: that large batches would pay.** The log and the staged files cost about the same for any part, so I expected parts of 100,000 rows to save a quarter of the CPU time.
They saved none that I could measure. One node takes a batch through decoding, build and two copies in turn, so a shard needs about ten batches in progress to keep six cores busy.

| Interval, of the latency | Parts of a node in a second | Million rows/s | Idle | Time to current, s |
| --- | ---: | ---: | ---: | ---: |
| 81409328, with a quiet leader of etcd | 14.8 | 40.7 | 21% | 79 |
| A quarter, with a contended leader | 8.7 | 34.4 | 30% | 91 |
| A sixth, with the weight 32 for backfills and a contended leader | 12.8 | 39.8 | 22% | 73 |
| In rotation: a sixth; a twelfth; none | | 39.8; 41.9; 40.4 | 21; 18; 17% | |

A tenth is kept. What the dispatcher gains is balance. In the final runs no shard held over 40 connections, against 179 and 205. The connections ended within 11 to 12 s of each other, against 23 to 25, and the rate fell for 4 s instead of 17.
The choice of builders, the single call and the early input were not measured apart. It costs 4% more bytes for each row, for the third copy of a part that another shard builds. Its first version had [a bug](bugs/HANG-700.md).

**Why the connections ended far apart.** Each visits the slowest shard a random number of times, and waited there for over a second. The last ones did not get faster while that shard was still saturated.
On the machines of this page, a generator that lost 40 to 60% of its time also ended 6 to 10 s after the others.

## Tried and dropped

| Option | Million rows/s with it; without |
| --- | --- |
| The weight 32 for backfills, in place of 4 | 41.9; 40.7 in one drain, and 38.5; 39.6 in another |
| A timer slack of 500 µs for all threads | 41.8; 41.9 |
| A kernel time slice of 0.1 ms for all threads | 38.5; 38.4 |
| That, with 4 ms for builds and a nice value of 12 for merges | 38.5; 38.4 |
| A nice value of 12 for builds and merges | 39.7; 38.4. It needs a privilege to undo, and a locked thread for each slot. |
| `GOMAXPROCS` of 3 in place of 8 | 36.2; 38.4 |
| CUBIC in place of the machines' BBR, on 8 shards | 8.4; 7.4, in consecutive runs whose commits took 42 and 82 ms. It was not repeated, and is the operator's choice. |
| [Four appends in flight](commit-latency.md#the-pipeline-of-appends) | 39.6; 40.9 |

Whatever shortened one stage lengthened the wait for a slot by about half as much.

| Not built | Reason |
| --- | --- |
| A denser encoding of the relayed input | Huffman coding would save about 10 of 69 bytes, worth 115 ns, for about as much CPU time. That is an estimate. |
| The origin builds every part | It saves 27 of 225 bytes, and makes three times as many parts. [An earlier trial](slow-replicas.md#measurements) was no faster. |
| The third replica fetches only merged parts | It saves about 6%, and leaves every fresh row with two copies. |

The scrub of small files took 2.8% of the server's time in a drain. It now checks four a second during a flood, and its slot time fell from 0.06 to 0.01 cores.
