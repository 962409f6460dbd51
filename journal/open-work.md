# Open work

[Known issues](../docs/known-issues.md) has the open bugs, and [the known limits](../docs/guarantees.md#known-limits) the other cases that can lose or double rows.

## First

| Fault or doubt | Evidence |
| --- | --- |
| Two tests failed once in `.ci/run` on ad2de020, and had passed on 4b3c8803. Neither is traced. `TestDryRunWaitsForStartingReplica` got "the registry is that of another table", probably because the dry run compared the automatic restore's new head with older reports. `TestMigrationOfCatalogAboveRequestLimit` timed out under the race detector, perhaps from the new backoff of DDL. | |
| A retry can overtake its queued copy, across a `DETACH` or a column that is dropped and added again. | [The check of the queue](check-queue-and-growth.md) |
| The queue acknowledges a conflicting token, and a retry of detached rows, which the home would refuse. The external checker fails at random on both. | Seed 2803011 |
| A moved token can count twice if a home gets back rows that a forced restore gave up. | [Added shards](added-shards.md) |
| `--abandon-ddl` of a `DELETE` can leave replicas different until it is repeated. | [Deletes](row-deletes.md) |
| A replica that is down during the replay of a queued insert may hold it again. By reading only. | `TestReplayedQueuedInsertIsNoLongerHeld` covers the other case. |
| Long histories fail on liveness: [HANG-46](bugs/HANG-46.md), and [DDL on starved cores](bugs/TEST-19.md). On 3 cores `CHECK TABLE` also returned 0 in the final check, which is not traced. | Seeds 2803010 and 2803002 |
| The history check ignores recovered panics. The catalog's `migration` scenario fails about 1 seed in 30. | |
| No independent history has run since 3565d84f, so not on the queue's last rules, the DDL backoff or the fix of partial checkpoints. | |
| `restore --dry-run` calls a partial registry intact. Long runs must include `TestPartialCheckpointSchedules`. | [Partial checkpoints](partial-checkpoint.md) |

## Targets

| Area | Done | Missed or not run |
| --- | --- | --- |
| Older losses | [One rule for each cause](check-histories-and-tests.md#the-rows-of-the-readme-at-76083bc) | WRONG-81 and part of WRONG-98 hold for attempts that 76083bc has saved. A ten-digit `YYYYMMDDhh` is read as a Unix time. A clone with the original's host names still ends the original's nodes. LOSS-38 for rows that are not visible. |
| The external checker | It passes most seeds with its default faults. | With `fork` or `three_journals` it reports the deliberate code 117, and reads without rows that salvage holds. `kill_all` with `empty_disk` can wait for `--assume-lost`. |
| 120 machines | [0.56x the time of 76083bc](120-machines.md) | Nearly every absolute target. The plateau at 30 million rows/s is not traced. A slow replica still receives and merges every small part. |
| 999 nodes | A wipe, a rollback and a cold start | Every time to resume. Each node connects to all shards, so handshakes saturate the machines. The wipe with 30,000 parts has not passed since the queue was added. `drill setup` takes 60 s. |
| Late rows | [3.3x and 4.1x](late-rows.md) | 3x. A part with rows of many partitions is the next design. |
| Failures at the peak | [Zones](zone-failover.md), slow leaders, ensemble IDs | A frozen zone stalled one shard for 7.6 s, which is not traced, and halves the rate. 100 tables on saturated cores still stall for up to 7 s. |
| CPU for each row | [0.53x of 76083bc](drain-cpu.md) | 0.50x; 3x from 2 to 8 cores; eight-core machines; a node's real size; a new roofline. Inserts of 100 rows take 0.63x, gzip JSON 0.94x and 200 tables 1.06x, in one noisy run each. |
| Sources and shards | Streams, [Kafka](kafka.md) on `kfake`, [the queue](insert-queue.md), [added shards](added-shards.md) | A real broker. An hour's bytes in the queue. A loader's longest wait under 2 s. Relays of queries on a grown table. |
| Queries | Spilling, rollups, [features for reports](report-features.md) | The rollup drill takes 1.27x on one shard, against 1.25x. Its dashboard target at 40 shards, and 1,000 queries a second: one costs a shard 4 to 10 ms. A large `EXCEPT` takes 2.3 to 2.7x. Dictionaries under memory pressure. |
| Erasure, corrections and backups | [`DELETE` and the TTL of rows](row-deletes.md); `RENAME`, `EXCHANGE`, `CREATE OR REPLACE` | Each delete adds 640 bytes to the catalog for ever. Live inserts slow from 15 to 186 ms in an erasure. Not started: `BACKUP`, changes of columns and settings, `REPLACE PARTITION`, `ALIAS`, `Nested`, `SAMPLE BY`, skip indexes. |
| The manual | The guide, decision tables, version numbers | `docs/performance.md` still has the sections of old builds. The shortened changelog has had no second reader. |
| The final check | | Separate machines with power loss, one-way partitions and clock skew; 200,000 schedules. |

## Tests that became weaker

- `TestAmplificationAndPartCounts` allows one more part for each 4 GiB, and the successor of `TestLaneFollowsUseOfConnection` ignores the first 5 s.
- `TestCancellableSearchFindsSameMatches` has lost its limit of one match. `TestFunctions` skips `multiSearchAny` with a variable array, which is refused.
- The simulator's oracle has allowances for streams, which [have been reviewed](check-deletes-and-reports.md). `hasDestroyedReplacement` is wider than its seeds need.
  It also accepts ambiguity and paused streams after deletes, and a loss in a forced epoch that read a partial registry. One rare coverage requirement is gone.
- The history check accepts a queued conflict that is kept as rejected, and code 36 for a retry into the source of a view. Its bounds of voided rows cover all shards.
- `listShardIDs` in `test/ingest` allows stale reads. The drill only warns of an `ALTER` that is pending in a shard.
- `TestDeliveryAppliesDeletes` repeats a retry while that is queued, and `TestWeakestShardOfSaturatedClusterIsNotSlow` follows the new threshold. Neither change has had a second reader.
- `TestSpilledQueries` accepts a temporary file on any node, because a scan can be redirected. It had failed once, and that cause is inferred.
