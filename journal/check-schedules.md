# New schedules, and a second reading of the oracle

A checker who wrote none of the code ran 235,200 new schedules, and reviewed [the changes around the queue and forced restores](queue-order-and-forced-restores.md).

## The run

Chunk `i` of round `r` began at seed 3300000000 + 100000 `r` + 10000 `i`, in the order of this table. A second series of `TestSchedules`, streams and growths began at 3310000000.
The counts are those that the tests logged, not the flag.

| Test | Schedules | Violations |
| --- | --- | --- |
| `TestSchedules` | 98,000 | 0 |
| `TestPartialCheckpointSchedules` | 16,000 | 0 |
| `TestQueueSchedules` | 24,000 | 2 |
| `TestStreamSchedules` | 32,000 | 1 |
| `TestGrowthSchedules` | 30,000 | 0 |
| `TestDeleteSchedules` | 20,000 | 0 |
| `TestReplacementSchedules` | 12,000 | 0 |
| The catalog's `TestSimulatedSchedules` | 3,200 | 0 |

| Commit | Schedules |
| --- | --- |
| b8e9fae0 | 38,400 |
| b8e9fae0 with the narrower allowances below | 43,300 |
| 96493fce | 9,000 |
| c0692506 | 121,600 |
| 1181f0c7 with the correction for two old disks | 22,900 |

## Failures

| Seeds | Cause | Change |
| --- | --- | --- |
| Queue 3300321344, 3300321757 | **The product.** `--void-missing` proposed the void of a queued part while its dequeue was in flight. The void removed nothing, and reported delivered rows as lost. | The leader refuses that void, and the command plans again. `TestRegressionQueueSchedules` |
| Stream 3300632330 | **The oracle.** A forced epoch logged only its start, and both of its disks were then replaced by their earlier ones. A plain restore continued the earlier history, which had every saved insert. | **A new allowance:** `mayReplaceEmptyFork` also accepts an epoch of all three replicas with two such disks. |

In the second case, every disk and key equals that of a forced start which no replica has journaled, so the product cannot tell. That fork had taken no insert and confirmed no read, and the schedule passes all checks of rows.

One chunk of 1,000 stream schedules, from 3310410000, did not reach `overlap salvage`, which occurs about 10 times in 1,000. Reassigned offsets are rarer still, so they depend on their scenario.

## The allowances

| Change | Judgement | Now |
| --- | --- | --- |
| `isResent` | Justified: each offset counts once for ever. The manual spoke only of offsets that were sent again later, and is corrected. | Also needs the verdict `superseded` |
| `checkHold` | Justified by rule 6 of added shards, but it accepted `moved` in any shard. | Only in the present home, or after a replay in a former one |
| `consumeOffsets` | The manual promises this only for an operator's replay. It accepted automatic salvage, and two overlapping batches in one entry. | Neither |
| `hasRevisedAnswer` | Both homes are right. But nearly every simulated command carries `--keep-unproven`, so that condition excluded little. | The leader must have found unproven parts, and kept some. |
| The `DETACH` checks of `TestDDLAppliesToQueuedRows` | They had to move, because `DETACH` now needs the home. The check that the rows are hidden was lost. | It is back, with one that `DETACH` is refused. |
| The repeated replay in `test/shards` | Justified: an interrupted replay says so, and keeps its inserts. A wrong `equal` in an early round would have passed. | Each round bounds the `equal` inserts. |

**One mutation was no longer detected.** Without the rule `stream-superseded-after-drop`, the operator's new replay wrote the batch before a review could set it aside. Its scenario now runs the review first. With that, all 341 mutations of `TestMutationsAreDetected` were detected.

A reading of the product changes found no further loss or double.

## An abandoned growth with another count

After a growth from 1 to 2 was given up, one from 1 to 3 gave some tokens of shard 2 the homes 1 and 3. Salvage then wrote them without a lookup.

| Option | Verdict |
| --- | --- |
| Refuse another count | The catalog has lost the first count. |
| Hold every token in a returning shard | No later retry would ask that shard. |
| **After a forced generation, record one growth for each added shard** | Chosen. The homes then include each shard that the jump hash selects for any count. It costs about ln(new count / old count) lookups for a token, in those tables only. |

`TestAbandonedGrowthKeepsAndReportsRows` fails without it for 3 shards. The simulator never gives up a growth.
By reading only: if a wrong clock numbers the abandoned generation above the present one, the returning shard has a version above its new start, and would not void its parts. [That is fixed](bugs/LEAD-203.md).

[Guarantees](../docs/guarantees.md#known-limits) states the two cases that stay: `--keep-unproven` with a moved token, and a retry that overtakes its queued copy after `ADD COLUMN`.

## The absent reloaded row

`TestFromPartsKeepsOneCopyOfReloadedRows` failed 4 of 45 times on busy cores. A copy that listed the files after the kill showed why:

| Replicas whose file was still staged | Runs | Failures |
| --- | --- | --- |
| 0 | 65 | 0 |
| 1 | 19 | 0 |
| 2 | 6 | 6 |

With all journals lost, such an insert is held as `unlogged`, as P4 says. All three replicas listed it, and `salvage replay` returned it in each of the six runs. So no row was lost.
The test now waits for the rename on one replica, and passed 102 of 102 times on busy cores.
