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
