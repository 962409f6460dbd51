# LOSS-946: DROP VIEW beside inserts removed rows that queries had returned

**Found by** a model that wrote none of the code, by reading, and then on real processes. It needs no fault.

**How it showed.** Sequential reads of a target returned the rows of 71 inserts that ran during `DROP VIEW`, and 54 were absent afterwards. `MODIFY QUERY` and a new default of the target changed such rows instead.

**Cause.** The statement waited for one archive that had begun after it. Inserts continue during an archive, and their rows are only derived, so the last entry of the statement took their definition away.

**Fix.** Each statement that redefines a view also needs a seal of the whole source with no unarchived insert, as `TRUNCATE` of the source does. It replaces the special case for a new query that can fail.

A second tester then saw 3 rows change in 44 changes of a default: a query that was planned before the last entry could read later inserts. That entry now also raises the `RollupVersion` of both tables, as a change of the query always did.

**Cost.** If inserts continue, a second, small archive follows, in which they get the retryable code 242. Its duration was not measured at scale.
The sources of one target are sealed one at a time. With 100 of them under inserts, one `ALTER` of the target refused inserts for up to 7 s. On a loaded machine it exceeded its timeout of 25 s.

**Regressions of the fix,** by that tester. A failed statement released only its last seal, and concurrent statements took each other's seals until they gave up after five. More attempts alone made a livelock. Statements now share an equal seal, and each releases its seals however it ends.
That release had also failed after a disconnect, in every drop: the catalog saw the closed connection in its context. Only the tester's script shows the releases.

**Rejected.** To keep the earlier definition until the next archive would refuse no insert. But every reader, backup and salvage would then need two queries for one view, and a dropped view would still bind its source.

**Left on disks.** Nothing records which inserts were affected. The changelog says how to check a target.

**Tests.** `TestChangeOfViewKeepsRowsThatQueriesHaveReturned`, `TestChangeOfTargetRefusesEarlierPlans`, `TestConcurrentDropsOfViewsSucceed`.
