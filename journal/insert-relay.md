# Relaying a backfill to its shard, and flow control

**Problem.** With 40 shards and ordinary clients the drain took 141 s, with 207,000 refusals. A node's ten concurrent inserts belong to ten shards,
so each became a part. On nine shards, 9,000 inserts of the backlog and 500 live ones made 9,020 parts, and the replicas merged 0.86 of their rows before
the clock stopped. The slowest shard then reached the part limit, and refused inserts that had been received, decoded and hashed.

**Method.** A quiet 32-core machine, with the data on tmpfs and no TLS. Each cell has three alternating runs, in their order, and every run verified its rows.

    lodestone drill --reference --shards 9 --pin --node-cores 1 --parts 20 --backlog-rows 10000000 --live-rate 25000 --loss none --steady 3s --degraded 1s --lag-rows 10000

The second table has `--backlog-rows 14000000`, and a busy loop on the cores of five nodes, two of them in one shard. Loopback hides the cost of bytes and round trips,
and tmpfs that of files. No run was long enough to reach the part limit, and none had a refusal.

## Where a part is built

| Option | Commit |
| --- | --- |
| Where the insert arrives | f0efd873, or a3b330e9 with `minRelayedVolumeBytes` out of reach, which is what was measured. It remains the path of live inserts and the fallback. |
| **On a replica of the shard, from the undecoded input** | a3b330e9 |
| Forward the decoded rows, as [small inserts do](insert-forwarding.md) | Not built: 125 bytes a row, against 69 as sent |
| Forward a built part, and rebuild | Not built: each row would be encoded twice |

| Equal machines | 71c930cf | Where it arrives | Relayed |
| --- | --- | --- | --- |
| Parts built | 9,500, 9,019, 9,021 | 8,522, 8,520, 8,555 | 3,045, 2,471, 2,726 |
| Appends to the registry | 7,115, 6,553, 6,390 | 5,463, 5,787, 5,781 | 2,985, 2,397, 2,667 |
| Million rows merged, on all replicas | 242, 238, 234 | 258, 260, 254 | 180, 195, 186 |
| CPU-seconds per million rows | 3.73, 2.25, 2.27 | 2.19, 2.06, 2.12 | 2.24, 1.85, 1.79 |
| Time to current, s | 13.0, 7.5, 7.6 | 7.2, 6.7, 7.0 | 8.4, 7.0, 6.7 |
| Live insert p99 in the drain, ms | 618, 199, 212 | 189, 155, 195 | 154, 154, 120 |
| Peak memory of a node, MiB | 344, 363, 372 | 482, 485, 480 | 715, 691, 695 |

| Five slow nodes | 71c930cf | Where it arrives | Relayed |
| --- | --- | --- | --- |
| Parts built | 13,254, 12,791, 12,690 | 9,822, 9,747, 9,583 | 3,810, 3,590, 3,749 |
| CPU-seconds per million rows | 3.56, 2.24, 2.14 | 1.92, 1.90, 1.92 | 1.72, 1.70, 1.68 |
| Time to current, s | 24.1, 16.6, 15.6 | 9.9, 9.8, 9.6 | 9.3, 9.5, 9.2 |

The first round of each table was slower for all builds. The two right columns also have [the scheduler](scheduler.md) and the other changes of their day, so only
they compare the relay alone. It saves about 0.25 CPU-seconds per million rows, and hardly any time on nine shards, where a node's own inserts still meet.

It costs bytes. A row has 69 as sent and 42 stored. Counting both ends of each transfer, the nodes move 69 + 6 x 42 = 321 bytes without the relay, and
3 x 69 + 4 x 42 = 375 with it. At 3 ns a byte between machines, that is 0.16 CPU-seconds per million rows. Against it stand two thirds of the files, syncs and
transactions, which cost almost nothing here.

What decided is the slow shard. In-order connections collect there, and with the relay its batches grow with its queue. One shard with 400 connections
built parts of about 100,000 rows, and was current without a merge.

## Decisions

