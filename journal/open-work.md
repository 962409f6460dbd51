# Open work

[Known issues](../docs/known-issues.md) has the open bugs, and [the known limits](../docs/guarantees.md#known-limits) the other cases that can lose or double rows. [Performance](../docs/performance.md) has each target.

## First

| Fault or doubt | Evidence |
| --- | --- |
| **LOSS-202 can still fork a shard,** in four combinations of faults. Three have a fix that nobody has built: for a replacement that never reaches etcd, for old data directories of etcd, and for [a cluster without tables](bugs/LOSS-935.md). | [Isolated replicas](isolated-replicas.md#what-remains), [the check](check-changed-tests.md#the-remaining-cases-of-loss-202) |
| The wait for those forks also stops a harmless history: one dead replica, a pause of another just as etcd fails, and a wipe. | [HANG-951](bugs/HANG-951.md) |
| **Attempts failed** for the queued retry of WRONG-201, WRONG-45, LOSS-307, WRONG-20, HANG-22, HANG-203, OTHER-09 and the symbol tables of CRASH-202. | [The table](documented-losses.md), and the file of each bug |
| **No attempt:** the remainders of WRONG-210 (a `Null` table, a fallback token), WRONG-913, WRONG-450, LOSS-208, CRASH-200 and CRASH-202; WRONG-992, WRONG-994, HANG-05, HANG-45, HANG-928, HANG-936, HANG-981, TEST-04 and TEST-476. | [Known issues](../docs/known-issues.md) |
| **Each new check has found further bugs,** about half of the later ones in the fixes themselves. Most were where views, backups and renames meet, or on a node that had missed DDL. | [The bugs](bugs/README.md) from 921 on |
| After an hour of faults, memory, descriptors and files are above the levels of a new node. One node kept unused parts ([OTHER-938](bugs/OTHER-938.md)). Descriptors have no budget. A failed activation of a part, a failed sync or a full journal ends the node. | [The runs](mixed-faults.md), [file ownership](file-ownership.md) |
| Five contradictions of the manual were settled by the weaker promise, because the product does not keep the stronger: rejected inserts, several views after code 319, an operator beside foreign keys or HANG-22, a `DELETE` that `--abandon-ddl` gives up, and code 252 for backfills. | Each is a known issue, or a stated limit. |
| **In a flood beside a drain on 120 machines, most admitted queries exceed their client's timeout,** and refusals outlast it by up to 20 s. Inserts are safe. | [HANG-720](bugs/HANG-720.md) |
| 64 long reports block lookups. | [HANG-711](bugs/HANG-711.md) |
| Three histories failed in the disaster of parts that are voided without their holder: a read stayed refused beside held inserts, and two lost fewer rows than `--void-missing` reported. The check has changed since, and no later run has met that trigger. | [TEST-693](bugs/TEST-693.md); `history -duration 2m -seed 621` |
| After a void, sequential reads can be refused until an operator decides. | [WRONG-206](bugs/WRONG-206.md), [its check](check-incomplete-reads.md) |
| Each series of 200,250 new schedules has had one or two failures, all older than the last fixes. The last one is not traced. | [OTHER-937](bugs/OTHER-937.md), TEST-927, TEST-929, HANG-933 |
| Two old disks that have no definition of their table could be told from a harmless history, but fork the shard. The history check's operator replays `undated` inserts against the runbook, which fails some seeds. | [The final histories](check-final-histories.md) |
| The fix of WRONG-215 costs some queries up to 60 times the CPU time. | [WRONG-215](bugs/WRONG-215.md) |
| Leads that were not tried: the sequel of LOSS-925 within one cluster after `--abandon-ddl` of a `DROP COLUMN`; `CHECK TABLE` and `MATERIALIZE INDEX` on a node that has missed DDL; the seals of LOSS-946 with network latency or large archives; a node that once reported etcd unavailable for 30 s after a pause of 4 s. | By reading, or seen once |
| After one view of a `Null` table has been replaced by `CREATE` and `DROP`, each insert with a token asks other shards for good, and so fails more often while one is down. | [WRONG-571](bugs/WRONG-571.md), [its check](check-view-sums-and-copies.md) |
| One row that matches a restored delete fails its whole insert with code 36, until an operator decides. | [Restored deletes](restored-deletes.md), [their check](check-backups.md) |
| With a replica behind, writes resume after 2.2 to 2.6 s on 120 machines, against 0.9 to 1.3 s in v0.4. The checkpoint explains about 0.4 s, and the rest is not traced. | [LOSS-207](bugs/LOSS-207.md), [the runs](time-tables.md#81409328-against-2788604b) |
| No history runs the default guard of drops, and none accepts a drop beside a dead shard without lifting it. | [LOSS-310](bugs/LOSS-310.md) |
| Each check of the fixes ends with leads that nobody has tried. | [Stored expressions](check-stored-expressions.md), [rollups](check-proven-rollups.md), [backups](check-backups.md), [inputs](check-queue-and-inputs.md), [salvage](check-evidence-and-salvage.md), [allowances](check-schedules-and-allowances.md), [late fixes](check-late-fixes.md) |
| Only their authors have checked these fixes, and the changed scripts of two scenarios. | WRONG-575, WRONG-576, OTHER-577, LOSS-566, LOSS-567, WRONG-568, WRONG-680, WRONG-681, HANG-682, WRONG-690, HANG-691, HANG-710, HANG-720, HANG-775, CRASH-819, the node's own record of a remainder in LOSS-68; `void-after-withdrawn-dequeue`, `attachPartitions` |
| A `read-write` user can consume the offsets of a Kafka view with `insert_stream`, and a memory limit may count as a bad message. A bucket with Object Lock may refuse every `BACKUP`. | By reading; not tried |
| `CHECK TABLE` once returned 0 in a long history on a shared disk, which was not reproduced. | Seed 2803002 |
| Cached aggregate states do not notice a part that is damaged later. | [Dashboards](dashboards.md) |
| The simulator never abandons a growth, and its random schedules run no periodic review of held files. The discovery above 48 shards has only unit tests. | [Schedules](check-schedules.md), [connections](connection-cost.md) |
| The project's history check has no S3, `POPULATE`, `replace-node` or skewed clock; [directed tests](disaster-combinations.md) cover the last three. A tester's own 9 histories and 23 sequences combined operators' actions with upgrades, `manual` mode, power loss and Kafka, and found WRONG-820 to 826. `BACKUP` has not run against AWS, HTTPS or NFS, nor Kafka against a real broker. | [The final check](check-final.md) |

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
| Other ways in | 6x ClickHouse, and 2x for a million rows over the native protocol, for strings of 1 kB and for 200 tables. Those strings may have become slower, which was not profiled; half of 76083bc for small inserts | [The fixed cost of an entry](ways-in.md) |
| Sources and shards | An hour's bytes in the queue. A loader's longest wait under 2 s. Relays of queries on a grown table. | |
| Queries | The rollup drill takes 1.27 to 1.54x on one shard and 1.33x on 40, where its dashboard p99 is 1.2 s. `bench wide` misses 0.8 of ClickHouse's CPU time, and two of its cases miss 2. Dictionaries under memory pressure. | [Each replica builds the states](projections.md). |
| Erasure, corrections and backups | Each delete adds 640 bytes to the catalog for ever. An erasure or a restore delays live inserts by up to 3 s. A restore takes 17 to 22 s, against ClickHouse's 0.3 to 2.3 for one copy. `SELECT ... SAMPLE`, and `REPLACE PARTITION` beside a view, are refused. | A restore rewrites each part, and nothing limits the writes of either. |

## Tests that became weaker

- `TestOverloadOfShortQueriesLeavesHalfOfSlots` allows a latency of 1.4 to 3 s, where v0.4 had 1 s. The original case of `TestOverloadFinishesSomeScansAndRefusesOthers` fails ([HANG-711](bugs/HANG-711.md)).
- The successor of `TestBoundedStreams*` covers only peer protocol 8. By reading, fragments for a node of v0.4 are unbounded during an upgrade.
- The history check accepts the refusal of forgotten rows after a loss of two journals too, [where it would be needless](check-changed-tests.md#the-history-check).
- `TestFunctions` skips `multiSearchAny` with a variable array, which is refused.
- The catalog's forced schedules end with a further fork, which disables one check in about 7% of them. Its `migration` scenario accepts the committed copy if the newest one's only holder stays down.
- `TestFromPartsKeepsOneCopyOfReloadedRows` waits for one rename, and `TestReplacePartition/interruption` repeats its statement. A second reader found both as strict as before.
