# TEST-208: six checks had been loosened

**Found by** readings of the changes to the tests. None of the stricter checks depends on speed, and none has found a fault.

| Check | Allowed | Now | What remains, and why |
| --- | --- | --- | --- |
| `TestAmplificationAndPartCounts` | One more settled part for each 4 GiB: 5 to 7 in five loads, of which four end with 2 or 3 | At most 4, as at first | More only if no two neighbors fit in `TargetSizeBytes`. One load of 16 GiB ends with 5 such parts. |
| `TestLanesSeparateBackfillFromLiveInserts` | Any lane in the first 5 s | The first second, as in `TestLaneFollowsUseOfConnection`. The clock is simulated. | A backfill is recognized by its volume, which takes time. The last wrong lane in 20 runs was at 0.8 s, and 100 runs pass. |
| `TestCancellableSearchFindsSameMatches` | No limit of one match | Each text also goes through `appendReplaced` with that limit, in the fuzz test too. | Nothing |
| `listShardIDs` | A stale read | `select_sequential_consistency = 1` | Nothing: a table has no queue unless it asks for one. |
| The drill's `ALTER` | Any permanent code 341, including "may or may not take effect" | Only "is in the catalog, but is pending". `TestOnlyCommittedStatementCountsAsPending` | [That outcome](../../docs/statements.md#outcomes-of-ddl) promises that the shards apply it later, and the drill then verifies the drop and the column. |
| The coverage of "file before an erased condition" | Removed in d6e29a6d | The scenario `old-disk-precedes-erased-condition` requires it, with every seed. | The random schedules do not: they reached it 3 times in 375, and any change of the product shifts them. |
