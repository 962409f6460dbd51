# An independent check of rollups, packs, spilling and ensemble IDs

A model that had written none of this ran its own scripts on real processes, from ea94a24d to deaad206. The expected values came from the scripts or from ClickHouse (chdb).
The data was on a tmpfs, so no power loss was tested. Each history ran once or twice.

## Faults

| Fault | Outcome |
| --- | --- |
| `DROP COLUMN` under a view's `*`, or a drop and an addition of one name, changed the unarchived rows of the view. | Refused since b04f3a40, and for `*` as an argument since deaad206 |
| A view computed a `Decimal` or `Date32` outside its range. Every later archive failed, which blocked drops and the TTL. | Fixed in deaad206 |
| A constant in a summed column, and `max` into a narrower type, depended on the division into inserts. `PREWHERE` with `FINAL` filtered after the collapse. | Refused since b04f3a40 |
| A projection by day changed time ranges in a zone whose date goes back, such as `America/St_Johns`. | Fixed in b04f3a40 |
| A view lacks rows that salvage returns after a drop in the source. `POPULATE` covers a partition that is attached later. An added default counts for each stored row of a `SummingMergeTree`. | Only [documented](../docs/rollups.md) |
| A filter on a target precedes the view's `ARRAY JOIN`, so it can fail for a source row that yields none. | Open |
| Two old, two new and one empty coordinator all run, and form no quorum. | Open. [Erasing all](../docs/runbook.md#ensemble-lost) is the repair. |

## Checks without a wrong row

| Area | What ran |
| --- | --- |
| Views, 3 shards | 7,295 inserts with retries under 41 faults (kills, freezes, empty disks, wipes, rollbacks), beside drops, detaches, the TTL and `ALTER`; then `--from-parts` |
| Views, 2 shards | 8,269 inserts without retries, beside kills, `POPULATE`, and 208 concurrent drops and other statements on the partitions being written |
| Projections | 1,701 generated queries in 12 time zones, with and without the projection, after the fix |
| Packs | Inserts of up to 1,200 partitions under 17 faults and statements; one `--from-parts` and one `ATTACH BACKUP`; nine kinds of damage; a rollback to 76083bc |
| Recycled files | 4,756 inserts of 0.8 MB with kills and `FREEZE`. No backup changed. |
| Spilling at 256 MiB | 55 statements, 42 of them with a kill or freeze while they ran, were exact. Of 61 more, most of them concurrent, 5 failed with a killed node, and the others were exact. |
| Coordinators | 36 foundings with kills, pauses and erasures, with three and five members; four foundings from stale keys. No row was lost, and no unmarked read was stale. |

Eight of those 36 foundings had no quorum after 25 to 45 s. In the two that were examined, a majority was empty while an old member answered, which the runbook excludes.
On overloaded cores, `--from-parts` of 4,144 parts took 70 s and three runs of the command, because it salvaged thousands of other parts.

## Changed tests

| Test | Change since 71c930cf |
| --- | --- |
| `TestRegressionSchedules` | A new profile had moved 19 of its 21 seeds to other profiles. Fixed in 095e1fd8. |
| `TestAmplificationAndPartCounts` | Allows one more settled part for each 4 GiB, which follows the new size limit. |
| `TestLaneFollowsUseOfConnection` | Its successor has more cases, but ignores the first 5 s in place of about 1 s. |
| `TestCancellableSearchFindsSameMatches` | No longer tries a limit of one match. |
| Mutations `seal-timeout-doubles`, `stalled-leader-without-quorum-resigns`, `staged-until-expired` | The first two need new scenarios to be detected, and the third a second edit. |

`TestRunLowersOnlyItsOwnThread` and `TestOnlyBackfillWaitsForMerges` were deleted with their code.
