# TEST-207: the catalog's simulator had allowances that were too wide

**Found by** a reading of the changes to its tests.

**Cause.** Two checks applied only to schedules without a forced generation. A further fork at the end of about 7% of all schedules then disabled one of them for the whole run.
The scenario `migration` accepted the older copy whenever the holder of the newest had restarted late, whatever the proposer had seen.

| Check | Before | Now |
| --- | --- | --- |
| A removed table is dropped. | Off after any forced generation | Always on: some committed entry must have dropped that table. The final history may lack that entry only as invariant 2 allows, which another check covers. |
| A group that has started does not start as new. | Off after any forced generation | Always on. An exception for a start in a generation that the node had not confirmed was never needed in 1,500 schedules, and was left out. |
| The migration takes the newest copy. | Off if its holder restarted after 10 s | Off only if the proposer had run for 10 s, and its last request for the holder's report found that node down. That is [the documented rule](../../docs/catalog.md#migration). |

**Tests.** `TestSimulatedSchedules` and `TestScenarios/migration`. If a node with a forced generation removes the tables that its copy lacks, 4 of the 100 default schedules fail.
Without `PossiblyStartedShards` none of them fails, so they do not reach the second check after a forced generation.
The scenario passed 600 seeds. With a tenth of `migrationTimeout` it fails for 2 of 60.

## Review

A reader who wrote none of this planted these faults. The narrowed checks are right, but the default run missed two faults, which now have directed scenarios.

| Fault | Result |
| --- | --- |
| After a forced generation, the sweep deletes the keys of a table that its copy lacks. | 1 of the 100 default schedules fails. |
| The sweep of a diverged node trusts a drop that it has not confirmed, and deletes keys that the other nodes use. | **All scenarios and the 100 schedules passed**, because the allowance covers any removal after an abandoned drop. The new scenario `holder-of-drop-returns` fails for 20 of 20 seeds. |
| After a forced generation, every group starts as new. | `two-forced-generations` fails for 3 of 3 seeds. |
| `IsGroupNew` ignores `PossiblyStartedShards`. | No scenario or default schedule fails. `TestForcedGenerationProvesNoDropAndNoEmptyGroup` does. |
| The migration does not wait for absent nodes. | `migration` fails for 8 of 100 seeds, and for 1 of its 3 default ones. |
| The migration waits for 9 s. | `migration` fails for 2 of 100 seeds, and **for none of its default ones**. `migration-without-newest-copy` now checks the last millisecond of the wait, and fails for 20 of 20. |

The mutations `sweep-needs-confirmed-drop` and `migration-waits-for-absent-nodes` keep the two. In random schedules the allowance still accepts a removal at any time, on any node, if some entry drops that table.
