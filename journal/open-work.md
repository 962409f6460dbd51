# Open work

[Known issues](../docs/known-issues.md) has the open bugs, and [the known limits](../docs/guarantees.md#known-limits) the other cases that can lose or double rows.

## First

| Fault | Evidence |
| --- | --- |
| A view counted 20 inserts twice after two forks and a replay of expired source rows. Not traced; a second archive is likely. | `history -seed 2702113 -shards 2 -duration 180s -writers 12` on 13727c02, depending on timing |
| `ClassifyInsert` has one reason for an insert, so `unlogged` hides `incomplete`, and the advised replay publishes a part. The reverse order would hide that it may have been refused: the list needs both. | Seed 2702112 with 3 shards on 10e06720 |
| A partial batch of a stream consumes its whole range. | [The check of streams](check-streams-and-relays.md) |
| A view lacks rows that salvage returns after a drop of the source. `--abandon-ddl` can lose archived rows. `POPULATE` includes a partition that is attached later. An added default of a summed column counts once for each stored row. | [The check of rollups](check-rollups-and-packs.md) |
| Two of about 34,000 stream schedules fail. In 117722 a batch stays held. In 112793 a forced restore adopts an old branch; it is not diagnosed. | `TestStreamSchedules -first-seed N` on 0955d0ea |
| Records of a token with different seeds match by XXH3 alone. | [The digests of a token](token-digests.md#costs) |

## Targets

| Area | Done | Missed or not started |
| --- | --- | --- |
| Older losses | [One rule for each cause](check-histories-and-tests.md#the-rows-of-the-readme-at-76083bc) | WRONG-81 and part of WRONG-98 hold for attempts that 76083bc has saved. A ten-digit `YYYYMMDDhh` is read as a Unix time. A clone with the original's host names still ends the original's nodes. A lookup can hold the group's mutex [for 1 s](disk-queue.md). |
| The external checker | It passes with its default faults. | With `fork` or `three_journals` it reports the deliberate code 117, `DEGRADED` and non-linearizable reads, as on 71c930cf. `kill_all` with `empty_disk` can wait for `--assume-lost`, which left seed 2702105 without a verdict. |
| Scale | [120 machines](120-machines.md); [999 nodes on one machine](restore-storm.md) | Most targets at 120 machines. 76083bc beside it. 999 nodes on separate machines, with 30,000 parts, and their query time. |
| Late rows | [They no longer stop inserts](late-rows.md) | 6.0x, against 3x. A part with rows of many partitions is the next design. |
| Failures at the peak | [Slow leaders](slow-leader.md), [zones](zones.md), ensemble IDs | The return of a frozen zone with 100 tables stalled inserts for 7.2 s on 3 saturated cores, and 4.6 s before the changes, in one run each. |
| CPU for each row | [0.53x of 76083bc](drain-cpu.md) | 0.50x; 3x from 2 to 8 cores; the other ways in; a node's real size; a new roofline. The steady insert p99 varies from 18 to 44 ms, for an unknown cause. |
| Sources and shards | Streams, random IDs, [Kafka](kafka.md) on `kfake` | A real broker, the insert queue and added shards. Those need the table's original shard count stored for streams. |
| Queries | Spilling, the exchange, projections and views | Rollups at the reference size and their dashboard targets; chained views; plain views and the other features for reports. |
| Erasure, corrections and backups | | Not started. |

## Tests that became weaker

- `TestAmplificationAndPartCounts` allows one more part for each 4 GiB, and the successor of `TestLaneFollowsUseOfConnection` ignores the first 5 s.
- `TestCancellableSearchFindsSameMatches` has lost its limit of one match. `TestFunctions` skips `multiSearchAny` with a variable array, which is refused.
- The simulator's oracle has three allowances for batches of streams: `isResent`, `mayLackProof` and `mayDoubleOffsets`.
