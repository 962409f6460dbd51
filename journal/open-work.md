# Open work

[Known issues](../docs/known-issues.md) has the open bugs, and [the known limits](../docs/guarantees.md#known-limits) the other cases that can lose or double rows. [Performance](../docs/performance.md) has each target.

## First

| Fault or doubt | Evidence |
| --- | --- |
| **LOSS-20 and LOSS-202 can fork a shard.** A check has rejected their arguments, and the narrow waits that it proposes are not built. Nor are its refusals for WRONG-81, asynchronous retries across builds, WRONG-210 after a rename, and CRASH-200. | [The verdicts](unfixable-cases.md) |
| No attempt: the remainders of LOSS-208, LOSS-212 and WRONG-201, old dictionaries in CRASH-202, WRONG-913, WRONG-943, OTHER-944, OTHER-40, TEST-04, HANG-22 and HANG-05. Attempts failed for HANG-203, OTHER-09, WRONG-20 and the symbol tables of CRASH-202. | [The table](documented-losses.md), [known issues](../docs/known-issues.md) |
| **No run with mixed faults has lasted an hour.** The longest stopped after 46 minutes, when starved cores let no DDL succeed. It has eight untraced stale marks, and its memory and descriptors did not return to their first level. | [The run](mixed-faults.md), [HANG-941](bugs/HANG-941.md) |
| **A history of 84736509 ended `DEGRADED`, with exact rows.** After an old disk, one replica held a `salvage-detached` file of a table with streams, deletes and detaches. It is not traced. The checker also reported four marked reads of one replica beside a killed shard, which is the exception of [HANG-205](bugs/HANG-205.md). Seed 94231 stopped without a verdict, in the documented wait after an old disk and a power loss. | The external checker, seed 95347, 240 s. Seed 93117 passed at fcd24db9. |
| Descriptors have no budget. A failed activation of a part, or a full journal, ends the node. | [File ownership](file-ownership.md) |
| **In a flood beside a drain on 120 machines, most admitted queries exceed their client's timeout,** and refusals outlast it by up to 20 s. Inserts are safe. | [HANG-720](bugs/HANG-720.md) |
| 64 long reports block lookups. | [HANG-711](bugs/HANG-711.md) |
| Three histories failed in the disaster of parts that are voided without their holder: a read stayed refused beside held inserts, and two lost fewer rows than `--void-missing` reported. The check has changed since, and no later run has met that trigger. | [TEST-693](bugs/TEST-693.md); `history -duration 2m -seed 621` |
| After a void, sequential reads can be refused until an operator decides. | [WRONG-206](bugs/WRONG-206.md), [its check](check-incomplete-reads.md) |
| LOSS-68, LOSS-307, WRONG-209, WRONG-211, WRONG-215 and WRONG-450 each have a remainder. The fix of WRONG-215 costs some queries up to 60 times the CPU time. | [Known issues](../docs/known-issues.md), [WRONG-215](bugs/WRONG-215.md) |
| After one view of a `Null` table has been replaced by `CREATE` and `DROP`, each insert with a token asks other shards for good, and so fails more often while one is down. | [WRONG-571](bugs/WRONG-571.md), [its check](check-view-sums-and-copies.md) |
| Of the losses and wrong answers that the manual describes, some are only partly fixed, and some have had no attempt. | [The table](documented-losses.md) |
| One row that matches a restored delete fails its whole insert with code 36, until an operator decides. | [Restored deletes](restored-deletes.md), [their check](check-backups.md) |
| With a replica behind, writes resume after 2.2 to 2.6 s on 120 machines, against 0.9 to 1.3 s in v0.4. The checkpoint explains about 0.4 s, and the rest is not traced. | [LOSS-207](bugs/LOSS-207.md), [the runs](time-tables.md#81409328-against-2788604b) |
| No history runs the default guard of drops, and none accepts a drop beside a dead shard without lifting it. | [LOSS-310](bugs/LOSS-310.md) |
| Each check of the fixes ends with leads that nobody has tried. | [Stored expressions](check-stored-expressions.md), [rollups](check-proven-rollups.md), [backups](check-backups.md), [inputs](check-queue-and-inputs.md), [salvage](check-evidence-and-salvage.md), [allowances](check-schedules-and-allowances.md), [late fixes](check-late-fixes.md) |
| Only their authors have checked these fixes, and the changed scripts of two scenarios. | WRONG-575, WRONG-576, OTHER-577, LOSS-566, LOSS-567, WRONG-568, WRONG-680, WRONG-681, HANG-682, WRONG-690, HANG-691, HANG-710, HANG-720, HANG-775, CRASH-819, the node's own record of a remainder in LOSS-68; `void-after-withdrawn-dequeue`, `attachPartitions` |
| A `read-write` user can consume the offsets of a Kafka view with `insert_stream`, and a memory limit may count as a bad message. A bucket with Object Lock may refuse every `BACKUP`. | By reading; not tried |
| The scenario `unmeasured-slow-disks` fails with seed 6300001, and did so before the early commits. | One of 300 seeds; not traced |
| `CHECK TABLE` once returned 0 in a long history on a shared disk, which was not reproduced. | Seed 2803002 |
| Cached aggregate states do not notice a part that is damaged later. | [Dashboards](dashboards.md) |
| The simulator never abandons a growth, and its random schedules run no periodic review of held files. The discovery above 48 shards has only unit tests. | [Schedules](check-schedules.md), [connections](connection-cost.md) |
| The project's history check has no S3, `POPULATE`, `replace-node` or skewed clock. A tester's own 9 histories and 23 sequences combined operators' actions with upgrades, `manual` mode, power loss and Kafka, and found WRONG-820 to 826. `BACKUP` has not run against AWS, HTTPS or NFS, nor Kafka against a real broker. | [The final check](check-final.md) |

## Targets

| Area | Missed or not run | Bottleneck |
| --- | --- | --- |
| Older losses | WRONG-81 holds for attempts that 76083bc has saved. A ten-digit `YYYYMMDDhh` is read as a Unix time. A clone with the original's host names still ends the original's nodes. | [One rule for each cause](check-histories-and-tests.md#the-rows-of-the-readme-at-76083bc) |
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
- The allowances of the simulator's oracle and of the history check have been narrowed. [A second reader](check-narrowed-allowances.md) planted a fault beside each, and the history check accepted 4 of 34 planted histories.
- The catalog's forced schedules end with a further fork, which disables one check in about 7% of them. Its `migration` scenario accepts the committed copy if the newest one's only holder stays down.
- After a forced restore, the history check lets a marked read of one replica of a table with a queue lack any insert, [not only queued ones](check-last-identity-fixes.md).
- `TestReinstatedFinishedDeleteHoldsMergedParts` repeats its `DELETE` before it counts, so it [accepts rows that have returned](check-documented-losses.md).
- `listShardIDs` in `test/ingest` allows stale reads. The drill only warns of an `ALTER` that is pending in a shard.
- `TestFromPartsKeepsOneCopyOfReloadedRows` waits for one rename, and `TestReplacePartition/interruption` repeats its statement. A second reader found both as strict as before.
