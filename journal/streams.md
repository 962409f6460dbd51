# Streams, and the shard of a random ID

## Problem

A token identifies one batch. A consumer that restarts cuts other batches, so its overlap is stored twice. Keeping offsets in etcd
would put them in the service that gets wiped. And an insert without deduplication waited for a random shard, so one dead shard of four stopped most clients.

## Decisions

The rules are in [the manual](../docs/streams.md#rules). These were the choices.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Declaration | A source with a partition count in the catalog; a binding at first use; none | None. The first shard is a function of the name and the shard count at the table's creation. A binding needs the catalog for each new Kafka partition, and `--abandon-ddl` could lose that of every stream instead of only moved ones. The cost: a typo creates a stream, and new streams reach added shards only by a move. |
| Where a leader finds the segments | In the manifest; in its node's catalog | The catalog, if that has the logged version and generation. A later placement only adds committed facts, so no entry has to carry segments. |
| The end of a released segment | Stored at the release; derived | Derived: nothing above the consumed offsets is admitted, so their end is fixed. A fork then needs no rule of its own. |
| The name in a part | A hash; at most 56 bytes in the record; a list in the footer | The footer. With a hash, `--from-parts` and salvage would produce streams that no producer can look up. The record keeps its size, and other parts their bytes. |
| The repeat of a batch | Always an overlap; a duplicate by ID; by ID and an XXH3 of the values | The last. Ordinary retries succeed, and a recreated source with equal boundaries is reported. The hash decides nothing, so it needs no SHA-256. |
| A range inside the consumed ones, with other boundaries | Success; refusal | Refusal. Success would silently discard a source that restarts at 0. |
| Passing lost records | A batch without rows; a statement | `SKIP STREAM`, in the catalog. It survives forks, and leaves salvage free to return the rows. A batch without rows would make salvage take its last copy for superseded. |
| A pause | For each stream; for the shard | The shard. A stream whose rows are all dropped is unknown after `--from-parts`. |
| The balancer | One for the cluster; the leader that lags | The leader, against 8 sampled shards. It needs no election, and an idle table costs no call. |
| A request without a body | Consumes its range; needs a setting | A setting. Some drivers repeat an insert without its body after a dropped connection, which would have consumed offsets without rows. |

## What the checks found

`TestStreamSchedules` adds two producers for each of two streams, moves, skips and resumes to the random schedules, and checks each offset. 25 mutations have scenarios.

| Found by | Fault | Fix |
| --- | --- | --- |
| Schedules (this and the next: 5 of 15,000) | `--from-parts` logged some offsets, and an operator then omitted their parts. Salvage could not return the rows. | A void during the inspection clears the consumed offsets. |
| Schedules | A part was adopted by `--from-parts`, voided later, and returned. Nothing showed that its batch was the consumer. I had judged that case too rare to handle. | The manifest lists what the inspection had voided. Any other record is proof. |
| Schedule 116070 | After `--from-parts`, the only copy of a partition of a batch was kept as `superseded`, without a report. | Such a history holds it as `overlap`. |
| The history check, in its first run | A node with a new disk answered that a stream was new, because its catalog lacked the table. | `system.streams` confirms the catalog first, which also replaced a retry loop. |

Schedules 112793 and 117722, and the allowances of the oracle, are in [the review](partial-batches.md#the-review-of-the-oracle).

## Cost

12 nodes in 4 shards and 64 HTTP clients shared 4 cores of a busy machine. RowBinary rows had about 50 bytes, and each client kept one node. The figures are the
CPU time of the nodes in three alternating runs of 4 s.

| Identity | µs for an insert of 100 rows | ns for a row, in inserts of 20,000 |
| --- | --- | --- |
| Token | 1,892, 1,927, 1,790 | 600, 671, 705 |
| Stream | 1,719, 1,381, 1,533 | 668, 491, 532 |
| Random ID | 1,271, 1,356, 1,295 | 597, 604, 573 |

## Random IDs

Always taking the node's own shard would put all rows of a loader that uses one node into one shard, and `MergeTree` tables get random IDs by default. A node therefore
compares its shard with one other, drawn every 5 s, by failures, latency and size. Reading that size also finds a dead shard before an insert waits for it.

36 clients with a pause of 20 ms sent inserts of 100 rows to the nodes of three shards, for 10 s, once each. The fourth shard failed just before a run.

| Inserts a second (failed requests) | Healthy | Frozen | Healthy | Dead |
| --- | --- | --- | --- | --- |
| 71c930cf | 868 | 98 (327) | 960 | 526 (1,832) |
| Now | 1,118 | 1,082 (0) | 996 | 994 (0) |

The balance of sizes is coarse over short times. One loader on one node sent 114 million rows in 30 s, and the shards got 39, 16, 16 and 43 million.
