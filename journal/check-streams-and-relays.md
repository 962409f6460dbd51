# An independent check of streams, input tables and the relay

A tester who wrote none of this code compared `guarantees.md`, `streams.md`, `kafka.md`, `input-tables.md` and `clients.md` with real processes,
on four cores of a loaded machine. Power loss, TLS and a real Kafka broker were not tried.

## Defects

| Defect | State |
| --- | --- |
| A stream batch without a body consumed its offsets through a `Null` table, and got code 108. Its rows could not be sent again. | Fixed in 3574107e |
| A second `Send` of clickhouse-go consumed a stream's range with only its last block. | Fixed in 8fc793af |
| A token with other values was stored by one view of a `Null` table, while another refused it. | Fixed in 174abd8d |
| After `--from-parts --keep-unproven`, the repeat of a partial stream batch is acknowledged and writes nothing. | [Fixed](partial-batches.md) |
| Salvage lists a staged insert that lacks partitions as `unlogged`, not `incomplete`. Its replay publishes part of it, and by the same rule would consume a stream's range. | [Fixed](partial-batches.md); seed 2702112 |
| A view counted 20 inserts twice. After two forks, an operator had replayed them as `reappeared` into a source whose TTL covers them. Probably they were archived twice. | Open at 13727c02; seed 2702113. [Closed since](bugs/LEAD-200.md). |

## Histories

The seconds are those in which faults start. A seed does not reproduce the timing.

| Checker | Seed | Commit | Shards, seconds | Result |
| --- | --- | --- | --- | --- |
| External | 2702100, 2702101, 2702102 | 10e06720 | 2, 3 and 2; 180 each | No violation in 884,936 observations |
| External, manual restores | 2702103 | 8fc793af | 2; 150 | No violation |
| External, forks and lost journals | 2702104 | 8fc793af | 2; 120 | Code 117 for repeats without a token, and held inserts, which that checker does not resolve. 71c930cf gives the same three kinds of violation. |
| External | 2702105 | 13727c02 | 3; 180 | Stopped before its final check. After an empty disk, a restart of all nodes and old keys, a shard waited for `--assume-lost`, as the fault model says. |
| `test/history` | 2702110; 2702111 from 76083bc | 10e06720 | 2; 180 and 120 | No violation |
| `test/history` | 2702112 | 10e06720 | 3; 180 | **One partial insert**, until its repeat |
| `test/history` | 2702113 | 13727c02 | 2; 180 | **20 doubled inserts in a view** |

## Directed checks

Unless a row names others, the faults were kills and pauses of nodes and shards, wipes and rollbacks.

| Promise | Tried | Result |
| --- | --- | --- |
| Each offset once | Two producers for each of six streams, with moves and `ALTER`, for 250 s; `--from-parts`; drops, detaches and backups | Exact, apart from the first defect |
| Each message once | Transactions, bad messages, dead letters and a rollup for 140 s; 34 forced restores; every pause but a truncated log | Exact |
| No secret in an output | Errors, `SHOW CREATE`, system tables, status, metrics and logs | None |
| A `Null` insert once in each view | Three views, with retries, for 70 s; changes of a view under an open insert | Exact |
| A token once, and refused with other values | An upgrade from 76083bc, its finalization, a wipe, a drop, a backup and `--from-parts` | Exact |
| A relay changes nothing | 14 formats, five encodings, frames and the native protocol; 848 truncated bodies; sessions and read-only users | Exact; no truncated body was stored |
| An insert without deduplication at most once | 3,418 inserts on three shards | Exact |
| Direct I/O changes no saved file | 34 million rows, with kills, reads and `FREEZE` | Exact |

Old copies of all three disks of a shard, from before a move, with a wipe while the other shard was down, doubled five offsets.
That is outside the fault model, and `doubled_ranges` listed them.
