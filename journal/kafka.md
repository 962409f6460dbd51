# The Kafka engine

**Problem.** A backlog waits in Kafka. A consumer with tokens has other batch boundaries after a crash, and one that keeps offsets in Kafka or in the registry
loses or doubles rows. [Streams](../docs/streams.md) commit offsets with their rows, so the engine only has to feed them, and must skip nothing silently.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Whose offsets? | The view's UUID; the target, group and topic | The second. ClickHouse users change a view by dropping it, which with the first would store the topic again. |
| How to fetch? | franz-go's consumer; one `Fetch` request for each batch, parsed by the library | Requests. They give the offset after markers and compacted messages, wait for admission before they allocate, and fail for one partition. They never wait for messages, because a broker answers a connection in order. |
| Where is a pause kept? | In the catalog; nowhere | Nowhere. Each attempt meets the cause again, so a restart, a move or a fork needs no rule. `SKIP STREAM` is the only way past it. |
| A truncated log that has grown again | A durable pause; the leader epoch in each committed range | The epoch. A pause cannot record a truncation that happened while the cluster was down. |
| A recreated topic | The topic ID in the stream's name alone; also in the catalog | Both. By names alone, a shard without old streams would read the new topic while the others paused. The record also has the start offsets, so retention before the first batch is a pause. |
| Dead letters | A second commit by one consumer; a second view | A view, with ClickHouse's `kafka_handle_error_mode = 'stream'`. Two logs fork separately, so one consumer would need a rule across them. It costs a second fetch and parse. |
| A row that the view or the target refuses | Row numbers through every step; bisection | Bisection of the offsets. |
| Reading many messages | Concatenate them for the usual reader; end the input at each | The second. An open quote would take in the next message, and detection of headers, delimiters and decimal commas would make one message change another. |
| A node with an old catalog | Confirm it for each insert; fence the targets | The fence, which costs nothing while no DDL runs. Only an insert into a `Null` table that writes no row confirms. |

## Speed

`lodestone drill --source kafka --loss none --live-rate 0 --coordinators 1 --backlog-rows 4000000 --pin --node-cores 1`: three nodes of one core, 8 partitions
with Zipf rates, LZ4, `kfake`. Other work loaded the machine, so times are only indications. Three alternating runs of `JSONEachRow`, in cold processes:

| Build | Seconds | CPU-seconds for a million rows |
| --- | --- | --- |
| The leader decompresses a whole fetch, and then decodes it | 8.96, 9.52, 11.28 | 3.01, 3.19, 3.77 |
| It does both for 1 MiB at a time, in pooled buffers | 7.11, 8.14, 10.87 | 2.46, 2.75, 3.63 |
| Followers take turns too | 4.27, 5.88, 5.52 | 3.00, 3.66, 3.36 |

Turns cost CPU time in two of three runs, and gain 1.4x to 2x in time. The leader hands them out, because a fixed assignment to replicas would need one rule for a
dead follower and another for a slow one. A partition is never split, so that its stored offsets stay a prefix. The hottest partition therefore bounds the drain.

With `--compare-http`, after a warm-up, against inserts of 10,000 rows with tokens:

| Format | CPU-seconds for a million rows | Relative to HTTP |
| --- | --- | --- |
| `JSONEachRow` | 2.61, 3.08, 3.11 | 1.04, 0.96, 1.11 |
| `CSV` | 1.97, 2.23, 2.36 | 0.95, 1.01, 0.95 |
| `TSV` | 2.12, 2.39, 2.40 | 1.14, 1.02, 1.04 |
| `RowBinary` | 1.72, 1.82, 1.85 | 0.88, 0.94, 1.15 |

A later check on acdf20b4 had 2,000,000 rows, and three nodes, a coordinator and the broker on three shared cores. In three runs the ratios were 1.23, 1.09 and 1.06 for `JSONEachRow`,
0.99, 0.92 and 0.95 for `CSV`, 1.06, 1.18 and 1.07 for `TSV`, and 1.01, 0.97 and 1.00 for `RowBinary`.

Single runs without the warm-up gave 0.69x to 1.56x. In one run each, 500 idle partitions cost a shard 0.04 cores, and the same with live messages built 5 parts a second.
With `memory_mib = 256`, backlogs of 0.6 to 4 GB in 4 to 300 partitions left a node below 228 MiB.

## Faults

The drill passed with each of these losses and faults, at 300,000 messages for each shard: `rollback` with `kill-leader`, `cut-broker` and `fork`; `wipe` with `freeze-leader` and `fork`;
`cold-start` with `freeze-broker`; `erase` with `kill-quorum`. The history check consumes a topic under all of its faults. `TestFullDiskKeepsKafkaOffsets` and
`TestOffsetsWaitForRegistry` cover ClickHouse's issues 5749 and 6414, in which offsets advanced after a failed insert.

## What went wrong

- The first drill stored aborted messages. `kfake` omits the list of aborted transactions when a response reaches `MaxBytes`. The request now has only the limit of its partition.
- Parsing one batch at a time set `_partition` to 0: the library takes it from the response, and ignores its option.
- A reader that ended after a follower's failed turn stayed `catching up` while the brokers were away, because only readers reported errors.
- A stream batch that had lost its body consumed its offsets through a `Null` table. The server asked for the identity of the outer insert, and not for that of the view's.
- Resetting the decimal notations for each message would send each first float to the general parser. Only a message with a decimal comma is now read twice.

No real broker was tested. Neither Debian nor conda-forge has one.
