# One mechanism for background work that keeps failing

**Problem.** Several bugs ([HANG-303](bugs/HANG-303.md), [HANG-304](bugs/HANG-304.md), [HANG-305](bugs/HANG-305.md)) stopped work for good under `HEALTHY`. Each loop logged its errors, and only a few had a field in the status.

**Method.** Every loop of a node that repeats work was listed, by its calls of `wait.Sleep`, its tickers and its warnings, and compared with what `status` shows.

**Decision.** A loop passes the result of each attempt to `Host.ReportWork`, or to `Host.ReportNodeWork` if it belongs to no replica. From the second failure in a row until a success, the health is `DEGRADED`,
the problem has the error, and a gauge feeds an alert. A new loop needs one call, and no change of the status, the page or the alerts.

| Work | Was | Is |
| --- | --- | --- |
| Deletes, expiries | Reported | The same |
| Fetches, the transfer of a manifest, the reading of block IDs | `DEGRADED`, with "None. It catches up by itself" and no cause | Reported until the replica is in sync |
| Deliveries, pending archives, the review of held files, the removal of a seal or of a failed replacement | The age of the queue; a log line | Reported. A delivery is reported by its leader after 10 s without progress. At 4 s, the health fell before the status had the depth of the queue, which the test of the runbook caught. |
| The scrub, the sweep of block IDs, the record of a forced restore | A log line | Reported. A failed scrub starts again after 30 s, not after up to an hour. |
| Moves and deletions of files, the compaction of packs, the sync of new parts | A log line, and no retry | Reported and [repeated](file-ownership.md) |
| The query log, states of projections and views, staging tables of a `RESTORE` | A log line | Reported for the node |
| The removal of a dropped table or of an incomplete `FREEZE` ([OTHER-814](bugs/OTHER-814.md)); the application of the catalog | A log line, or the statement's error | Reported for the node |
| The move of a stream | A debug line | Reported for the node |
| Merges, salvage, the catalog, Kafka, the registry | Their own fields, which `OPTIMIZE`, the runbook and nodes of format 4 read | The same |
| The automatic balancing of streams, the record of a passed window | A log line, or nothing | The same. They only save work, and what stops them has its own problem. |

**Options.** A failure could expire unless it is repeated, which would spare each loop the report of "no longer due". But the intervals range from 0.5 s to an hour, and an expiry would hide the slow loops. Counting log lines would count those that a node recovers from at once.

**Limit.** An attempt that never returns reports nothing. Work that can block needs a timeout, as deletes have.

**Tests.** `TestFailingWorkOfNodeLowersHealthUntilItSucceeds` and `TestStatusNamesCauseOfFailingFetch`. The other calls have no test of their own.