- **Live inserts are not relayed.** Ten a second do not meet in a shard either, and a relay adds three round trips. A flow is relayed from 2 MiB in half a second.
- **The replica asks for the input after its admission.** Otherwise 400 waiting inserts would hold 276 MB of its socket buffers.
- **The less loaded of two replicas,** until [a dispatcher](time-to-current.md#one-builder-for-each-interval) replaced that. With a random one, the slowest replica would collect the connections and limit the shard to three times its rate. Asking all three for
  admission and withdrawing from two would bind later, but needs a table of permits with an expiry. It was not built. [A slow replica](slow-replicas.md) now also yields to a faster one.
- **The replica declines whatever is unusual:** bad input, a conflict, another table version, no rows. The origin has kept the input and runs the ordinary path, so
  errors and identities need no second implementation.
- **Both attempts are bound to one table version**, as those of a forward are. A replica that resumes after a drop therefore writes nothing.
- **The native protocol decodes twice.** Only decoding finds the end of a block, and a look at the next bytes would wait forever for a client that expects its acknowledgement.
- **Inserts that are identified by their content are not relayed**, because their shard follows from the decoded rows.

**Wrong guess: on a saturated node the queue forms before the decoder**, so a batch should wait while inserts wait for a core. With that rule the second table had
4,103, 3,708 and 3,638 parts, and the shard with 400 connections 195 and 190 against 203 and 197. It was removed. With 32 connections for each shard, their number limits a part.

## Flow control

| Before | Now |
| --- | --- |
| A backfill slept for the merges of the node that received it, which was in another shard 39 times of 40. | The shard's leader spaces the batches of backfills from 300 parts. The batches grow, fill the replica's memory, and further inserts wait undecoded. |
| From 1,000 parts, live inserts and backfills waited in one sequence. | Each has its own. That of backfills reaches its longest interval where the other begins. |
| A delay of over 3 s was a refusal. | The writer asks again, until 6 s before its timeout. |
| An insert left its queue after 5 s. | Only if the queue has saved nothing for that long |
| Every insert waited up to 200 ms for a third replica that was behind. | Only backfills do. |

With each merge slowed to 6.7 MB/s by a sleep, two shards took 2.5 million rows/s for 12 s and then 0.2 to 0.7 million for 34 s. No insert was refused, and the live p99 was 108 ms.
That is one run on four busy cores. About 700 of its 4,400 batches counted as live, and were not paced, because 48 connections that wait make a small volume on six nodes.

**Wrong guess: every part counts for the pacing.** Parts of over 100,000 rows are merged only near 300 parts, a hundred at a time, which takes seconds and ran as background work.
The backfill stopped for each such merge, although cores were idle. The sources of large merges no longer count, and above 200 parts those merges have the weight of small ones.
The two changes were measured together, on one shard with `--connections 128`:

| | Every part counts | Now |
| --- | --- | --- |
| 8 cores, 120 million rows: time to current, s | 25.3, 18.6, 16.2 | 11.9, 12.8, 13.6 |
| Million rows in each second of the second run | 1.3 to 17 | 7.5 to 16 |
| 2 cores, 70 million rows: time to current, s | 16.7, 15.7, 17.3 | 16.3, 14.0, 14.3 |
| Million rows in each second of the second run | 1.2 to 10 | 5.7 to 9.2 |
| Its query p99, ms | 370, 355, 437 | 673, 640, 560 |

## Memory for a shard that has stopped

A fixed share for each shard would leave 6 MB at 40 shards. A shard instead waits while it holds more than is free, as a port of a switch with a shared buffer does.
With one of two shards frozen and 32 loaders of 10 MB for each, the healthy shard's p50 was 1.5 to 1.7 s. It is now 32 ms, with a p99 of 88 ms, in one run.

An insert whose shard is known only after admission cannot wait without its memory. It is refused if that shard has its share and has saved nothing for 2 s.
Input that waits for a relay has memory of its own. Otherwise two nodes could each fill theirs with inserts that wait for the other's.
