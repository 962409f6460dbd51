# The final history check

A model that wrote none of the product ran [the history check](history-check.md) and a second, independent checker with new seeds.
[Another page](check-separate-machines.md) has the runs with power loss and clock skew.

**Result.** In 30 minutes at c0692506, and 10 at 1181f0c7, the history check found no violation. No run lost, doubled or changed a saved row.
The second checker failed once, by a [documented limit](#a-reused-token-was-acknowledged).

## Promises

| Promise | Source | Checked by |
| --- | --- | --- |
| Saved inserts survive crashes, wipes and rollbacks while one disk does | The brief, P1 | Both |
| A retry counts once, also across a restore | The brief, P2 | Both |
| Without a valid registry, inserts are refused and reads continue | The brief, P3 | Both, in `manual` mode |
| After a restore, each replica has exactly the saved rows, and none is copied again | The brief, P4 | Both; the copied bytes only by the history check |
| Concurrent and repeated restores converge | The brief, P5 | Both |
| Reads have whole inserts, and are current or marked. Faults give only retryable errors. | guarantees.md, clients.md | Both |
| A queued insert is saved, visible and counted once | insert-queue.md | Both, with several shards |
| Each offset of a stream or a Kafka topic counts once | streams.md, kafka.md | The history check |
| A projection or view agrees with its source. Deleted rows stay deleted. | rollups.md, deletes.md | The same |
| A token counts once across `ADD SHARDS` and column changes | added-shards.md, columns.md | The same |
| `REPLACE PARTITION` is atomic. `RESTORE` returns what `BACKUP` saw, without later deletes. | statements.md, backups.md | The same |
| Only a flag gives anything up | guarantees.md | The same, in its disasters |
| P1 to P5 hold during an upgrade and its rollback | upgrades.md | The same, from 76083bc |

## Runs

All had three or four writers and a memory file system, on a loaded machine, with about two cores for each shard.
A second fork counts as a disaster. The inserts are those of the three permanent tables.

| Commit | Seed | Shards | Minutes | Round | Faults | Disasters | Acknowledged inserts | Queued | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c0692506 | 3200301 | 2 | 9 | 10 s | 92 | 13, all kinds | 36,939 | 754 | No violation |
| c0692506 | 3200307 | 3 | 9 | 5 s | 64 | 14, all kinds | 39,843 | 686 | No violation |
| c0692506, `manual` | 3200302 | 2 | 5 | 8 s | 60 | 9 | 18,241 | 177 | No violation |
| c0692506 | 3200304 | 1 | 5 | 3 s | 40 | 10 | 13,805 | 0 | No violation |
| c0692506, upgrade | 3200306 | 2 | 2 | | 120, with its steps | 0 | 12,957 | 0 | No violation |
| 1181f0c7 | 3200311 | 2 | 5 | 5 s | 26 | 6 | 20,910 | 495 | No violation |
| 1181f0c7 | 3200317 | 2 | 5 | 5 s | 43 | 9 | 22,826 | 161 | No violation |

The five `auto` runs without an upgrade also had 106 restores of a backup, 496 replaced partitions, and 153,171 offsets of streams.

| Earlier commit | Seed | Shards | Minutes | Disasters | Result |
| --- | --- | --- | --- | --- | --- |
| 89c42e37 | 3200001 | 2 | 7 | 9 | **Failed:** [code 48](#a-node-with-an-empty-disk-asked-for-the-finalization) |
| 89c42e37, upgrade | 3200002 | 2 | 2 | 0 | No violation |
| 04ca1e3d, before its last rebase | 3200003 | 2 | 6 | 7 | No violation |
| The same | 3200004 | 1 | 5 of 7 | | **The check itself panicked:** "shard down" chose a node of another shard, and there was none. Fixed. |
| 21efecc2, with that fix | 3200004 | 1 | 7 | 10 | No violation |
| The same, `-disasters assumed` | 3200005 | 2 | 5 | 6 | No violation |

The second checker adds packet loss, stalled disks and lost replies. Its self-test detected all eight corruptions of the first history.

| Commit | Seed | Shards | Seconds | Acknowledged inserts, without duplicates | Result |
| --- | --- | --- | --- | --- | --- |
| 89c42e37 | 3200201 | 2 | 150 | 6,211 | No violation |
| 89c42e37, `manual` | 3200202 | 1 | 120 | 4,383 | No violation |
| c0692506 | 3200401 | 1 | 150 | 6,464 | No violation |
| 1181f0c7 | 3200402 | 2 | 200 | 8,901 | **Two violations**, with one cause |

## Findings

### A node with an empty disk asked for the finalization

It has cluster format version 3 until it receives the catalog. For that time it answered `DELETE` with the permanent code 48, and told the user to run `lodestone upgrade finalize`.
The other statements that check the version first had the same fault. The engine now confirms the catalog after that error, and returns 242 unless the cluster really has version 3.
Test: `TestNodeWithoutCatalogDoesNotAskForFinalization`.

### A reused token was acknowledged

The second checker predates the insert queue. It requires code 117 for a token with other values, and a `HEALTHY` status at the end.
One such insert, of 32 rows, was queued and acknowledged while nodes were isolated. Another, of one row, timed out in the client, and was rejected a second later.
The status reported exactly 32 rows and 1 row as kept outside their tables, and no read had them.
That is the [documented limit](../docs/guarantees.md#the-cluster-keeps-the-rows-and-asks) of the queue, and a weaker promise than that of 76083bc. The checker was not changed.

## The frozen code

Another model then checked dcea9926. Four histories of 5.5 minutes, with the seeds 3400000 to 3400003, had no violation. 211,600 schedules from seed 3400000000 had three. **Only the second is fixed**, and no history ran after that fix:

| Test | Seed | Violation |
| --- | --- | --- |
| `TestDeleteSchedules` | 3400151550 | One forced catalog abandons a `DELETE`, and the next reinstates it. Files that were rewritten between them skip it, so two replicas keep the deleted row. `deletion.ListUnapplied` compares one version, and theirs is higher. A fix would reissue pending deletes in the forced entry, which needs a stored field. |
| `TestDeleteSchedules` | 3400550670 | After two forced catalogs and voids, a salvage replay is acknowledged with one partition unlogged. `inventory.GetTarget` accepted a range that lacks one insert as the survivor of a void, so salvage skipped that row. A file of several inserts must now complete its part. By reading, `FindLosses` still accepts a merged file with such a gap. |
| `TestGrowthSchedules` | 3401141772 | A shard stays read-only after an interrupted second `--assume-lost` and an old disk. The simulated operator probably omits a flag. |

It also found the oracle's `hasTwoOldDisks` too wide: it excuses no lost row, but accepts empty disks, which its seed does not need. Step 3 of the protocol justifies it, but contradicts "No entry is lost" in the fault model.

## Not covered

- The scale of the brief: these clusters had at most three shards and 14 million rows.
- The new features in `manual` mode, and during the upgrade. Their tables exist only in `auto` runs.
- `BACKUP` and `RESTORE` during a disaster, or with S3; `replace-node`; `POPULATE`; the limits that [the history check](history-check.md#promises) lists.
