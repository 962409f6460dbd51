# Open work

[Known issues](../docs/known-issues.md) has the open bugs, and [the known limits](../docs/guarantees.md#known-limits) the other cases that can lose or double rows. [Performance](../docs/performance.md) has each target.

## First

| Fault or doubt | Evidence |
| --- | --- |
| **In a flood beside a drain on 120 machines, most admitted queries exceed their client's timeout,** and refusals outlast it by up to 20 s. Inserts are safe. | [HANG-720](bugs/HANG-720.md) |
| Queries that compute on their coordinator take no slot, so they still delay that node's inserts. 64 long reports block lookups. | [HANG-712](bugs/HANG-712.md), [HANG-711](bugs/HANG-711.md) |
| Three histories failed in the disaster of parts that are voided without their holder: a read stayed refused beside held inserts, and two lost fewer rows than `--void-missing` reported. The check has changed since, and no later run has met that trigger. | [TEST-693](bugs/TEST-693.md); `history -duration 2m -seed 621` |
| Sequential reads can still lack the rows of a salvage whose replica goes down before an election. After a void they can be refused until an operator decides. | [WRONG-206](bugs/WRONG-206.md), [its check](check-incomplete-reads.md) |
| LOSS-307 and WRONG-215 have designs that nobody has built, and WRONG-450 has had no attempt. | [LOSS-307](bugs/LOSS-307.md), [WRONG-215](bugs/WRONG-215.md), [WRONG-450](bugs/WRONG-450.md) |
| After one view of a `Null` table has been replaced by `CREATE` and `DROP`, each insert with a token asks other shards for good, and so fails more often while one is down. | [WRONG-571](bugs/WRONG-571.md), [its check](check-view-sums-and-copies.md) |
| Of the losses and wrong answers that the manual describes, some are only partly fixed, and some have had no attempt. | [The table](documented-losses.md) |
| One row that matches a restored delete fails its whole insert with code 36, until an operator decides. | [Restored deletes](restored-deletes.md), [their check](check-backups.md) |
| With a replica behind, writes resume after 2.2 to 2.6 s on 120 machines, against 0.9 to 1.3 s in v0.4. The checkpoint explains about 0.4 s, and the rest is not traced. | [LOSS-207](bugs/LOSS-207.md), [the runs](time-tables.md#81409328-against-2788604b) |
| No history runs the default guard of drops, and none accepts a drop beside a dead shard without lifting it. | [LOSS-310](bugs/LOSS-310.md) |
| Each check of the fixes ends with leads that nobody has tried. | [Stored expressions](check-stored-expressions.md), [rollups](check-proven-rollups.md), [backups](check-backups.md), [inputs](check-queue-and-inputs.md), [salvage](check-evidence-and-salvage.md), [allowances](check-schedules-and-allowances.md), [late fixes](check-late-fixes.md) |
| Only their authors have checked the last fixes, and the changed scripts of two scenarios. | WRONG-575, WRONG-576, OTHER-577, LOSS-566, LOSS-567, WRONG-568, WRONG-680, WRONG-681, HANG-682, WRONG-690, HANG-691, TEST-693, HANG-710, HANG-720; `void-after-withdrawn-dequeue`, `attachPartitions` |
| A `read-write` user can consume the offsets of a Kafka view with `insert_stream`, and a memory limit may count as a bad message. A bucket with Object Lock may refuse every `BACKUP`. | By reading; not tried |
| The scenario `unmeasured-slow-disks` fails with seed 6300001, and did so before the early commits. | One of 300 seeds; not traced |
| An omitted `Date32` is 1970-01-01, where ClickHouse often has 1900-01-01. Old parts compute it when read, so a fix needs a version for each column. | [Formats](../docs/formats.md) |
| [DDL starves](bugs/TEST-19.md) on slow disks or cores, so long histories need a tmpfs. Three on a shared disk were stopped without a verdict. `CHECK TABLE` once returned 0 there, which was not reproduced. | Seed 2803002 |
| Cached aggregate states do not notice a part that is damaged later. | [Dashboards](dashboards.md) |
| The simulator never abandons a growth, and its random schedules run no periodic review of held files. The discovery above 48 shards has only unit tests. | [Schedules](check-schedules.md), [connections](connection-cost.md) |
| No history had S3, `POPULATE` or `replace-node`. `BACKUP` has not run against AWS, HTTPS or NFS, nor Kafka against a real broker. | [The final check](check-final.md) |

## Targets

| Area | Missed or not run | Bottleneck |
| --- | --- | --- |
| Older losses | WRONG-81 and part of WRONG-98 hold for attempts that 76083bc has saved. A ten-digit `YYYYMMDDhh` is read as a Unix time. A clone with the original's host names still ends the original's nodes. | [One rule for each cause](check-histories-and-tests.md#the-rows-of-the-readme-at-76083bc) |
| The external checker | With `fork` or `three_journals` it reports the deliberate code 117, and reads without rows that salvage holds. `kill_all` with `empty_disk` can wait for `--assume-lost`. | |
| 120 two-core machines | 0.70 of the time of v0.4, and the p99 of inserts and of dashboards. One machine misses 0.8 as well. | [The network's CPU time, and a flat profile](time-tables.md#what-stands-in-the-way) |
| 120 eight-core machines | 100 million rows/s beside 1,000 queries a second. Only 12 shards have run, and the stall of a frozen zone was not measured again. | [The copies and merges of the slowest machines](time-tables.md#eight-cores) |
| 999 nodes | In one wipe the slowest shard resumed after 11.7 s, against 5.5 s with v0.4, and five steady queries had a median of 0.62 s against 0.37. | Not traced |
| Late rows | About 3.1x with Zipf loaders, and 4.1x without. Queries of 14 s beside 30,000 partitions [appeared only on starved cores](fragments.md). | [A part with rows of many partitions](late-rows.md) is the next design. |
| Failures at the peak | With a frozen zone, clients halve the rate unless their timeout is short. 100 tables on saturated cores stall for up to 7 s. | [Zones](zone-failover.md) |
| CPU for each row | 0.50x in two of three pairs; 3x from 2 to 8 cores | [A flat profile](drain-cpu.md#what-stands-in-the-way) |
| Other ways in | 6x ClickHouse, and 2x for a million Native rows and for 200 tables; half of 76083bc for small inserts | [The fixed cost of an entry](ways-in.md) |
| Sources and shards | An hour's bytes in the queue. A loader's longest wait under 2 s. Relays of queries on a grown table. | |
| Queries | The rollup drill takes 1.27 to 1.54x on one shard and 1.33x on 40, where its dashboard p99 is 1.2 s. `bench wide` has no figure from a quiet machine. Dictionaries under memory pressure. | [Each replica builds the states](projections.md). |
| Erasure, corrections and backups | Each delete adds 640 bytes to the catalog for ever. An erasure or a restore delays live inserts by up to 3 s. A restore takes 17 to 22 s, against ClickHouse's 0.3 to 2.3 for one copy. `SELECT ... SAMPLE`, and `REPLACE PARTITION` beside a view, are refused. | A restore rewrites each part, and nothing limits the writes of either. |

## Tests that became weaker

- `TestAmplificationAndPartCounts` allows one more part for each 4 GiB, and the successor of `TestLaneFollowsUseOfConnection` ignores the first 5 s.
- `TestCancellableSearchFindsSameMatches` has lost its limit of one match. `TestFunctions` skips `multiSearchAny` with a variable array, which is refused.
- The simulator's oracle has allowances for streams, which have been reviewed [once](check-deletes-and-reports.md) and [again](check-schedules.md). **`hasTwoOldDisks` is new, and wider than its seed 3300632330 needs.**
  It also accepts ambiguity and paused streams after deletes, and a loss in a forced epoch that read a partial registry. One rare coverage requirement is gone.
- The catalog's forced schedules end with a further fork, which disables one check in about 7% of them. Its `migration` scenario accepts the committed copy if the newest one's only holder stays down.
- The history check accepts a queued conflict in a table with `insert_queue = 1`, code 36 for a retry into the source of a view, and code 647 for a backup after a disaster. Its bounds of voided rows cover all shards.
- The history check accepts a stale mark after a forced restore, and two refusals with code 36. [A second reader](check-schedules-and-allowances.md) has narrowed them, and found two still too wide.
- `listShardIDs` in `test/ingest` allows stale reads. The drill only warns of an `ALTER` that is pending in a shard.
- `TestFromPartsKeepsOneCopyOfReloadedRows` waits for one rename, and `TestReplacePartition/interruption` repeats its statement. A second reader found both as strict as before.
