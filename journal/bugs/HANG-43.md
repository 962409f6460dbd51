# HANG-43: a failing salvage after ATTACH PARTITION refuses reads of all partitions

**Found by** an independent test of the fix of [WRONG-99](WRONG-99.md), which caused it.

**Symptom.** A row of a detached partition waited for salvage, and an added default failed for it. After the attach, a count of another partition got code 369 on every node,
in 4 of 4 runs. Dropping the column or detaching the partition ended that, and no row was lost.

**Cause.** `checkDeferredFiles` refused the whole snapshot, which is opened before a query selects its partitions.

**Fix.** The snapshot of a query has the ranges of the partition key's columns in each pending file. If its filter excludes them all, the query runs.
Otherwise it opens another snapshot, which waits or fails as before. The count of the other partition now succeeds.

**Cost.** Such a second snapshot takes a second confirmation, and the query retains the files of the first until it ends. Neither was measured.

**Left.** A statement that can read the table again shares one state between several filters. Another replica reproduces that state from a stale snapshot, which reports no
pending rows, so a later reference could omit them without an error. Those statements are still refused, as are `FREEZE` and `ATTACH BACKUP`.

**Tests.** `TestOnlyFilterThatExcludesPendingRowsIsAnswered` fails without the fix. `TestRestartedReplicaRefusesReadsUntilSalvageAfterAttach` checks the ranges.
`TestExpectedFailurePendingRowsRefuseSubquery` shows what is left.
